package skytile.save.files;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Has all replicas of a file's {@link Home} sync it. The voters can take the file instead, so this
 * gives up early: a replica may lag the first other node to answer by a moment, and by as long as
 * that one took. One that lags or fails is sent no files for a while. The control thread owns this.
 */
final class HomeWrites {
  private static final Duration REST = Timeouts.SLOW;

  private final World world;
  private final Scheduler loop;
  private final Peers peers;
  private final Map<Integer, Long> lapsedNanos = new HashMap<>();

  HomeWrites(World world, Peers peers) {
    this.world = world;
    this.loop = world.loop();
    this.peers = peers;
  }

  boolean isResting(Receipt replica) {
    Long lapsed = lapsedNanos.get(replica.node());
    return lapsed != null && !loop.hasPassed(REST, lapsed);
  }

  CompletableFuture<Void> write(FileName name, byte[] bytes, Home home) {
    Shipment shipment = new Shipment(world, peers, new LocalFiles.PutFile(name, bytes, false));
    CompletableFuture<Void> result = new CompletableFuture<>();
    List<Integer> awaited = new ArrayList<>(home.replicas().stream().map(Receipt::node).toList());
    long startNanos = loop.nanoTime();
    for (int node : List.copyOf(awaited)) {
      CompletableFuture<Boolean> call =
          shipment.sendTo(node, Timeouts.LATE.plusMillis(bytes.length >> 12));
      Futures.whenDone(result, () -> call.cancel(false));
      Futures.listen(
          loop,
          call,
          _ -> {
            awaited.remove(Integer.valueOf(node));
            if (awaited.isEmpty()) {
              result.complete(null);
            } else if (node != peers.self()) {
              Duration grace = graceOf(awaited).plusNanos(loop.nanoTime() - startNanos);
              Futures.unlessDone(loop, grace, result, () -> giveUp(awaited, result));
            }
          },
          _ -> giveUp(List.of(node), result));
    }
    return result;
  }

  /** A far node has its round trip, and two more for a lost packet. */
  private Duration graceOf(List<Integer> nodes) {
    Duration farthest =
        nodes.stream().map(peers.distances()::to).max(Duration::compareTo).orElseThrow();
    return Timeouts.HEARTBEAT.plus(farthest.multipliedBy(3));
  }

  private void giveUp(List<Integer> late, CompletableFuture<Void> result) {
    if (!result.isDone()) {
      late.forEach(node -> lapsedNanos.put(node, loop.nanoTime()));
      result.completeExceptionally(new Unavailable("nodes " + late + " have not synced the file"));
    }
  }
}
