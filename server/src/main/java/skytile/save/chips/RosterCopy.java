package skytile.save.chips;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.chips.ChipRequests.KeepWatchers;
import skytile.save.chips.ChipRequests.LiveWatcher;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.World;

/**
 * A voter's copy of the leader's list of live {@link Watchers}, so that the next leader waits for
 * them too. It is kept in a file, and so outlasts a restart. The control thread owns it.
 */
final class RosterCopy {
  private static final Logger LOG = LoggerFactory.getLogger(RosterCopy.class);
  private static final String FILE = "watchers";

  private final World world;
  private final Peers peers;
  private final Disk disk;
  private List<LiveWatcher> live;
  private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);
  private long sharedNanos;

  RosterCopy(World world, Peers peers, Disk disk) {
    this.world = world;
    this.peers = peers;
    this.disk = disk;
    live = read(disk);
    sharedNanos = world.loop().nanoTime();
    peers.handleOnLoop(
        KeepWatchers.class,
        order -> {
          keep(order.live());
          return CompletableFuture.completedFuture(true);
        });
  }

  private static List<LiveWatcher> read(Disk disk) {
    try {
      return disk.read(FILE)
          .map(bytes -> Wire.decode(KeepWatchers.class, bytes).live())
          .orElse(List.of());
    } catch (UncheckedIOException | Wire.Malformed e) {
      LOG.warn("cannot read the list of watchers, who are known again once they report", e);
      return List.of();
    }
  }

  List<LiveWatcher> live() {
    return live;
  }

  /** Tells the voters of a change at once, and repeats it for any that was away. */
  void share(List<LiveWatcher> now, List<Integer> voters) {
    if (now.equals(live)
        && (now.isEmpty() || !world.loop().hasPassed(Timeouts.SILENT, sharedNanos))) {
      return;
    }
    sharedNanos = world.loop().nanoTime();
    keep(now);
    for (int voter : voters) {
      if (voter != peers.self()) {
        var _ = peers.call(voter, new KeepWatchers(now));
      }
    }
  }

  private void keep(List<LiveWatcher> now) {
    if (!now.equals(live)) {
      live = now;
      byte[] bytes = Wire.encode(KeepWatchers.class, new KeepWatchers(now));
      writing =
          writing.handleAsync(
              (_, _) -> {
                disk.write(FILE, bytes);
                return true;
              },
              world.files());
      Futures.listen(writing, _ -> {}, e -> LOG.warn("cannot write the list of watchers", e));
    }
  }
}
