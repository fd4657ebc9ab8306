package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;

class DivergenceTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");

  /** A few of these fill the room for the past. */
  private static final String LONG = " ".repeat(SurveyDeclarations.MAX_CHARS / 3);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aCopyLacksNothingOfItsOwnPastHoweverMuchItHasForgotten() {
    for (int round = 0; round < 300; round++) {
      String padding = round % 2 == 0 ? "" : LONG;
      SurveyDeclarations early = changed(SurveyDeclarations.NONE, 20, padding);
      SurveyDeclarations late = changed(early, 20, padding);

      assertThat(new Divergence(in(1, early), in(1, late)).declarations()).isEmpty();
      Divergence acrossAFork = new Divergence(in(1, early), in(2, late));
      assertThat(acrossAFork.declarationsToRepeat()).isEmpty();
      if (early.changes().isEmpty() || late.changes().contains(early.changes().getLast())) {
        assertThat(acrossAFork.declarations()).isEmpty();
      }
    }
  }

  @Test
  void norOfAPastThatAForkKeptAndItHasSinceForgotten() {
    SurveyDeclarations early = plus(SurveyDeclarations.NONE, "a", Optional.of(LONG));
    SurveyDeclarations late = early;
    for (int renewal = 0; renewal < 10; renewal++) {
      late = plus(late, "a", Optional.of(renewal + LONG));
    }
    Timelines first = Timelines.founded(1, 0);
    Timelines restored = forked(first, 2, early.last());

    assertThat(new Divergence(in(first, early), in(restored, late)).declarations()).isEmpty();
    assertThat(new Divergence(in(first, early), in(forked(restored, 3, 4), late)).declarations())
        .isEmpty();
    for (Timelines mayHaveLostIt :
        List.of(
            forked(first, 2, 0),
            forked(restored, 3, 0),
            forked(Timelines.founded(9, 0), 2, early.last()),
            first.forked(2, SurveyTimeline.Cause.RESTORE, 0, 1))) {
      assertThat(new Divergence(in(first, early), in(mayHaveLostIt, late)).declarations().size())
          .isOne();
    }
  }

  private static Timelines forked(Timelines from, long id, long lastDeclaration) {
    return from.forked(id, SurveyTimeline.Cause.RESTORE, 0, 1).drawingSince(from, lastDeclaration);
  }

  @Test
  void whatOnlyALostBranchHasIsLackedWhateverTookItsNumber() {
    for (int round = 0; round < 1000; round++) {
      String padding = round % 4 == 0 ? LONG : "";
      SurveyDeclarations common = changed(SurveyDeclarations.NONE, 12, padding);
      SurveyDeclarations lost = changed(plus(common, "only", Optional.of("here")), 3, padding);
      SurveyDeclarations other = changed(common, 12, padding);
      boolean forgetsNothing = padding.isEmpty();

      if (forgetsNothing || !other.changes().contains(lost.changes().getLast())) {
        assertThat(new Divergence(in(1, lost), in(2, other)).declarations())
            .as("round %s", round)
            .anyMatch(it -> it.name().equals("only"));
      }
      Timelines noted = forked(Timelines.founded(1, 0), 2, common.last());
      assertThat(new Divergence(in(1, lost), in(noted, other)).declarations())
          .as("round %s", round)
          .containsAll(
              new Divergence(in(1, lost), in(2, other))
                  .declarations().stream().filter(it -> it.name().equals("only")).toList());
      SurveyDeclarations repeated = plus(other, "only", Optional.of("here"));
      assertThat(new Divergence(in(1, lost), in(2, repeated)).declarations())
          .noneMatch(it -> it.name().equals("only"));
    }
  }

  @Test
  void repeatingMayStopAtAnyStepAndUndoesNothingThatTheOtherHasDeclared() {
    for (int round = 0; round < 1000; round++) {
      SurveyDeclarations common = changed(SurveyDeclarations.NONE, 8, "");
      SurveyDeclarations lost = changed(common, 8, "");
      SurveyDeclarations other = plus(common, "a", Optional.of("its own"));

      for (int left = NAMES.size(); left > 0; left--) {
        for (LoggedDeclaration next :
            new Divergence(in(1, lost), in(2, other))
                .declarationsToRepeat().stream().limit(1).toList()) {
          other = plus(other, next.name(), next.document());
        }
      }

      assertThat(document(other, "a")).contains("its own");
      for (String name : NAMES.subList(1, NAMES.size())) {
        assertThat(document(other, name)).as("round %s", round).isEqualTo(document(lost, name));
      }
    }
  }

  @Test
  void theWithdrawalOfAnotherExposureOfTheSameIdIsAnotherOrder() {
    Rider first = withdrawal(Band.R, "clouds");
    Divergence lacked = new Divergence(waiting(first), waiting(withdrawal(Band.G, "clouds")));

    assertThat(lacked.riders(Stream.empty())).containsExactly(first);
    assertThat(lacked.riders(Stream.of(withdrawal(Band.R, "given again")))).isEmpty();
  }

  private static Rider withdrawal(Band band, String reason) {
    return Rider.Withdrawal.of(
        ExposureRecord.of(Exposure.blank(5, 61_000, band, 0), 3), List.of(), reason);
  }

  private static Outlook waiting(Rider rider) {
    return new Outlook(0, Outlook.EARLIER.edition(), List.of(), List.of(rider), List.of());
  }

  private static Optional<String> document(SurveyDeclarations all, String name) {
    return all.find("topic", name).flatMap(LoggedDeclaration::document);
  }

  private SurveyDeclarations changed(SurveyDeclarations from, int most, String padding) {
    SurveyDeclarations all = from;
    for (int left = random.nextInt(most); left > 0; left--) {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      Optional<String> next =
          Optional.of(random.nextInt(3) + padding).filter(_ -> random.nextInt(4) > 0);
      all = next.equals(document(all, name)) ? all : plus(all, name, next);
    }
    return all;
  }

  private static SurveyDeclarations plus(
      SurveyDeclarations all, String name, Optional<String> document) {
    return all.plus(new LoggedDeclaration(all.last() + 1, 0, "topic", name, document));
  }

  private static Outlook in(long timeline, SurveyDeclarations all) {
    return in(Timelines.founded(timeline, 0), all);
  }

  private static Outlook in(Timelines timelines, SurveyDeclarations all) {
    return new Outlook(
        0,
        Outlook.EARLIER.edition(),
        List.of(),
        List.of(),
        List.of(),
        Optional.of(timelines),
        all.changes(),
        List.of(),
        Outlook.WHOLE);
  }
}
