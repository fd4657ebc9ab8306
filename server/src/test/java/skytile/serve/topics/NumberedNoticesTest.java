package skytile.serve.topics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.publish.offsets.OffsetPlace;
import skytile.save.ledger.Notice;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.SurveyTimeline.Cause;
import skytile.save.ledger.Timelines;

/** A survey forgets its oldest notices, and is restored from copies of any branch. */
class NumberedNoticesTest {
  private record Survey(Timelines timelines, List<Notice> all, long lastNumber) {}

  /** It reads over HTTP and from Kafka, and stops anywhere. */
  private static final class Reader {
    String cursor = "0000000000000001-0";
    long offset;
    final Set<Notice> overHttp = new HashSet<>();
    final Set<Notice> fromKafka = new HashSet<>();
  }

  private final Map<Long, Notice> named = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReaderSkipsANoticeAndNoOffsetNamesTwo(int seed) {
    var random = new SplittableRandom(seed);
    long millis = 1_800_000_000_000L;
    Survey survey = new Survey(drawing(Timelines.founded(1, millis), seed % 2 == 0), List.of(), 0);
    List<Survey> copies = new ArrayList<>(List.of(survey));
    List<Reader> readers = List.of(new Reader(), new Reader(), new Reader());
    for (int step = 0; step < 100; step++) {
      millis += random.nextInt(1000, 100_000);
      List<Notice> all = new ArrayList<>(survey.all);
      switch (random.nextInt(8)) {
        case 0 -> copies.add(survey);
        case 1 -> {
          Survey copy = copies.get(random.nextInt(copies.size()));
          survey =
              new Survey(
                  drawing(
                      copy.timelines.forked(step + 2, Cause.RESTORE, 0, millis),
                      seed % 2 == 0 || step > 50),
                  copy.all,
                  0);
        }
        case 2, 3, 4 -> {
          long number = survey.lastNumber + 1;
          var subject = new Notice.Withdrawn(step, List.of(), "clouds");
          all.add(new Notice(survey.timelines.current().id(), number, 0, subject));
          survey = new Survey(survey.timelines, all, number);
        }
        default -> {
          List<Notice> stored = all.subList(Math.max(0, all.size() - 8), all.size());
          var known = NumberedNotices.of(survey.timelines, stored);
          Reader reader = readers.get(random.nextInt(readers.size()));
          // Those that are forgotten when it reads are never due, even if a copy brings them back.
          reader.overHttp.addAll(all.subList(0, all.size() - stored.size()));
          reader.fromKafka.addAll(all.subList(0, all.size() - stored.size()));
          boolean stopsMidway = random.nextBoolean();
          read(reader, known, stopsMidway ? random.nextInt(4) : Integer.MAX_VALUE);
          if (!stopsMidway) {
            assertThat(reader.overHttp.containsAll(known.byOffset().values())).isTrue();
            assertThat(reader.fromKafka.containsAll(stored)).isTrue();
          }
        }
      }
    }
  }

  /** Such a group is told the start, or 0. */
  @Test
  void aForgottenGroupGetsTheNoticeOfTheFork() {
    Timelines timelines = Timelines.founded(1, 5).forked(2, Cause.RESTORE, 7, 1_800_000_000_000L);
    var known = NumberedNotices.of(timelines, List.of());

    assertThat(known.find(0, 0)).isEqualTo(new OffsetPlace.InGap(known.start()));
    assertThat(known.at(known.start()).timeline()).isEqualTo(2);
  }

  @Test
  void aSeekByTimeFindsTheFirstNoticeWithATimeThatClientsTake() {
    var known =
        NumberedNotices.of(Timelines.founded(1, 5).forked(2, Cause.RESTORE, 0, 9), List.of());

    var found = known.firstFrom(0, 77).orElseThrow();

    assertThat(found.firstOffset()).isEqualTo(known.start());
    assertThat(found.millis()).isGreaterThanOrEqualTo(77);
  }

  /** With that rule for the offsets of the last. */
  private static Timelines drawing(Timelines known, boolean offsets) {
    SurveyTimeline last = known.current();
    List<SurveyTimeline> all = new ArrayList<>(known.all());
    all.set(
        all.size() - 1,
        new SurveyTimeline(last.id(), last.cause(), 0, last.forkedMillis(), offsets));
    return new Timelines(all, false);
  }

  private void read(Reader reader, NumberedNotices known, int most) {
    for (Notice notice : known.after(reader.cursor).stream().limit(most).toList()) {
      reader.overHttp.add(notice);
      reader.cursor = known.jsonOf(notice).get("cursor").asText();
    }
    reader.offset = reader.offset > known.end(0) ? known.start() : reader.offset;
    for (int steps = 0; steps < most && reader.offset < known.end(0); steps++) {
      if (known.find(0, reader.offset) instanceof OffsetPlace.InGap(long next)) {
        reader.offset = next;
      } else {
        Notice notice = known.at(reader.offset);
        assertThat(named.computeIfAbsent(reader.offset++, _ -> notice)).isEqualTo(notice);
        reader.fromKafka.add(notice);
      }
    }
  }
}
