package skytile.heads;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.AlertSchema;
import skytile.alert.Nights;
import skytile.cluster.SharedCache;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.wire.Wire;
import skytile.world.BoundedCache;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.SerialExecutor;

/**
 * The heads that this node has worked out, by exposure. They are found by the digest of their
 * history, so none can serve after a rewind or in another timeline.
 *
 * <p>A page can be had as soon as it is made. It stays in memory for a while, and is written behind
 * its readers' backs: a disk that is slow or full loses the file, and holds up one thread at most.
 * A file that cannot be read is dropped, and its exposure then lacks those shards. Any thread may
 * use it.
 */
public final class HeadLog {
  private static final Logger LOG = LoggerFactory.getLogger(HeadLog.class);

  public static final int DEFAULT_NIGHTS = 30;
  private static final Duration PRUNE_PERIOD = Duration.ofSeconds(1);

  /** So many sets are known without their files, which they may not have. */
  private static final int RECENT_SETS = 1024;

  /** The log has a file for so many bytes of its memory, since the heap holds their names. */
  private static final int MEMORY_BYTES_A_FILE = 1024;

  /**
   * Where the files go, and for how long.
   *
   * @param folder opens it, and makes it if it is not there
   * @param nights up to that of the last exposure. With 0, nothing is written
   */
  public record Settings(Supplier<Disk> folder, int nights) {}

  private record PageKey(HeadSet set, int index) {}

  private final HeadFolder folder;
  private final Executor writer;
  private final Scheduler loop;
  private final long memoryBytes;
  private final SharedCache<PageKey, HeadPage> pages;
  private final BoundedCache<HeadFileName, HeadFile> opened;
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final AtomicLong drafts = new AtomicLong();
  private final AtomicBoolean willPrune = new AtomicBoolean();

  /** The earliest begun comes first. */
  private final SequencedMap<HeadSet, Draft> recent = new LinkedHashMap<>();

  private final Map<Long, List<HeadSet>> recentByExposure = new HashMap<>();

  /**
   * Prepares one, which leaves the disk alone until it is started.
   *
   * @param spareBytes gives what is free of the disk, beyond its reserve
   * @param pool has a thread for the writing
   */
  public HeadLog(
      Settings settings, LongSupplier spareBytes, long memoryBytes, Scheduler loop, Executor pool) {
    this.memoryBytes = memoryBytes;
    int mostFiles = Math.toIntExact(Math.max(RECENT_SETS, memoryBytes / MEMORY_BYTES_A_FILE));
    folder = new HeadFolder(settings, spareBytes, loop, mostFiles, this::forget);
    writer = new SerialExecutor(pool, why -> LOG.warn("keeping the head log failed", why));
    pages = new SharedCache<>(() -> memoryBytes, HeadPage::heapBytes);
    opened = new BoundedCache<>(memoryBytes / 64);
    this.loop = loop;
  }

  /** Takes in what an earlier process has left, and from then on prunes. Called once. */
  public void start() {
    writer.execute(folder::load);
    loop.every(PRUNE_PERIOD, this::pruneSoon);
  }

  /** The survey's last exposure, from whose night it counts back. */
  public void noteLast(ExposureRecord exposure) {
    folder.noteLastNight(Nights.of(exposure.mjd()));
  }

  /** Whether an exposure's heads would stay on disk. It blocks. */
  public boolean wouldKeep(ExposureRecord exposure) {
    return folder.isKept(Nights.of(exposure.mjd())) && folder.bytes() < folder.allowedBytes();
  }

  public long diskBytes() {
    return folder.bytes();
  }

  /** False if it has nothing under this id, in any history. */
  public boolean mayHave(long exposureId) {
    return folder.has(exposureId) || !recentOf(exposureId).isEmpty();
  }

  /** What it has of an exposure, or is being given. It blocks. */
  public List<HeadSet> find(DecidedExposure exposure) {
    return Stream.concat(
            recentOf(exposure.id()).stream().filter(it -> it.digest().equals(exposure.digest())),
            files(exposure).map(it -> it.directory().set()))
        .distinct()
        .toList();
  }

  /**
   * A page, once it is made. It is empty if it has been lost. This blocks if it reads a file.
   *
   * @param mostBytes a longer page is not worth reading from the disk to this caller
   */
  public CompletableFuture<Optional<HeadPage>> page(
      DecidedExposure exposure, AlertSchema schema, HeadSet set, int index, long mostBytes) {
    Supplier<CompletableFuture<HeadPage>> read =
        () ->
            files(exposure)
                .filter(it -> it.directory().set().equals(set) && it.pageBytes(index) <= mostBytes)
                .findFirst()
                .flatMap(file -> attempt(file.name(), () -> file.read(folder.disk(), index)))
                .map(bytes -> CompletableFuture.completedFuture(new HeadPage(schema, bytes)))
                .orElseGet(() -> Futures.unavailable("the head log lacks the page"));
    return pages.get(new PageKey(set, index), read).handle((page, _) -> Optional.ofNullable(page));
  }

  /** Takes a set whose pages are yet to be made. Each must then be given, or be said to be lost. */
  public Draft begin(DecidedExposure exposure, HeadSet set) {
    Draft draft = new Draft(exposure, set);
    synchronized (this) {
      forget(set);
      recent.put(set, draft);
      recentByExposure.computeIfAbsent(set.exposureId(), _ -> new ArrayList<>(1)).add(set);
      if (recent.size() > RECENT_SETS) {
        forget(recent.firstEntry().getKey());
      }
    }
    return draft;
  }

  /** A set that is being made. Its pages may come in any order, and from any thread. */
  public final class Draft {
    private final DecidedExposure exposure;
    private final HeadSet set;

    /** Those that have not come. Their readers wait on them, and the cache takes them. */
    private final Map<Integer, CompletableFuture<HeadPage>> awaited = new HashMap<>();

    private volatile boolean isLost;
    private volatile @Nullable HeadFileName name;

    // Only the writer uses these.
    private final Map<Integer, byte[]> early = new HashMap<>();
    private HeadFile.@Nullable Draft file;
    private int written;

    private Draft(DecidedExposure exposure, HeadSet set) {
      this.exposure = exposure;
      this.set = set;
      for (int index = 0; index < set.pages(); index++) {
        CompletableFuture<HeadPage> page = new CompletableFuture<>();
        awaited.put(index, page);
        var _ = pages.get(new PageKey(set, index), () -> page);
      }
      if (set.pages() == 0) {
        writer.execute(this::write);
      }
    }

    /**
     * Gives a page.
     *
     * @param isWhole if it lacks some rows it serves for the others, and the set gets no file
     */
    public void put(int index, HeadPage page, boolean isWhole) {
      byte[] bytes = page.bytes();
      long waitingBytes = unwrittenBytes.addAndGet(bytes.length);
      if (isLost || !isWhole || waitingBytes > Math.max(memoryBytes / 2, bytes.length)) {
        unwrittenBytes.addAndGet(-bytes.length);
        giveUpFile();
      } else {
        writer.execute(
            () -> {
              early.put(index, bytes);
              write();
            });
      }
      take(index).complete(page);
    }

    public void lose(int index, Throwable why) {
      giveUpFile();
      take(index).completeExceptionally(why);
    }

    private synchronized CompletableFuture<HeadPage> take(int index) {
      return Optional.ofNullable(awaited.remove(index)).orElseThrow();
    }

    private void giveUpFile() {
      if (!isLost) {
        isLost = true;
        writer.execute(this::write);
      }
    }

    /** Writes the pages that come next, and ends the file after the last. */
    private void write() {
      try {
        if (!isLost) {
          writeNext();
        }
      } catch (UncheckedIOException e) {
        isLost = true;
        folder.noteFailure(e);
      }
      if (isLost) {
        discard();
      }
    }

    private void writeNext() {
      long moreBytes = early.values().stream().mapToLong(it -> it.length).sum();
      if ((file == null ? 0 : file.bytes()) + moreBytes >= folder.allowedBytes()) {
        isLost = true;
        return;
      }
      if (file == null) {
        file = new HeadFile.Draft(folder.disk(), drafts.incrementAndGet());
      }
      for (byte[] page; (page = early.remove(written)) != null; written++) {
        unwrittenBytes.addAndGet(-page.length);
        file.add(page);
      }
      if (written == set.pages()) {
        HeadFile done = file.finish(exposure, set);
        file = null;
        name = done.name();
        keepOpen(done);
        folder.add(done.name());
        folder.prune();
      }
    }

    private void discard() {
      early.values().forEach(it -> unwrittenBytes.addAndGet(-it.length));
      early.clear();
      HeadFile.Draft begun = file;
      file = null;
      try {
        if (begun != null) {
          begun.discard();
        }
      } catch (UncheckedIOException e) {
        folder.noteFailure(e);
      }
    }
  }

  private Stream<HeadFile> files(DecidedExposure exposure) {
    return folder.of(exposure).stream()
        .flatMap(
            name ->
                Optional.ofNullable(opened.get(name))
                    .or(() -> attempt(name, () -> keepOpen(HeadFile.open(folder.disk(), name))))
                    .stream());
  }

  private HeadFile keepOpen(HeadFile file) {
    HeadSet set = file.directory().set();
    opened.put(file.name(), file, 512 + 4L * set.shards().length + 32L * set.pages());
    return file;
  }

  /** A file that fails is dropped, whatever the cause, since it can be made again. */
  private <T> Optional<T> attempt(HeadFileName name, Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (UncheckedIOException | Wire.Malformed e) {
      folder.noteFailure(e);
      folder.remove(name);
      return Optional.empty();
    }
  }

  private synchronized List<HeadSet> recentOf(long exposureId) {
    return List.copyOf(recentByExposure.getOrDefault(exposureId, List.of()));
  }

  private synchronized void forget(HeadFileName name) {
    opened.remove(name);
    for (HeadSet set : recentOf(name.exposureId())) {
      if (Optional.ofNullable(recent.get(set)).filter(it -> name.equals(it.name)).isPresent()) {
        forget(set);
      }
    }
  }

  private void forget(HeadSet set) {
    recent.remove(set);
    recentByExposure.computeIfPresent(
        set.exposureId(), (_, sets) -> sets.remove(set) && sets.isEmpty() ? null : sets);
  }

  private void pruneSoon() {
    if (folder.bytes() > 0 && !willPrune.getAndSet(true)) {
      writer.execute(
          () -> {
            willPrune.set(false);
            folder.prune();
          });
    }
  }
}
