package skytile.publish.offsets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/**
 * A survey grows, forks, and is restored or promoted from copies of any branch, while nodes count
 * it at their own pace, lose power and rot. Every offset that any node gives out is held against
 * all the others, and consumers that stop anywhere must never skip an alert.
 *
 * <p>Half of the surveys begin under release 5.0, with a right clock. After that the clock may be
 * anything, the survey may be founded anew, and consumers move between its topic and a mirror's own
 * of that name, which begins at another exposure as after a handover.
 */
class TopicOffsetsModelTest {
  private static final int PARTS = 3;
  private static final int PAGE_CELLS = 4 * (CountPage.FIRST_PART + PARTS);

  private static final List<Duration> CLOCK_ERRORS =
      Stream.of(0, 0, 1, -1, 24, -24, 60 * 8766, -57 * 8766, 200 * 8766)
          .map(Duration::ofHours)
          .toList();

  /** An exposure as one timeline saved it. */
  private record Saved(long timeline, ExposureCount count) {}

  private record Alert(TopicOrigin topic, Saved exposure, int index) {}

  private record Copy(History history, TopicOrigin origin) {}

  private record History(List<Ancestry.Start> timelines, List<Saved> exposures) {
    long last() {
      return exposures.isEmpty() ? 0 : exposures.getLast().count.exposureId();
    }

    long current() {
      return timelines.getLast().id();
    }
  }

  /**
   * A consumer that has stopped at an offset, with all that it has read.
   *
   * @param wasForgotten whether it has ever resumed in a survey that did not know where it had read
   */
  private record Stopped(
      int part, Copy readIn, long offset, Set<Alert> read, boolean wasForgotten) {}

  private SplittableRandom random = new SplittableRandom(0);
  private long millis = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private History history = founded(1, false);
  private boolean isUpgraded;
  private long clockError;
  private final List<TopicOrigin> mirrors = new ArrayList<>();

  /** When each topic was made that must have every later exposure. */
  private final Map<TopicOrigin, Long> madeAt = new HashMap<>();

  private TopicOrigin origin = TopicOrigin.FOUNDING;
  private final Map<List<Long>, Alert> named = new HashMap<>();
  private final List<Stopped> consumers = new ArrayList<>();
  private final Map<List<Object>, RepeatDropper> droppers = new HashMap<>();
  private final Set<List<Long>> readFromStart = new HashSet<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("offsets.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void offsetsAreTheSameEverywhereDenseNeverReusedAndResumeAtTheFork(int seed) {
    random = new SplittableRandom(seed);
    List<Counter> nodes = Stream.generate(Counter::new).limit(3).toList();
    history = founded(random.nextLong(), seed % 2 == 0);
    List<Copy> copies = new ArrayList<>(List.of(new Copy(history, origin)));
    for (int step = 0; step < 150; step++) {
      millis += random.nextInt(1000, 100_000);
      isUpgraded = seed % 2 == 0 || step > 40;
      Counter node = nodes.get(random.nextInt(nodes.size()));
      switch (random.nextInt(isUpgraded ? 24 : 20)) {
        case 0 -> fork(history, random.nextInt(history.exposures.size() + 1));
        case 1, 15 -> copies.add(new Copy(history, origin));
        case 2 -> {
          Copy copy = copies.get(random.nextInt(copies.size()));
          int held = copy.history.exposures.size();
          origin = copy.origin;
          // A mirror may have heard of more than it holds.
          fork(copy.history, random.nextBoolean() ? held : random.nextInt(held + 1));
        }
        case 3 -> node.crash();
        case 4 -> node.disk.flipBit();
        case 5 -> node.disk.loseFile();
        case 6 -> node.offsets.ifPresent(TopicOffsets::save);
        case 7 -> {
          if (seed % 3 == 0) {
            makeAgain();
          }
        }
        case 8, 9, 10, 11, 12 -> expose();
        case 13, 14 -> node.copyFrom(nodes.get(random.nextInt(nodes.size())));
        case 20 -> clockError = CLOCK_ERRORS.get(random.nextInt(CLOCK_ERRORS.size())).toMillis();
        case 21 -> moveToAMirror();
        case 22 -> {
          if (random.nextInt(8) == 0) {
            history = founded(random.nextLong(), true);
            origin = TopicOrigin.FOUNDING;
          }
        }
        case 23 -> makeAgain();
        default -> node.countAndCheck(random.nextLong(history.last() + 1) + 3);
      }
    }
    for (Counter node : nodes) {
      node.countAndCheck(Long.MAX_VALUE);
    }
  }

  @Test
  void aRestartCountsOnlyWhatWasNotStoredAndAForkOnlyWhatItReplaced() {
    IntStream.range(0, 30).forEach(_ -> expose());
    Counter node = new Counter();
    node.countAndCheck(Long.MAX_VALUE);
    node.current().save();
    long stored = history.last();
    expose();

    node.crash();
    assertThat(node.current().countedThrough()).isEqualTo(stored);
    fork(history, 11);
    assertThat(node.current().countedThrough()).isEqualTo(history.last());
  }

  @Test
  void aNewNodeCopiesAllThatAnotherHasCounted() {
    IntStream.range(0, 300).forEach(_ -> expose());
    Counter old = new Counter();
    old.countAndCheck(Long.MAX_VALUE);
    Counter fresh = new Counter();

    fresh.copyFrom(old);

    assertThat(fresh.current().countedThrough()).isEqualTo(history.last());
    check(fresh.current(), 1);
  }

  @Test
  void aForkWhoseClockIsBehindStillJumpsHigher() {
    IntStream.range(0, 9).forEach(_ -> expose());
    Counter node = new Counter();
    for (int forks = 0; forks < 3; forks++) {
      node.countAndCheck(Long.MAX_VALUE);
      long end = node.current().end(0);
      millis -= 3_600_000;
      fork(history, history.exposures.size() - 2);
      assertThat(node.current().end(0)).isGreaterThan(end);
      expose();
    }
  }

  @Test
  void underARightClockEachRestoreOfAnyBackupJumpsHigherAndADoubleHoldsEveryOffset() {
    history = founded(7, true);
    isUpgraded = true;
    List<History> backups = new ArrayList<>(List.of(history));
    long highest = 0;
    for (long wait = 10_000; wait < Duration.ofDays(3650).toMillis(); wait += wait / 4) {
      millis += wait;
      History backup = backups.get(random.nextInt(backups.size()));
      fork(backup, backup.exposures.size());
      backups.add(history);
      assertThat(lastRange()).isGreaterThan(highest).isLessThan(1L << 53);
      highest = lastRange();
    }
  }

  /** No rule can do more, since nothing tells such restores apart but their random ids. */
  @ParameterizedTest
  @CsvSource({"3600000, 1", "-3600000, 256"})
  void restoresOfOneBackupAtTheSameTimeDrawFromManyRanges(long clockAhead, int thousands) {
    History backup = founded(7, true);
    isUpgraded = true;
    clockError = clockAhead;
    Set<Long> ranges = new HashSet<>();
    for (int restores = 0; restores < 1000 * thousands; restores++) {
      fork(backup, 0);
      ranges.add(lastRange());
    }
    assertThat(ranges).hasSizeGreaterThan(600 * thousands);
  }

  /** Consumers keep these, so no release may change them. */
  @Test
  void rangesKeepTheirPlaces() {
    millis += 5000;
    fork(history, 0);
    assertThat(lastRange()).isEqualTo((millis - 1_735_689_600_000L) << 22);

    List<Ancestry.Start> drawn =
        List.of(
            new Ancestry.Start(11, 0, millis, true),
            new Ancestry.Start(12, 9, millis + 60_000, true),
            new Ancestry.Start(13, 5, millis + 60_001, true));
    assertThat(
            OffsetRange.of(TopicOrigin.FOUNDING, new Ancestry(drawn)).stream()
                .map(OffsetRange::slot))
        .containsExactly(87_800_685L, 88_055_460L, 88_155_232L);
  }

  @Test
  void aTopicOfATimelineThatIsNotKnownHasNoOffsets() {
    origin = new TopicOrigin(1, millis, OptionalLong.of(77));
    assertThatThrownBy(new Counter()::current).isInstanceOf(Unavailable.class);
  }

  private void expose() {
    List<Integer> counts = random.ints(PARTS, -2, 4).map(it -> Math.max(0, it)).boxed().toList();
    var count = new ExposureCount(history.last() + random.nextInt(1, 4), millis++, counts);
    history =
        new History(
            history.timelines, plus(history.exposures, new Saved(history.current(), count)));
  }

  private void fork(History from, int kept) {
    History cut = new History(from.timelines, from.exposures.subList(0, kept));
    var start =
        new Ancestry.Start(
            random.nextLong(),
            cut.last(),
            Math.max(millis + clockError, from.timelines.getLast().millis() + 1),
            isUpgraded);
    history = new History(plus(from.timelines, start), cut.exposures);
  }

  private History founded(long id, boolean isDrawn) {
    return new History(List.of(new Ancestry.Start(id, 0, millis + clockError, isDrawn)), List.of());
  }

  private long lastRange() {
    return OffsetRange.of(origin, new Ancestry(history.timelines)).getLast().firstOffset();
  }

  private void makeAgain() {
    long from = 1 + random.nextLong(history.last() + 2);
    if (!isUpgraded) {
      origin = new TopicOrigin(from, millis, OptionalLong.of(history.current()));
      return;
    }
    long before = lastRange();
    origin = made(from, List.of(origin), Optional.empty());
    assertThat(lastRange()).as("a topic that is made again").isGreaterThan(before);
  }

  private void moveToAMirror() {
    var apart = TopicOrigin.Apart.after(history.current(), random.nextLong());
    mirrors.add(made(1 + random.nextLong(history.last() + 1), List.of(), Optional.of(apart)));
    List<TopicOrigin> serving =
        mirrors.stream().filter(it -> knows(it.madeIn().orElseThrow())).toList();
    origin = serving.get(random.nextInt(serving.size()));
  }

  private TopicOrigin made(
      long from, List<TopicOrigin> earlier, Optional<TopicOrigin.Apart> apart) {
    var now =
        new TopicOrigin.Making(
            new Ancestry(history.timelines),
            history.last(),
            millis + clockError,
            random.nextLong());
    TopicOrigin made = TopicOrigin.of(now, from, earlier, apart);
    if (from <= history.last() + 1) {
      madeAt.put(made, millis);
    }
    return made;
  }

  private boolean knows(long timeline) {
    return history.timelines.stream().anyMatch(it -> it.id() == timeline);
  }

  private List<Alert> expected(int part, long through) {
    return history.exposures.stream()
        .filter(
            it -> it.count.exposureId() >= origin.firstExposureIn(new Ancestry(history.timelines)))
        .filter(it -> it.count.exposureId() <= through)
        .flatMap(
            it ->
                IntStream.range(0, it.count.byPart().get(part))
                    .mapToObj(n -> new Alert(origin, it, n)))
        .toList();
  }

  private static <T> List<T> plus(List<T> list, T more) {
    return Stream.concat(list.stream(), Stream.of(more)).toList();
  }

  /** One node. */
  private final class Counter {
    SimulatedDisk disk = new SimulatedDisk(random.nextLong());
    TopicOrigin counted = origin;
    Optional<TopicOffsets> offsets = Optional.empty();

    void crash() {
      disk.powerCut();
      offsets = Optional.empty();
    }

    TopicOffsets current() {
      if (!counted.equals(origin)) {
        counted = origin;
        disk = new SimulatedDisk(random.nextLong());
        offsets = Optional.empty();
      }
      if (offsets.isEmpty() || offsets.get().timeline() != history.current()) {
        var files = new CountFiles(disk, PAGE_CELLS);
        var ancestry = new Ancestry(history.timelines);
        offsets = Optional.of(TopicOffsets.open(files, PARTS, origin, ancestry));
      }
      return offsets.get();
    }

    /** The other may not have heard of the last forks, and its pages may be damaged. */
    void copyFrom(Counter other) {
      var files = new CountFiles(other.disk, PAGE_CELLS);
      IntFunction<List<byte[]>> pages =
          first ->
              other
                  .offsets
                  .map(it -> it.copies(first))
                  .orElseGet(() -> files.copies(first, Integer.MAX_VALUE));
      try {
        if (other.counted.equals(origin)) {
          offsets = Optional.of(current().withCopies(pages, new Ancestry(history.timelines)));
        }
      } catch (Unavailable lostPage) {
        offsets = Optional.empty();
      }
    }

    void countAndCheck(long wanted) {
      for (int lostPages = 0; ; lostPages++) {
        try {
          TopicOffsets known = current();
          long through = Math.min(wanted, history.last());
          List<ExposureCount> more =
              history.exposures.stream()
                  .map(Saved::count)
                  .filter(it -> it.exposureId() > known.countedThrough())
                  .filter(it -> it.exposureId() <= through)
                  .filter(it -> it.byPart().stream().anyMatch(n -> n > 0))
                  .toList();
          offsets = Optional.of(known.plus(more, through));
          check(offsets.get(), random.nextInt(PARTS));
          return;
        } catch (Unavailable lostPage) {
          assertThat(lostPages).as("a lost page is counted again").isLessThan(20);
          offsets = Optional.empty();
        }
      }
    }
  }

  /** A consumer that follows the manual's rule for repeats, and whose commits may be forgotten. */
  private final class RepeatDropper {
    final int part;
    final Map<Long, Long> highestByTimeline = new HashMap<>();
    final Set<Alert> kept = new HashSet<>();
    long offset;

    RepeatDropper(int part, long offset) {
      this.part = part;
      this.offset = offset;
    }

    void readSome(TopicOffsets offsets, List<Alert> all) {
      offset = random.nextBoolean() ? offset : offsets.start();
      for (int left = random.nextInt(all.size() + 2); left > 0; left--) {
        List<Alert> next = new ArrayList<>();
        offset = read(offsets, part, offset, 1, kept, next);
        if (next.isEmpty()) {
          return;
        }
        long timeline = ((InExposure) offsets.find(part, offset - 1)).timeline();
        if (offset - 1 > highestByTimeline.getOrDefault(timeline, -1L)) {
          highestByTimeline.put(timeline, offset - 1);
          kept.add(next.getFirst());
        }
        assertThat(kept).as("it drops only repeats").contains(next.getFirst());
      }
    }
  }

  private void check(TopicOffsets offsets, int part) {
    List<Alert> all = expected(part, offsets.countedThrough());
    List<Alert> read = new ArrayList<>();
    long end = read(offsets, part, offsets.start(), Integer.MAX_VALUE, Set.of(), read);
    assertThat(read).isEqualTo(all);
    assertThat(history.exposures)
        .as("what was saved after the topic was made")
        .filteredOn(it -> it.count.millis() >= madeAt.getOrDefault(origin, Long.MAX_VALUE))
        .filteredOn(it -> it.count.exposureId() <= offsets.countedThrough())
        .filteredOn(it -> it.count.byPart().get(part) > 0)
        .allMatch(it -> read.contains(new Alert(origin, it, 0)));
    assertThat(end).as("a reader's lag ends at 0").isEqualTo(offsets.end(part));

    long time = all.isEmpty() ? 0 : all.get(random.nextInt(all.size())).exposure.count.millis();
    long from = time + random.nextInt(-1, 2);
    assertThat(offsets.firstFrom(part, from).map(it -> named.get(key(part, it.firstOffset()))))
        .isEqualTo(all.stream().filter(it -> it.exposure.count.millis() >= from).findFirst());

    if (offsets.countedThrough() >= history.last()) {
      consumers.replaceAll(it -> it.part == part ? resume(it, offsets, all) : it);
      droppers
          .computeIfAbsent(List.of(origin, part), _ -> new RepeatDropper(part, offsets.start()))
          .readSome(offsets, all);
    }
    consumers.add(new Stopped(part, new Copy(history, origin), end, Set.copyOf(read), false));
  }

  /** It would get all that it lacks, and no more if its past is known. It may stop again midway. */
  private Stopped resume(Stopped consumer, TopicOffsets offsets, List<Alert> all) {
    List<Alert> rest = new ArrayList<>();
    long held = RoundedOffsets.lowestMeant((long) (consumer.offset - 1.0 + 1));
    assertThat(held).as("as a double keeps it").isBetween(consumer.offset - 2048, consumer.offset);
    assertThat(
            read(offsets, consumer.part, consumer.offset, Integer.MAX_VALUE, consumer.read, rest))
        .isEqualTo(offsets.end(consumer.part));
    List<Alert> lacking = all.stream().filter(it -> !consumer.read.contains(it)).toList();
    boolean isForgotten =
        consumer.wasForgotten
            || !knows(consumer.readIn.history.current())
            || !consumer.readIn.origin.equals(origin);
    if (isForgotten) {
      assertThat(rest).as("it may get some again, but skips none").containsAll(lacking);
      assertThat(rest).isEqualTo(all.subList(all.size() - rest.size(), all.size()));
    } else {
      assertThat(rest).isEqualTo(lacking);
    }
    if (random.nextInt(3) > 0) {
      return consumer;
    }
    List<Alert> more = new ArrayList<>();
    long offset =
        read(
            offsets,
            consumer.part,
            consumer.offset,
            random.nextInt(rest.size() + 2),
            consumer.read,
            more);
    more.addAll(consumer.read);
    return new Stopped(
        consumer.part, new Copy(history, origin), offset, Set.copyOf(more), isForgotten);
  }

  /** Reads as a consumer that has had some alerts does, and returns where it ends. */
  private long read(
      TopicOffsets offsets, int part, long from, int most, Set<Alert> had, List<Alert> into) {
    Optional<InExposure> last = Optional.empty();
    long offset = from;
    while (into.size() < most) {
      switch (offsets.find(part, offset)) {
        case OffsetPlace.PastEnd _ -> {
          if (offset == offsets.end(part)) {
            return offset;
          }
          offset = offsets.start();
        }
        case OffsetPlace.InGap(long next) -> {
          assertThat(next).isGreaterThan(offset);
          assertThat(readFromStart.contains(key(part, next - 1))).as("a marker's offset").isFalse();
          Optional<Alert> hidden =
              offsets.find(part, next - 1) instanceof InExposure place
                  ? Optional.of(alertAt(part, next - 1, place))
                  : Optional.ofNullable(named.get(key(part, next - 1)));
          assertThat(hidden.filter(it -> !had.contains(it) && !into.contains(it)))
              .as("an alert that the consumer lacks, at a marker's offset")
              .isEmpty();
          offset = next;
        }
        case InExposure place -> {
          if (last.isPresent() && last.get().timeline() == place.timeline()) {
            assertThat(last.get().endOffset()).as("dense").isGreaterThanOrEqualTo(offset);
          }
          if (from == offsets.start()) {
            readFromStart.add(key(part, offset));
          }
          into.add(alertAt(part, offset, place));
          last = Optional.of(place);
          offset++;
        }
      }
    }
    return offset;
  }

  /** No offset may ever name another. */
  private Alert alertAt(int part, long offset, InExposure place) {
    Saved exposure =
        history.exposures.stream()
            .filter(it -> it.count.exposureId() == place.exposureId())
            .findAny()
            .orElseThrow();
    Alert alert = new Alert(origin, exposure, (int) (offset - place.firstOffset()));
    assertThat(named.computeIfAbsent(key(part, offset), _ -> alert)).isEqualTo(alert);
    return alert;
  }

  private static List<Long> key(long part, long offset) {
    return List.of(part, offset);
  }
}
