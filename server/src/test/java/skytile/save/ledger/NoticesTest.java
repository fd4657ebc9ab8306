package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.exposure.Column;
import skytile.exposure.Rider;

class NoticesTest {
  private static final ClusterMap MAP =
      Placement.found(new Charter(10, 2, 4, 1), List.of(new Member(0, "a", 1, "", true)))
          .withFeatureLevel(FeatureLevel.TIMELINES);
  private static final Column FWHM = Column.parse("fwhm:float");

  private Ledger ledger = founded(Optional.empty(), 1);

  @Test
  void eachOrderIsToldOnceAndASubscribersOwnDeclarationsAreNot() {
    ledger.ride(List.of(new Rider.NewColumn(FWHM)));
    ledger.ride(List.of(new Rider.NewColumn(FWHM)));
    ledger.ride(List.of(new Rider.NewColumn(Column.parse("fwhm:int"))));
    declare(Notices.TOPIC, "{}");
    declare("camera", "{}");

    assertThat(ledger.outlook().notices())
        .containsExactly(
            new Notice(1, 1, 0, new Notice.ColumnAdded(FWHM)),
            new Notice(1, 2, 0, new Notice.Declared("camera", "", Optional.of("{}"))));
  }

  @Test
  void aSnapshotAndARestoreKeepThemAndTheForkBeginsTheNumbersAgain() {
    declare("camera", "1");
    byte[] snapshot = LogEntry.versioned(ledger.snapshot().orElseThrow());
    ledger = new Ledger(LogEntry.read(Ledger.Snapshot.class, snapshot));
    declare("camera", "2");
    ledger = founded(Optional.of(ledger.outlook()), 9);
    declare("camera", "3");

    assertThat(Notices.withForks(ledger.outlook().notices(), ledger.timelines()))
        .map(it -> it.timeline() + "." + it.number())
        .containsExactly("1.1", "1.2", "9.0", "9.1");
  }

  @Test
  void theOldestAreForgottenAndNoNumberIsUsedAgain() {
    IntStream.range(0, 100).forEach(_ -> declare("camera", "x".repeat(100_000)));

    assertThat(ledger.outlook().notices())
        .map(Notice::number)
        .isEqualTo(LongStream.rangeClosed(91, 100).boxed().toList());
  }

  @Test
  void aReaderIsSentTheListsOnlyOnceTheyHaveChanged() {
    declare("camera", "1");
    Outlook known = ledger.outlook();
    Outlook brief = ledger.outlook().forReaderOf(known.mark());
    assertThat(brief.declarations()).isEmpty();
    assertThat(brief.notices()).isEmpty();
    assertThat(brief.completedBy(known)).isEqualTo(known);

    for (Runnable change :
        List.<Runnable>of(
            () -> ledger.ride(List.of(new Rider.NewColumn(FWHM))),
            () -> declare(Notices.GROUP, "{}"),
            () -> ledger = founded(Optional.of(ledger.outlook()), 9))) {
      Outlook before = ledger.outlook();
      change.run();
      assertThat(ledger.outlook().forReaderOf(before.mark())).isEqualTo(ledger.outlook());
    }
  }

  private void declare(String kind, String document) {
    long number = ledger.declarations().last() + 1;
    ledger.declare(new LoggedDeclaration(number, 0, kind, "", Optional.of(document)));
  }

  private static Ledger founded(Optional<Outlook> restored, long timeline) {
    var fork = restored.map(_ -> new PlannedFork(SurveyTimeline.Cause.RESTORE, true));
    Forks forks = Forks.founding(restored, fork, 0, timeline, 1000, 0);
    Ledger ledger = new Ledger();
    ledger.found(new Command.Found(MAP, Optional.empty(), restored).with(forks), List.of());
    return ledger;
  }
}
