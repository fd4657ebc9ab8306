package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;

class BadShardsTest {
  /** Neither disk takes a write, so no repair can end the fault. */
  @Test
  void oneDeadNodeAndADifferentBadShardOnEachOtherStopNoDecisionAndNoStream() {
    Site site =
        Site.where(
            it ->
                it.machines.size() == 3
                    && it.first.members().size() == 3
                    && it.first.charter().shards() > 2);
    site.insist(node -> node.ledger().save(exposure(1), 0, false), _ -> {});
    site.timeline.rest(Duration.ofMinutes(1));
    site.machines.get(2).life.kill();
    for (int id = 0; id < 2; id++) {
      Site.Machine machine = site.machines.get(id);
      String runs = "shard-000" + id + "-.*";
      machine.disk.list().stream().filter(name -> name.matches(runs)).forEach(machine.disk::spoil);
      machine.disk.fillUp(0);
    }
    site.timeline.rest(Duration.ofSeconds(5));

    Site.Machine machine = site.machines.getFirst();
    Taker taker = new Taker(new ArrayList<>());
    Selection both =
        new Selection(Selection.Bounds.between(1, 2), StreamPart.WHOLE, Optional.empty(), true);
    site.ask(machine, node -> node.ledger().save(exposure(2), 1, false), _ -> {}, taker::failed);
    site.ask(
        machine,
        node -> node.streams().open(both),
        stream -> stream.deliverTo(taker, machine.life),
        taker::failed);
    site.timeline.rest(Duration.ofSeconds(3));

    assertThat(taker.alertIds()).hasSize(200).doesNotHaveDuplicates();
    site.close();
  }

  private static Exposure exposure(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, 100);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 3.0);
    return exposure;
  }
}
