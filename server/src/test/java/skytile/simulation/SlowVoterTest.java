package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  private Site site;
  private Machine slow;
  private Machine doomed;
  private Machine sound;

  @BeforeEach
  void loseOne() {
    loseOneAt(0);
  }

  /** At the site that follows so many others that fit. */
  private void loseOneAt(int skipped) {
    site =
        Site.allWhere(
                it ->
                    it.machines.size() == 5
                        && it.first.voters().size() == 5
                        && it.first.replicas().size() >= 8
                        && it.maxBacklog > 10
                        && it.files.inlineBytes() == 0
                        && it.tiles.flushBytes() == 1 << 15
                        && it.timeline.story().contains("dead after PT30M"))
            .skip(skipped)
            .findFirst()
            .orElseThrow();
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
    QuorumWrites writes = new QuorumWrites(sound.life.world(), sound.services.peers());

    for (int id = 1; id <= 8; id++) {
      write(writes, id);
      rest(1);
    }

    assertThat(sent.get()).as("each to three others, and one to it").isEqualTo(8 * 3 + 1);
  }

  @Test
  void aSlowDiskIsSparedTheFilesThatTheOthersHaveSynced() {
    slow.life.slowDisk(20 * SECOND);
    QuorumWrites writes = new QuorumWrites(sound.life.world(), sound.services.peers());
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

    // A quarter of the drawn delays are so short that the next file begins before any call-off.
    slow.life.stallDisk(2 * SECOND);
    for (int id = shown + 1; id <= shown + 12; id++) {
      write(writes, id);
    }
    rest(60);

    assertThat(filesOn(doomed)).isEqualTo(shown + 12);
    assertThat(filesOn(slow) - shown)
        .as("those that it began before the rest were called off")
        .isLessThan(5);
  }

  /**
   * Memory is bounded, so the backlog goes by the share of the slow node's shards that are left to
   * it alone: theirs takes three quarters of what it could hold.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aShardsLastReplicaCatchesUpThoughItsDiskTakesNoFlush(int skipped) {
    site.close();
    loseOneAt(skipped);
    List<Integer> three = site.first.replicas().getFirst();
    long alone = site.first.replicas().stream().filter(three::containsAll).count();
    long held = site.first.shardsOf(slow.member.id()).size();
    slow.life.hangUpkeep();
    long id = 0;
    while (4 * id * alone <= 3 * held * appliedOnTheSlowOne() || appliedOnTheSlowOne() == id) {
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
    long id = missed + 1;
    save(id);
    // An old file that was begun before the first upload takes up to a second.
    for (long start = site.timeline.now(); site.timeline.now() - start <= SECOND + 10 * MILLI; ) {
      save(++id);
    }
    long before = oldFilesOn(slow, missed);
    for (int more = 0; more < 12; more++) {
      save(++id);
    }
    assertThat(oldFilesOn(slow, missed)).isEqualTo(before);

    rest(30);
    assertThat(oldFilesOn(slow, missed)).isGreaterThan(before);
  }

  private long appliedOnTheSlowOne() {
    return slow.services.shards().reports().getFirst().applied();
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
    List<Receipt> receipts =
        ask(
            _ ->
                writes
                    .write(name, bytes, voters, Optional.empty())
                    .thenApply(QuorumWrites.Synced::receipts));
    assertThat(receipts).hasSize(3);
  }

  private void save(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, 36);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 10.0);
    assertThat(this.<Admission>ask(node -> node.ledger().save(exposure, id - 1, false)))
        .isInstanceOf(Admission.Saved.class);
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
