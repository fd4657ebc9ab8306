package skytile.save.files;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Duty;
import skytile.cluster.Timeouts;
import skytile.world.World;

/**
 * Whether this node's disk takes more exposure files, as measured and tried. The control thread
 * owns it.
 */
public final class FileRoom {
  private final World world;
  private final FileFolder folder;
  private final WriteProbe probe;
  private final FileSettings settings;
  private final Duty storing;
  private long probedNanos;
  private CompletableFuture<Void> probing = completedFuture(null);
  private long freeBytes = Long.MAX_VALUE;

  FileRoom(World world, FileFolder folder, WriteProbe probe, FileSettings settings, Duty storing) {
    this.world = world;
    this.folder = folder;
    this.probe = probe;
    this.settings = settings;
    this.storing = storing;
    this.probedNanos = world.loop().nanoTime();
  }

  public boolean isShortOfSpace() {
    return freeBytes < settings.shortBytes();
  }

  /** Whether no rows are taken, for want of space. */
  public boolean isAtReserve() {
    return freeBytes < settings.reserveBytes();
  }

  /** What more shards may take. It leaves uploads as much room as the reserve has. */
  public long spareBytes() {
    return Math.max(0, freeBytes - 2 * settings.reserveBytes());
  }

  /** Why the disk takes no new file, if it takes none. */
  public Optional<String> writeFailure() {
    return probe.failure();
  }

  /** As {@link WriteProbe#watch}, on the writing thread. */
  void watch(int bytes, Runnable write) {
    probe.watch(bytes, write);
  }

  /** Counts a new file until the disk is next measured. */
  void take(int bytes) {
    freeBytes -= bytes;
  }

  void judge(boolean isOpen) {
    if (!isOpen) {
      storing.failed("their folder does not open");
    } else if (!probing.isDone() && world.loop().hasPassed(Timeouts.LOST, probedNanos)) {
      storing.failed("the disk does not answer");
    } else {
      probe.failure().ifPresentOrElse(storing::failed, storing::succeeded);
    }
  }

  CompletableFuture<Void> check() {
    return probeIfDue().thenCompose(_ -> measureSpace());
  }

  private CompletableFuture<Void> measureSpace() {
    return CompletableFuture.supplyAsync(folder::freeBytes, world.files())
        .thenAcceptAsync(free -> freeBytes = free, world.loop());
  }

  private CompletableFuture<Void> probeIfDue() {
    if (!world.loop().hasPassed(Timeouts.LATE, probedNanos)) {
      return completedFuture(null);
    }
    probedNanos = world.loop().nanoTime();
    probing = CompletableFuture.runAsync(probe::probe, world.files()).exceptionally(_ -> null);
    return probing;
  }
}
