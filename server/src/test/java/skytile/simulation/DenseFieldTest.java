package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.simulation.Site.Machine;

/** Three voters whose memory is too little for the objects that an exposure lies near. */
class DenseFieldTest {
  /** With one MiB there is room for 1,105 objects beside these. */
  private static final int DETECTIONS = 1500;

  private final Drill drill = new Drill(3, it -> it.machines.size() == 3);

  @BeforeEach
  void visitAFieldTwice() {
    visit(1);
    assertThat(drill.publishesWithin(1, 30)).isTrue();
    drill.site.machines.forEach(machine -> restart(machine, 1));
    drill.rest(30);
    visit(2);
  }

  @AfterEach
  void close() {
    drill.close();
  }

  @Test
  void theLeaderSaysWhatItLacksAndKeepsTheLeadAmongItsEquals() {
    int leader = drill.status().leader();
    for (int second = 0; second < 90; second++) {
      drill.rest(1);
      assertThat(drill.site.log.leader()).hasValue(leader);
    }
    assertThat(drill.status().problems()).anyMatch(problem -> problem.contains("memory-mib"));
  }

  @Test
  void aVoterWithMoreMemoryTakesOver() {
    int leader = drill.status().leader();
    assertThat(drill.publishesWithin(2, 10)).isFalse();
    restart(drill.site.machines.get((leader + 1) % 3), 512);
    assertThat(drill.publishesWithin(2, 30)).isTrue();
  }

  private void restart(Machine machine, int memoryMib) {
    drill.restart(machine, () -> drill.site.memoryMib.put(machine.member.id(), memoryMib));
  }

  private void visit(long id) {
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, DETECTIONS);
    for (int row = 0; row < DETECTIONS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.02;
    }
    drill.site.insist(node -> node.ledger().save(exposure, id - 1, false), _ -> {});
  }
}
