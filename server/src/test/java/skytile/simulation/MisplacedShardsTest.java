package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;
import skytile.world.SimulatedDisk;

/** Shards that lie on other nodes than the map's, as after a load with other settings. */
class MisplacedShardsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theyAreMovedFromThereAndOnlyThenDeleted(int seed) {
    Random random = new Random(seed);
    try (Drill drill =
        new Drill(6, 0, 10, it -> it.files.slackBytes() <= 4096 && it.deadAfter.toMinutes() > 1)) {
      for (int id = 1; id <= 2; id++) {
        long next = id;
        assertThat(drill.ask(node -> node.ledger().save(Drill.allSky(next), next - 1, false)))
            .isInstanceOf(Admission.Saved.class);
        drill.rest(60);
      }
      List<Machine> nodes = drill.site.machines.subList(0, 6);
      int shard = random.nextInt(10);
      List<Integer> replicas = drill.map().replicas().get(shard);
      List<Machine> own = replicas.stream().map(nodes::get).toList();
      List<Machine> others = nodes.stream().filter(it -> !own.contains(it)).toList();
      nodes.forEach(it -> it.life.kill());
      for (int at = 0; at < own.size(); at++) {
        SimulatedDisk kept = own.get(at).disk.copy();
        own.get(at).disk.restore(others.get(at).disk.copy());
        others.get(at).disk.restore(kept);
      }
      for (Machine node : nodes) {
        drill.site.start(node);
        drill.rest(random.nextInt(10));
      }
      drill.rest(120);

      assertThat(drill.status().tiles().healthy()).isEqualTo(drill.map().charter().shards());
      for (Machine node : nodes) {
        assertThat(node.services.shards().reports())
            .allMatch(it -> it.applied() == 2 && it.bytes() > 0)
            .extracting(it -> it.shard())
            .isEqualTo(drill.site.first.shardsOf(node.member.id()));
      }
    }
  }
}
