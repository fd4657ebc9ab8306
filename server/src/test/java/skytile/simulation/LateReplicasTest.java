package skytile.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.stream.Subscriber;

/** A stream on a follower whose replicas are late. */
class LateReplicasTest {
  private final Site site = Site.where(it -> it.machines.size() == 3 && it.maxBacklog > 10);
  private final List<Object> ends = new ArrayList<>();
  private Site.Machine leader;
  private Site.Machine follower;
  private int remoteReads;

  @BeforeEach
  void watchTheFollower() {
    rest(20);
    leader = site.machines.get(site.log.leader().orElseThrow());
    follower = site.machines.get((leader.member.id() + 1) % 3);
    site.links.onCall =
        (from, request) -> {
          if (from == follower.member.id()
              && new String(request, US_ASCII).contains("ReadHeadPages")) {
            remoteReads++;
          }
        };
    save(1);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void itAsksOtherReplicas() {
    streamWhileTheReplicasAreLate();
    assertThat(remoteReads).isPositive();
  }

  @Test
  void itGoesOnWhileThoseWaitForAFullDisk() {
    follower.disk.fillUp(0);
    subscribeTo(3, 4);
    save(Telescope.oneMebibyte(2));
    rest(1);
    save(3);
    save(4);
    site.timeline.runUntil(() -> !ends.isEmpty(), Duration.ofSeconds(8));
    assertThat(ends).containsExactly(true);
  }

  @Test
  void aStreamIsCutSoonAfterItsNodeCountsAsBehind() {
    rest(1);
    subscribeTo(2, 3);
    rest(1);
    follower.life.slowDisk(100_000_000 * Timeline.SECOND);
    save(Telescope.oneMebibyte(2));
    long saved = site.timeline.now();
    site.timeline.runUntil(() -> !ends.isEmpty(), Duration.ofSeconds(30));

    assertThat(ends).singleElement().asString().contains("fallen behind");
    assertThat((site.timeline.now() - saved) / Timeline.SECOND).isBetween(10L, 11L);
  }

  private void streamWhileTheReplicasAreLate() {
    rest(1);
    // The delays of a slow disk are random, and may all be within a stream's patience.
    follower.life.stallDisk(3 * Timeline.SECOND);
    follower.life.slowDisk(3 * Timeline.SECOND);
    subscribeTo(2, 4);
    for (long id = 2; id <= 4; id++) {
      save(id);
      rest(6);
    }
    site.timeline.runUntil(() -> !ends.isEmpty(), Duration.ofSeconds(30));
    assertThat(ends).containsExactly(true);
  }

  private void subscribeTo(long first, long last) {

    Selection selection =
        new Selection(
            Selection.Bounds.between(first, last), StreamPart.WHOLE, Optional.empty(), true);
    site.ask(
        follower,
        node -> node.streams().open(selection),
        stream -> stream.deliverTo(new Taker(), follower.life),
        ends::add);
  }

  private void save(long id) {
    save(Exposure.blank(id, 61_000, Band.R, 1));
  }

  private void save(Exposure exposure) {
    site.ask(
        leader, node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {}, ends::add);
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }

  private final class Taker implements Subscriber {
    @Override
    public CompletableFuture<?> room() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public int take(ChunkBytes alerts, int from, int to) {
      return to;
    }

    @Override
    public void completed(long id) {}

    @Override
    public void ended() {
      ends.add(true);
    }

    @Override
    public void failed(Throwable why) {
      ends.add(why);
    }
  }
}
