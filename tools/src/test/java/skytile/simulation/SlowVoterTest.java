package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.ClusterMap;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.node.Services;
import skytile.save.files.FileName;
import skytile.save.files.QuorumWrites;
import skytile.save.files.Receipt;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;

/** Five voters. Three share a shard: one of them is dead, one is slow, and one may die later. */
class SlowVoterTest {
  private final Site site =
      Site.where(
          it ->
              it.machines.size() == 5
                  && it.first.voters().size() == 5
                  && it.first.replicas().size() >= 8
                  && leavesAThirdOfItsShardsToTheSlowOne(it.first)
                  && it.maxBacklog > 10
                  && it.files.inlineBytes() == 0
                  && it.tiles.flushBytes() == 1 << 15
                  && it.timeline.story().contains("dead after PT30M"));
  private Machine slow;
  private Machine doomed;
  private Machine sound;

  /** Its memory can catch up on so many without a flush, and not on all. */
  private static boolean leavesAThirdOfItsShardsToTheSlowOne(ClusterMap map) {
    List<Integer> three = map.replicas().getFirst();
    return 3 * map.replicas().stream().filter(three::containsAll).count()
        == map.shardsOf(three.get(1)).size();
  }

  @BeforeEach
  void loseOne() {
    rest(20);
    List<Integer> three = site.first.replicas().getFirst();
    site.machines.get(three.get(0)).life.kill();
    slow = site.machines.get(three.get(1));
    doomed = site.machines.get(three.get(2));
    sound =
        site.machines.stream()
            .filter(it -> !three.contains(it.member.id()))
            .findFirst()
            .orElseThrow();
    rest(10);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void theDeadOnesRefusalDoesNotSendTheSlowOneTheBurst() {
    AtomicInteger sent = new AtomicInteger();
    site.links.onCall = (_, request) -> sent.addAndGet(Links.isNamed(request, "PutFile") ? 1 : 0);
    site.links.narrow(slow.member.id());
    QuorumWrites writes = new QuorumWrites(sound.life, sound.services.peers());

    for (int id = 1; id <= 8; id++) {
      write(writes, id);
      rest(1);
    }

    assertThat(sent.get()).as("each to three others, and one to it").isEqualTo(8 * 3 + 1);
  }

  @Test
  void aSlowDiskIsSparedTheFilesThatTheOthersHaveSynced() {
    slow.life.slowDisk(20 * SECOND);
    QuorumWrites writes = new QuorumWrites(sound.life, sound.services.peers());
    // Delays are drawn at random, so it may take a few writes until one shows the disk to be slow.
    int shown = 0;
    for (long nanos = 0; nanos <= SECOND; ) {
      int id = ++shown;
      long start = site.timeline.now();
      write(writes, id);
      site.timeline.runUntil(() -> filesOn(slow) == id, Duration.ofMinutes(1));
      nanos = site.timeline.now() - start;
      rest(1);
    }

    for (int id = shown + 1; id <= shown + 12; id++) {
      write(writes, id);
    }
    rest(60);

    assertThat(filesOn(doomed)).isEqualTo(shown + 12);
    assertThat(filesOn(slow) - shown)
        .as("those that it began before the rest were called off")
        .isLessThan(5);
  }

  @Test
  void aShardsLastReplicaCatchesUpThoughItsDiskTakesNoFlush() {
    slow.life.slowUpkeep(100_000_000 * SECOND);
    long id = 0;
    while (slow.services.shards().reports().getFirst().applied() >= id / 2) {
      save(++id);
      rest(1);
    }
    doomed.life.kill();
    rest(5);
    save(++id);
    rest(10);

    assertThat(sound.services.ledger().lastWatermarks().lastPublished()).isEqualTo(id);
  }

  @Test
  void aSlowDiskThatUploadsWaitForFetchesNoOldFileUntilTheyEnd() {
    slow.life.kill();
    long missed = 80;
    for (long id = 1; id <= missed; id++) {
      save(id);
    }
    site.start(slow);
    slow.life.slowDisk(SECOND);
    doomed.life.kill();
    rest(20);
    long id = missed;
    // A fetch that had begun ends meanwhile.
    for (long end = site.timeline.now() + 3 * SECOND; site.timeline.now() < end; ) {
      save(++id);
    }
    long before = oldFilesOn(slow, missed);
    for (int left = 8; left > 0; left--) {
      save(++id);
    }
    assertThat(oldFilesOn(slow, missed)).isEqualTo(before);

    rest(30);
    assertThat(oldFilesOn(slow, missed)).isGreaterThan(before);
  }

  private static long oldFilesOn(Machine machine, long through) {
    return machine.exposures.list().stream()
        .filter(
            name -> name.startsWith("rows") && Long.parseLong(name.split("-", -1)[1]) <= through)
        .count();
  }

  /** No log names the file, so no voter fetches it later. */
  private void write(QuorumWrites writes, int id) {
    byte[] bytes = new byte[60_000];
    FileName name = FileName.of(FileName.Kind.ROWS, id, bytes);
    List<Receipt> voters = site.first.voters().stream().map(node -> new Receipt(node, 0)).toList();
    List<Receipt> receipts = ask(_ -> writes.write(name, bytes, voters));
    assertThat(receipts).hasSize(3);
  }

  private void save(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, 36);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 10.0);
    assertThat(this.<Admission>ask(node -> node.ledger().save(exposure, id - 1, false)))
        .isEqualTo(new Admission.Saved());
  }

  private <T> T ask(Function<Services, CompletableFuture<T>> request) {
    List<T> answers = new ArrayList<>();
    site.ask(sound, request, answers::add, _ -> {});
    assertThat(site.timeline.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(10))).isTrue();
    return answers.getFirst();
  }

  private static int filesOn(Machine machine) {
    return machine.exposures.list().size();
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
