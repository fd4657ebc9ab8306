package skytile.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.survey.Announcer;
import skytile.survey.Player;
import skytile.verify.Promise;
import skytile.verify.Verifier;

class CheckerEndToEndTest {
  @Test
  void theLoadIsAsDescribedAndAWrongTimedStreamIsCaught(@TempDir Path dir) throws Exception {
    BenchOptions options = new BenchOptions();
    options.scale = 0.02;
    options.intervalSeconds = 0;
    NumberedWorkload script =
        new NumberedWorkload(
            1, 0, 61_000, true, BenchColumns.NONE, Case.ORDINARY.workload(options));
    long id = script.lastOfPast() + 1;
    List<SubscriberChoice> interests =
        SubscriberChoice.mix(
            1,
            List.of(new SubscriberChoice.Part(0, 2, true), new SubscriberChoice.Part(1, 2, true)),
            12,
            script.exposure(id),
            1);
    try (TestCluster cluster = TestCluster.start(dir, 1);
        Client client = cluster.client()) {
      new Player(script::upload, client::save).play(1, id - 1);
      RoundRunner.Bill bill =
          new RoundRunner.Bill(false, id, id, script::upload, _ -> 0, Optional.empty());
      Round round =
          new RoundRunner(
                  client,
                  client,
                  Optional.empty(),
                  options,
                  interests,
                  new Announcer(client, script::pointing))
              .play(bill);

      Verifier verifier = Checker.knowing(script, script.lastOfPast(), 2);
      Timing timing = new Checker(client, script, interests, verifier, 0).check(round).getFirst();
      assertThat(verifier.findings().broken()).as("%s", verifier.findings()).isEmpty();
      assertThat(timing.detections()).isEqualTo(800);
      assertThat(timing.matches()).isEqualTo(640);
      assertThat(timing.history() / timing.matches()).isBetween(52L, 68L);
      assertThat(timing.selected()).isBetween(12 * 3L, 12 * 20L);
      assertThat(verifier.objects()).isBetween(4150, 4160);

      List<SubscriberChoice> partsSwapped = new ArrayList<>(interests);
      Collections.swap(partsSwapped, 1, 2);
      assertThat(broken(client, script, partsSwapped, round)).contains(Promise.ONE_ALERT);

      round.tallies().getFirst().add(ByteBuffer.allocate(1));
      assertThat(broken(client, script, interests, round)).containsExactly(Promise.REDELIVERY);
      round.tallies().getLast().addAlert(ByteBuffer.allocate(1));
      assertThat(broken(client, script, interests, round)).contains(Promise.ONE_ALERT);
    }
  }

  private static Set<Promise> broken(
      Client client, NumberedWorkload script, List<SubscriberChoice> interests, Round round)
      throws Exception {
    Verifier verifier = Checker.knowing(script, script.lastOfPast(), 2);
    new Checker(client, script, interests, verifier, 0).check(round);
    return verifier.findings().broken();
  }
}
