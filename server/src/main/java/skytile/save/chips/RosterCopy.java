package skytile.save.chips;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.chips.ChipRequests.GetSenders;
import skytile.save.chips.ChipRequests.KeepSenders;
import skytile.save.chips.ChipRequests.KnownSenders;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.World;

/**
 * A voter's copy of whom the leader waits for, so that the next leader waits for them too. It is
 * kept in a file, and so outlasts a restart. The control thread owns it.
 */
public final class RosterCopy {
  private static final Logger LOG = LoggerFactory.getLogger(RosterCopy.class);
  private static final String FILE = "watchers";
  private static final KeepSenders NONE = new KeepSenders(0, 0, KnownSenders.NONE);
  private static final Comparator<KeepSenders> BY_AGE =
      Comparator.comparingLong(KeepSenders::term).thenComparingLong(KeepSenders::number);

  private final World world;
  private final Peers peers;
  private final Disk disk;
  private KeepSenders kept;
  private CompletableFuture<?> writing = completedFuture(null);
  private long sharedNanos;

  RosterCopy(World world, Peers peers, Disk disk) {
    this.world = world;
    this.peers = peers;
    this.disk = disk;
    kept = read(disk);
    sharedNanos = world.loop().nanoTime();
    peers.handleOnLoop(GetSenders.class, _ -> completedFuture(kept));
    peers.handleOnLoop(
        KeepSenders.class,
        order -> {
          keep(order);
          return completedFuture(true);
        });
  }

  /** Before a restored or promoted node starts. Any leader's word is newer than this. */
  public static void begin(Disk disk, KnownSenders inherited) {
    if (!disk.has(FILE)) {
      disk.write(FILE, Wire.encode(KeepSenders.class, new KeepSenders(0, 1, inherited)));
    }
  }

  private static KeepSenders read(Disk disk) {
    try {
      return disk.read(FILE).map(bytes -> Wire.decode(KeepSenders.class, bytes)).orElse(NONE);
    } catch (UncheckedIOException | Wire.Malformed e) {
      LOG.warn("cannot read the list of watchers, who are known again once they report", e);
      return NONE;
    }
  }

  /**
   * Gives the newest copy among a majority of these voters, since this one may have been away. It
   * gives none if too few answer.
   */
  void fetch(List<Integer> voters, Consumer<KnownSenders> onNewest) {
    List<KeepSenders> copies = new ArrayList<>();
    for (int voter : voters) {
      Futures.listen(
          world.loop(),
          peers.call(voter, new GetSenders()),
          copy -> {
            copies.add(copy);
            if (copies.size() == voters.size() / 2 + 1) {
              KeepSenders newest = Collections.max(copies, BY_AGE);
              onNewest.accept(newest.senders());
            }
          },
          _ -> {});
    }
  }

  /** Tells the voters of a change at once, and repeats it for any that was away. */
  void share(long term, KnownSenders now, List<Integer> voters) {
    boolean isNew = !now.equals(kept.senders()) || (kept.term() != term && !kept.equals(NONE));
    if (isNew) {
      keep(new KeepSenders(term, kept.number() + 1, now));
    } else if (kept.equals(NONE) || !world.loop().hasPassed(Timeouts.SILENT, sharedNanos)) {
      return;
    }
    sharedNanos = world.loop().nanoTime();
    for (int voter : voters) {
      if (voter != peers.self()) {
        var _ = peers.call(voter, kept);
      }
    }
  }

  /** Terms begin again with a new log, so another term's word is taken whatever its number. */
  private void keep(KeepSenders now) {
    if (now.term() != kept.term() || now.number() > kept.number()) {
      kept = now;
      byte[] bytes = Wire.encode(KeepSenders.class, now);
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
