package skytile.heads;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.DecidedExposure;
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

  private record Listed(HeadFileName name, long sinceNanos) {}

  private final HeadLog.Settings settings;
  private final LongSupplier spareBytes;
  private final Scheduler loop;
  private final int mostFiles;
  private final Consumer<HeadFileName> onRemoval;
  private final NavigableMap<Long, List<Listed>> byExposure = new TreeMap<>();
  private int files;
  private long bytes;
  private int lastNight = Integer.MIN_VALUE;

  /** Opened again after any failure, since the folder itself may have been deleted. */
  private volatile @Nullable Disk disk;

  HeadFolder(
      HeadLog.Settings settings,
      LongSupplier spareBytes,
      Scheduler loop,
      int mostFiles,
      Consumer<HeadFileName> onRemoval) {
    this.settings = settings;
    this.spareBytes = spareBytes;
    this.loop = loop;
    this.mostFiles = mostFiles;
    this.onRemoval = onRemoval;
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

  synchronized void add(HeadFileName name) {
    List<Listed> its = byExposure.computeIfAbsent(name.exposureId(), _ -> new ArrayList<>(1));
    if (its.stream().noneMatch(it -> it.name.equals(name))) {
      its.add(new Listed(name, loop.nanoTime()));
      files++;
      bytes += name.bytes();
    }
  }

  synchronized boolean has(long exposureId) {
    return byExposure.containsKey(exposureId);
  }

  /** Those of an exposure in just this history. */
  synchronized List<HeadFileName> of(DecidedExposure exposure) {
    return byExposure.getOrDefault(exposure.id(), List.of()).stream()
        .map(Listed::name)
        .filter(it -> it.digest().equals(exposure.digest()))
        .toList();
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
  void remove(HeadFileName name) {
    synchronized (this) {
      List<Listed> its = byExposure.get(name.exposureId());
      if (its != null && its.removeIf(it -> it.name.equals(name))) {
        files--;
        bytes -= name.bytes();
        byExposure.remove(name.exposureId(), List.of());
      }
    }
    onRemoval.accept(name);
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
