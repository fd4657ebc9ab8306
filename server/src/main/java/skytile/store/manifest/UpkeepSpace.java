package skytile.store.manifest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import skytile.store.Pace;
import skytile.store.layer.Run;
import skytile.world.Disk;

/**
 * The room that a store's upkeep may take, so that it is never what fills the disk. Copies stop at
 * the reserve, or at half of it if they mend a shard. All merges together get half of what is free
 * above it: shards grow in step, so their large merges fall due together.
 *
 * <p>A flush file goes only once every shard has merged its section. So the first merge that takes
 * a section answers for the whole file, until the file is deleted.
 */
public final class UpkeepSpace {
  private static final long MANIFEST_ROOM_BYTES = 1 << 20;

  private final Disk disk;
  private final long reserveBytes;
  private final Manifests manifests;
  private final Sections sections;

  // Guarded by this, which is never held over a call of the others.

  /** The flush files that merges have taken from, and what was in use of each at that time. */
  private final Map<Long, Long> begun = new HashMap<>();

  private long promisedBytes;
  private boolean isIdle;

  public UpkeepSpace(Disk disk, long reserveBytes, Manifests manifests, Sections sections) {
    this.disk = disk;
    this.reserveBytes = reserveBytes;
    this.manifests = manifests;
    this.sections = sections;
  }

  /** Tells whether a merge of some runs fits now. */
  public Predicate<List<Run>> fitting(Pace pace) {
    Map<Long, Long> taken = begunAt(pace, manifests.flushFiles());
    Map<Long, Long> inUse = sections.bytesInUse();
    long promised = promised();
    long mergedBytes =
        taken.entrySet().stream()
            .mapToLong(file -> file.getValue() - inUse.getOrDefault(file.getKey(), 0L))
            .sum();
    long takenBytes = taken.values().stream().mapToLong(it -> it).sum();
    return runs -> {
      long own = promised;
      long inBegun = 0;
      long inOthers = 0;
      Set<Long> counted = new HashSet<>();
      for (Run run : runs) {
        long file = run.label().number();
        if (!run.label().isSection()) {
          own += run.bytes();
        } else if (counted.add(file)) { // a copy puts several of a shard's sections in one file
          if (taken.containsKey(file)) {
            inBegun += inUse.getOrDefault(file, 0L);
          } else {
            inOthers += inUse.getOrDefault(file, 0L);
          }
        }
      }
      return inOthers == 0
          ? own + inBegun <= spareBytes() / 2
          : own + inOthers + takenBytes <= spareBytes() / 2 + mergedBytes / 2;
    };
  }

  /**
   * Idle time starts afresh. Merges take the newest levels, so the files that a night has begun can
   * only be finished after the later ones.
   */
  private synchronized Map<Long, Long> begunAt(Pace pace, Set<Long> stillThere) {
    if (pace == Pace.IDLE && !isIdle) {
      begun.clear();
    }
    isIdle = pace == Pace.IDLE;
    begun.keySet().retainAll(stillThere);
    return Map.copyOf(begun);
  }

  /** Notes the inputs of a merge that starts. */
  public void begin(List<Run> inputs) {
    Map<Long, Long> inUse = sections.bytesInUse();
    synchronized (this) {
      inputs.stream()
          .map(Run::label)
          .filter(Run.Label::isSection)
          .forEach(it -> begun.putIfAbsent(it.number(), inUse.getOrDefault(it.number(), 0L)));
    }
  }

  /**
   * Fails as a full disk does, if a copy may not write so much more.
   *
   * @param mends whether the shard is held already. Uploads fill a disk right to the reserve, and
   *     their files may have to stay until that shard is whole again
   */
  public void requireForCopy(long bytes, boolean mends) {
    if (reserveBytes > 0 && bytes + promised() > spareBytes() + (mends ? reserveBytes / 2 : 0)) {
      throw new UncheckedIOException(
          new IOException(
              "the disk is full but for %sreserve-mib, which this copy may not use"
                  .formatted(mends ? "half of " : "")));
    }
  }

  boolean isExhausted() {
    return disk.freeBytes() < MANIFEST_ROOM_BYTES;
  }

  /** Changes what merges under way have yet to write. */
  public synchronized void promise(long bytes) {
    promisedBytes += bytes;
  }

  private synchronized long promised() {
    return promisedBytes;
  }

  public long spareBytes() {
    return disk.freeBytes() - reserveBytes;
  }
}
