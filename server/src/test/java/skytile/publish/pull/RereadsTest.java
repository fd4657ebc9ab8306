package skytile.publish.pull;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.limit.Origin;
import skytile.owner.StreamPart;

class RereadsTest {
  private static final Origin CLIENT = new Origin("host", "");
  private static final WantedAlerts ALL =
      new WantedAlerts(Optional.empty(), StreamPart.WHOLE, true);

  private long nanos;
  private final Rereads rereads = new Rereads(() -> nanos);

  private boolean givesWay(Origin client, long from, long through) {
    Rereads.Link pull = rereads.open(client, ALL, from, through);
    rereads.close(pull, through);
    return pull.givesWayBefore() > through + 1;
  }

  @Test
  void onlyTheClientThatKeepsGoingBackGivesWayAndOnlyUntilItHasRested() {
    assertThat(Stream.generate(() -> givesWay(CLIENT, 5, 7)).limit(5))
        .containsExactly(false, false, false, true, true);
    assertThat(givesWay(new Origin("other", ""), 5, 7)).isFalse();

    nanos += Rereads.WITHIN.toNanos();

    assertThat(givesWay(CLIENT, 5, 7)).isFalse();
  }

  @Test
  void oneThatResumesWhereItStoppedNeverDoes() {
    for (long exposureId = 1; exposureId < 100; exposureId++) {
      assertThat(givesWay(CLIENT, exposureId, exposureId)).isFalse();
    }
  }

  @Test
  void manyAtOneAddressThatAllRestartEveryMinuteAreLiveInEveryNewExposure() {
    for (int restarts = 0; restarts < 10; restarts++) {
      List<Rereads.Link> all =
          Stream.generate(() -> rereads.open(CLIENT, ALL, 5, 7)).limit(100).toList();
      assertThat(all.subList(0, 3)).allMatch(it -> it.givesWayBefore() == 0);
      assertThat(all.subList(3, 100)).allMatch(it -> it.givesWayBefore() == 8);
      nanos += Rereads.WITHIN.toNanos();
      all.forEach(it -> rereads.close(it, 7));
    }
  }
}
