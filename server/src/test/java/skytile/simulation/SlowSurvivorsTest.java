package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.SECOND;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.save.access.NodeReport;
import skytile.save.ledger.Admission;

/** One of three nodes is dead, so every upload waits for both disks, and uploads never pause. */
class SlowSurvivorsTest {
  private final Drill drill =
      new Drill(3, site -> site.machines.size() == 3 && site.tiles.flushBytes() == 1 << 17);

  @BeforeEach
  void loseOne() {
    drill.followers.getLast().life.kill();
    drill.rest(5);
    drill.client.life.slowFiles(2 * SECOND);
  }

  @AfterEach
  void close() {
    drill.close();
  }

  @Test
  void twoSlowDisksDoNotBothLeaveTheFlushingToTheOther() {
    drill.leader.life.slowFiles(2 * SECOND);

    for (long id = 1; id <= 80; id++) {
      save(id);
      assertThat(drill.client.services.ledger().lastWatermarks().lastPublished())
          .isGreaterThan(id - 10);
    }
  }

  @Test
  void oneSlowDiskLeavesItToTheQuickOne() {
    for (long id = 1; id <= 40; id++) {
      save(id);
    }

    assertThat(drill.client.services.shards().reports())
        .map(NodeReport.Replica::synced)
        .allMatch(synced -> synced < 10);
    assertThat(drill.publishesWithin(40, 5)).isTrue();
  }

  private void save(long id) {
    assertThat(drill.ask(node -> node.ledger().save(Drill.allSky(id), id - 1, false)))
        .isInstanceOf(Admission.Saved.class);
  }
}
