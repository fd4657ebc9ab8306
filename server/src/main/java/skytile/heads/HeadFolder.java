package skytile.heads;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.wire.Wire;
import skytile.world.BoundedCache;
import skytile.world.Disk;
import skytile.world.Scheduler;

/**
 * Knows which files the head log has, and keeps them within their bounds. The earliest exposures go
 * first. Any thread may use it, and its lock is never held over a call to the disk.
 */
final class HeadFolder {
  private static final Logger LOG = LoggerFactory.getLogger(HeadFolder.class);

  /** A survey that is played quickly passes many nights while its readers are minutes behind. */
  private static final Duration LEAST_STAY = Duration.ofHours(1);

  /** The log has a file for so many bytes of its memory, since the heap holds their names. */
  private static final int MEMORY_BYTES_A_FILE = 1024;

  private static final int LEAST_FILES = 1024;

  private record Listed(HeadFileName name, long sinceNanos) {}

  private final HeadLog.Settings settings;
  private final LongSupplier spareBytes;
  private final Scheduler loop;
  private final int mostFiles;
  private final BoundedCache<HeadFileName, HeadFile> opened;

  /** By their last exposures. */
  private final NavigableMap<Long, List<Listed>> byExposure = new TreeMap<>();

  /** No file's first exposure is further from its last. */
  private long widest;

  private int files;
  private long bytes;
  private int lastNight = Integer.MIN_VALUE;

  /** The first exposure that has lost its file, or got none, since this was last taken. */
  private long firstLost = Long.MAX_VALUE;

  /** Opened again after any failure, since the folder itself may have been deleted. */
  private volatile @Nullable Disk disk;

  HeadFolder(HeadLog.Settings settings, LongSupplier spareBytes, Scheduler loop, long memoryBytes) {
    this.settings = settings;
    this.spareBytes = spareBytes;
    this.loop = loop;
    mostFiles = Math.toIntExact(Math.max(LEAST_FILES, memoryBytes / MEMORY_BYTES_A_FILE));
    opened = new BoundedCache<>(memoryBytes / 16);
  }

  /** It may block, and fail. */
  Disk disk() {
    Disk open = disk;
    if (open == null) {
      open = settings.folder().get();
      disk = open;
    }
    return open;
  }

  void noteFailure(RuntimeException why) {
    LOG.debug("the head log goes on without a file", why);
    disk = null;
  }

  /** Takes in what an earlier process has left, and deletes what it cannot use. It blocks. */
  void load() {
    try {
      for (String name : disk().list()) {
        if (name.startsWith(HeadFileName.PREFIX)) {
          HeadFileName.parse(name).ifPresentOrElse(this::add, () -> delete(name));
        }
      }
    } catch (UncheckedIOException e) {
      noteFailure(e);
    }
  }

  /**
   * Forgets the files that somebody else has deleted. It blocks, and no file is added meanwhile.
   */
  void dropMissing() {
    List<HeadFileName> listed = names();
    if (listed.isEmpty()) {
      return;
    }
    try {
      Set<String> present = Set.copyOf(disk().list());
      listed.stream().filter(it -> !present.contains(it.toString())).forEach(this::remove);
    } catch (UncheckedIOException e) {
      noteFailure(e);
    }
  }

  private synchronized List<HeadFileName> names() {
    return byExposure.values().stream().flatMap(List::stream).map(Listed::name).toList();
  }

  synchronized boolean has(HeadFileName name) {
    return byExposure.getOrDefault(name.last(), List.of()).stream()
        .anyMatch(it -> it.name.equals(name));
  }

  /** Notes that heads from this exposure on have no file, if their night should have one. */
  synchronized void noteLost(long first, int night) {
    firstLost = isKept(night) ? Math.min(firstLost, first) : firstLost;
  }

  synchronized boolean hasLost() {
    return firstLost != Long.MAX_VALUE;
  }

  synchronized long takeFirstLost() {
    long first = firstLost;
    firstLost = Long.MAX_VALUE;
    return first;
  }

  /** Takes a file that has just been written. */
  void add(HeadFile file) {
    opened.put(file.name(), file, file.heapBytes());
    add(file.name());
  }

  private synchronized void add(HeadFileName name) {
    List<Listed> its = byExposure.computeIfAbsent(name.last(), _ -> new ArrayList<>(1));
    if (its.stream().noneMatch(it -> it.name.equals(name))) {
      its.add(new Listed(name, loop.nanoTime()));
      widest = Math.max(widest, name.last() - name.first());
      files++;
      bytes += name.bytes();
    }
  }

  /** Those that have any exposure of a range, in any history. */
  synchronized List<HeadFileName> between(long first, long last) {
    return byExposure.subMap(first, true, last + widest, true).values().stream()
        .flatMap(List::stream)
        .map(Listed::name)
        .filter(it -> it.first() <= last)
        .toList();
  }

  /** A file with its directory. It blocks. */
  Optional<HeadFile> open(HeadFileName name) {
    HeadFile known = opened.get(name);
    if (known != null) {
      return Optional.of(known);
    }
    Optional<HeadFile> file = read(name, disk -> HeadFile.open(disk, name));
    file.ifPresent(it -> opened.put(name, it, it.heapBytes()));
    return file;
  }

  /** Reads a file, which is dropped if that fails for any cause, since it can be made again. */
  <T> Optional<T> read(HeadFileName name, Function<Disk, T> reader) {
    try {
      return Optional.of(reader.apply(disk()));
    } catch (UncheckedIOException | Wire.Malformed e) {
      noteFailure(e);
      remove(name);
      return Optional.empty();
    }
  }

  synchronized long bytes() {
    return bytes;
  }

  synchronized void noteLastNight(int night) {
    lastNight = night;
  }

  synchronized boolean isKept(int night) {
    return settings.nights() > 0 && (long) night + settings.nights() > lastNight;
  }

  /** The files take a quarter of what would be spare without them, and so none of a full disk. */
  long allowedBytes() {
    return settings.nights() == 0 ? 0 : spareBytes.getAsLong() / 4 + bytes() / 4;
  }

  /** Whether it is far enough from its bounds that a file of an earlier exposure would stay. */
  boolean hasRoomToSpare() {
    long allowedBytes = allowedBytes();
    synchronized (this) {
      return bytes < allowedBytes - allowedBytes / 8 && files < mostFiles - mostFiles / 8;
    }
  }

  /** Deletes what is past a bound. It blocks. */
  void prune() {
    long allowedBytes = bytes() == 0 ? 0 : allowedBytes();
    for (var next = excess(allowedBytes); next.isPresent(); next = excess(allowedBytes)) {
      remove(next.get());
    }
  }

  private synchronized Optional<HeadFileName> excess(long allowedBytes) {
    return Optional.ofNullable(byExposure.firstEntry())
        .map(first -> first.getValue().getFirst())
        .filter(
            it ->
                bytes > allowedBytes
                    || files > mostFiles
                    || (!isKept(it.name.night()) && loop.hasPassed(LEAST_STAY, it.sinceNanos)))
        .map(Listed::name);
  }

  /** Forgets a file and deletes it. It blocks. */
  private void remove(HeadFileName name) {
    synchronized (this) {
      List<Listed> its = byExposure.get(name.last());
      if (its != null && its.removeIf(it -> it.name.equals(name))) {
        noteLost(name.first(), name.night());
        files--;
        bytes -= name.bytes();
        byExposure.remove(name.last(), List.of());
      }
    }
    opened.remove(name);
    delete(name.toString());
  }

  private void delete(String name) {
    try {
      disk().delete(name);
    } catch (UncheckedIOException e) {
      noteFailure(e);
    }
  }
}
