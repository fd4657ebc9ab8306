package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.save.consumers.GroupDoubt;

/** A go-on may lose the log's last entries, and with them all that was stored of a group. */
class ForgottenGroupsTest {
  private static final Command.BeginTimeline GO_ON =
      new Command.BeginTimeline(2, 2000, new Forks.Breaks(1, 0, 0));

  @Test
  void aGoOnBeginsADoubtOnceAndDeposesTheCoordinatorThatLacksIt() {
    Ledger ledger = founded(FeatureLevel.CORRECTIONS);
    ledger.consumers().apply(Write.claim(7));

    ledger.beginTimeline(GO_ON);

    assertThat(GroupDoubt.in(ledger.consumers())).contains(GroupDoubt.BEGUN);
    Write late = new Write(7, 1, List.of());
    ledger.consumers().apply(late);
    assertThat(ledger.consumers().hasCounted(late)).isFalse();

    ledger.consumers().put(List.of(GroupDoubt.BEGUN.anHourLater().entry()));
    ledger.beginTimeline(GO_ON);
    assertThat(GroupDoubt.in(ledger.consumers())).contains(GroupDoubt.BEGUN.anHourLater());
  }

  @Test
  void aRebootBeginsNoneAndNorDoesTheLogOfAnEarlierRelease() {
    Ledger rebooted = founded(FeatureLevel.CORRECTIONS);
    rebooted.beginTimeline(new Command.BeginTimeline(2, 2000, new Forks.Breaks(0, 0, 1)));
    Ledger earlier = founded(FeatureLevel.TIMELINES);
    earlier.beginTimeline(GO_ON);

    assertThat(List.of(rebooted, earlier))
        .allMatch(it -> it.timelines().current().id() == 2)
        .allMatch(it -> it.consumers().whole().entries().isEmpty());
  }

  private static Ledger founded(int level) {
    Forks forks = Forks.founding(Optional.empty(), Optional.empty(), 0, 1, 1000, 0);
    var map =
        Placement.found(new Charter(10, 2, 4, 1), List.of(new Member(0, "a", 1, "", true)))
            .withFeatureLevel(level);
    Ledger ledger = new Ledger();
    ledger.found(new Command.Found(map, Optional.empty()).with(forks), List.of());
    return ledger;
  }
}
