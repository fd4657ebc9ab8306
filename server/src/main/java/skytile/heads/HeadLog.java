package skytile.heads;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.Nights;
import skytile.cluster.SharedCache;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.heads.HeadFile.FiledPage;
import skytile.save.ledger.Lineage;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.SerialExecutor;

/**
 * The heads that this node has worked out, by exposure. A set is found only while the survey begins
 * with the history that it was made from, so none can serve after a rewind or in another timeline.
 *
 * <p>A page can be had as soon as it is made. It stays in memory for a while, and is written behind
 * its readers' backs: a disk that is slow or full loses the file, and holds up one thread at most.
 * A file that cannot be read is dropped, and its exposures then lack those shards. Any thread may
 * use it.
 */
public final class HeadLog {
  private static final Logger LOG = LoggerFactory.getLogger(HeadLog.class);

  public static final int DEFAULT_NIGHTS = 30;
  private static final Duration UPKEEP_PERIOD = Duration.ofSeconds(1);

  private static final Duration REVIEW_PERIOD = Duration.ofSeconds(30);

  /** So many sets are known even while the disk takes no files, and so are not made twice. */
  private static final int RECENT_SETS = 1024;

  /** To walk one row costs about as much as to read so much of a file. */
  private static final long BYTES_FOR_A_ROW = 64 << 10;

  /**
   * Where the files go, and for how long.
   *
   * @param folder opens it, and makes it if it is not there
   * @param nights up to that of the last exposure. With 0, nothing is written
   */
  public record Settings(Supplier<Disk> folder, int nights) {}

  private record PageKey(HistoryDigest digest, List<Long> shards, HeadSet.PageBounds bounds) {}

  private record Filed(HeadFileName name, List<FiledPage> pages) {}

  private final HeadFolder folder;
  private final HeadFiler filer;
  private final Predicate<Lineage> isThisHistory;
  private final Executor writer;
  private final Scheduler loop;
  private final long memoryBytes;
  private final SharedCache<PageKey, HeadPage> pages;
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final AtomicBoolean isUpkeepQueued = new AtomicBoolean();

  /** The earliest begun comes first. */
  private final Deque<Draft> recent = new ArrayDeque<>();

  private long firstToRemake = Long.MAX_VALUE;

  /** The writer owns it. */
  private long reviewedNanos;

  /**
   * Prepares one, which leaves the disk alone until it is started.
   *
   * @param isThisHistory says whether the survey begins with one. It may block
   * @param spareBytes gives what is free of the disk, beyond its reserve
   * @param pool has a thread for the writing
   */
  public HeadLog(
      Settings settings,
      Predicate<Lineage> isThisHistory,
      LongSupplier spareBytes,
      long memoryBytes,
      Scheduler loop,
      Executor pool) {
    this.isThisHistory = isThisHistory;
    this.memoryBytes = memoryBytes;
    this.loop = loop;
    reviewedNanos = loop.nanoTime();
    folder = new HeadFolder(settings, spareBytes, loop, memoryBytes);
    filer = new HeadFiler(folder, loop);
    writer = new SerialExecutor(pool, why -> LOG.warn("keeping the head log failed", why));
    pages = new SharedCache<>(() -> memoryBytes, HeadPage::heapBytes);
  }

  /** Takes in what an earlier process has left, and from then on prunes. Called once. */
  public void start() {
    writer.execute(folder::load);
    loop.every(UPKEEP_PERIOD, this::queueUpkeep);
  }

  /** The survey's last exposure, from whose night it counts back. */
  public void noteLast(ExposureRecord exposure) {
    folder.noteLastNight(Nights.of(exposure.mjd()));
  }

  /** Whether a past exposure's heads would stay on disk. It blocks. */
  public boolean wouldKeep(ExposureRecord exposure) {
    return folder.isKept(Nights.of(exposure.mjd())) && folder.hasRoomToSpare();
  }

  /**
   * The first exposure whose heads have been lost since the last call, and could now be stored
   * again. It is the highest long if there is none. Their sets are no longer found.
   */
  public synchronized long takeFirstLost() {
    recent.removeIf(it -> it.isToBeRemade);
    long first = firstToRemake;
    firstToRemake = Long.MAX_VALUE;
    return first;
  }

  public long diskBytes() {
    return folder.bytes();
  }

  /**
   * The sets that it has or is being given with any exposure of a range, by their first. They may
   * overlap. It blocks.
   */
  public List<Entry> find(long first, long last) {
    Map<HeadSet, Entry> found = new LinkedHashMap<>();
    synchronized (this) {
      recent.stream()
          .map(it -> it.entry)
          .filter(it -> it.set.meets(first, last))
          .forEach(it -> found.put(it.set, it));
    }
    for (HeadFileName name : folder.between(first, last)) {
      folder.open(name).ifPresent(file -> addSets(file, first, last, found));
    }
    return found.values().stream()
        .filter(it -> isThisHistory.test(Lineage.of(it.set.last(), it.set.digest())))
        .sorted(Comparator.comparingLong(it -> it.set.first()))
        .toList();
  }

  private void addSets(HeadFile file, long first, long last, Map<HeadSet, Entry> found) {
    for (HeadFile.FiledSet filed : file.directory().sets()) {
      if (filed.set().meets(first, last)) {
        found.computeIfAbsent(
            filed.set(), set -> new Entry(set, new Filed(file.name(), filed.pages())));
      }
    }
  }

  /**
   * Takes a set whose pages are yet to be made.
   *
   * @param last its last exposure
   */
  public Draft begin(HeadSet set, ExposureRecord last) {
    Draft draft = new Draft(set, Nights.of(last.mjd()));
    synchronized (this) {
      recent.add(draft);
      if (recent.size() > RECENT_SETS) {
        recent.removeFirst();
      }
    }
    if (set.pages().isEmpty()) {
      writer.execute(() -> filer.addEmpty(draft.filing));
    }
    return draft;
  }

  /** A set, and the way to its pages. A page that has been lost is empty. */
  public final class Entry {
    private final HeadSet set;

    /** The pages that are yet to be made. */
    private final Map<Integer, CompletableFuture<?>> awaited = new ConcurrentHashMap<>();

    private volatile @Nullable Filed filed;

    private Entry(HeadSet set, @Nullable Filed filed) {
      this.set = set;
      this.filed = filed;
    }

    public HeadSet set() {
      return set;
    }

    /**
     * A whole page, once it is made. This blocks if it reads a file.
     *
     * @param rows how many are wanted. It is also empty if those are not worth its reading
     */
    public CompletableFuture<Optional<HeadPage>> page(int index, int rows) {
      Supplier<CompletableFuture<HeadPage>> read =
          () ->
              Optional.ofNullable(filed)
                  .filter(it -> it.pages.get(index).bytes() <= rows * BYTES_FOR_A_ROW)
                  .flatMap(
                      it ->
                          folder.read(
                              it.name, disk -> HeadFile.read(disk, it.name, it.pages.get(index))))
                  .map(it -> CompletableFuture.completedFuture(HeadPage.of(set.schema(), it)))
                  .orElseGet(() -> Futures.unavailable("the head log lacks the page"));
      return pages.get(key(index), read).handle((page, _) -> Optional.ofNullable(page));
    }

    /**
     * Runs a reader on a page once that is made. Only the columns that it uses are read from the
     * disk, and nothing is kept.
     */
    public <T> CompletableFuture<Optional<T>> scan(
        int index, Executor on, Function<HeadPage, T> reader) {
      return awaited
          .getOrDefault(index, CompletableFuture.completedFuture(null))
          .handleAsync(
              (_, _) -> pages.peek(key(index)).map(reader).or(() -> scanFile(index, reader)), on);
    }

    private <T> Optional<T> scanFile(int index, Function<HeadPage, T> reader) {
      return Optional.ofNullable(filed)
          .flatMap(
              it ->
                  folder.read(
                      it.name,
                      disk ->
                          HeadFile.scan(disk, it.name, set.schema(), it.pages.get(index), reader)));
    }

    private PageKey key(int index) {
      return new PageKey(set.digest(), set.shards(), set.pages().get(index));
    }
  }

  /**
   * A set that is being made. Each of its pages must be given, or be said to be lost, in any order
   * and from any thread.
   */
  public final class Draft {
    private final Entry entry;
    private final HeadFiler.Filing filing;
    private final Map<Integer, CompletableFuture<HeadPage>> coming = new ConcurrentHashMap<>();

    /** It has no file, and the disk would now take one. The log's lock guards it. */
    private boolean isToBeRemade;

    private Draft(HeadSet set, int night) {
      entry = new Entry(set, null);
      filing =
          new HeadFiler.Filing(set, night, (name, places) -> entry.filed = new Filed(name, places));
      for (int index = 0; index < set.pages().size(); index++) {
        CompletableFuture<HeadPage> page = new CompletableFuture<>();
        coming.put(index, page);
        // That ends once the cache has the page.
        entry.awaited.put(index, pages.get(entry.key(index), () -> page));
      }
    }

    public void put(int index, HeadPage page) {
      HeadPage.Packed packed = page.packed();
      long bytes = packed.bytes();
      if (unwrittenBytes.addAndGet(bytes) > Math.max(memoryBytes / 2, bytes)) {
        unwrittenBytes.addAndGet(-bytes);
        writer.execute(() -> filer.giveUp(filing));
      } else {
        writer.execute(
            () -> {
              unwrittenBytes.addAndGet(-bytes);
              filer.add(filing, index, packed);
            });
      }
      take(index).complete(page);
      entry.awaited.remove(index);
    }

    public void lose(int index, Throwable why) {
      writer.execute(() -> filer.giveUp(filing));
      take(index).completeExceptionally(why);
      entry.awaited.remove(index);
    }

    private boolean isInMemory() {
      return IntStream.range(0, entry.set.pages().size())
          .allMatch(it -> pages.peek(entry.key(it)).isPresent());
    }

    /** Only the writer may ask. */
    private boolean isLost() {
      Filed filed = entry.filed;
      return filed == null ? filing.isGivenUp() : !folder.has(filed.name);
    }

    private CompletableFuture<HeadPage> take(int index) {
      return Objects.requireNonNull(coming.remove(index));
    }
  }

  private void queueUpkeep() {
    if (!isUpkeepQueued.getAndSet(true)) {
      writer.execute(
          () -> {
            isUpkeepQueued.set(false);
            filer.finishDue();
            folder.prune();
            if (loop.hasPassed(REVIEW_PERIOD, reviewedNanos)) {
              reviewedNanos = loop.nanoTime();
              forgetLost();
            }
          });
    }
  }

  /**
   * Sets without a file are made again once they are forgotten, so that waits for a sound disk. One
   * that memory still holds costs its readers nothing, and is left for an idle time.
   */
  private void forgetLost() {
    folder.dropMissing();
    boolean canMend = folder.hasLost() && folder.hasRoomToSpare() && filer.canWrite();
    List<Draft> useless;
    synchronized (this) {
      if (canMend) {
        firstToRemake = Math.min(firstToRemake, folder.takeFirstLost());
        recent.forEach(it -> it.isToBeRemade = it.isLost());
      }
      useless = new ArrayList<>(recent.stream().filter(it -> it.isToBeRemade).toList());
    }
    useless.removeIf(Draft::isInMemory);
    synchronized (this) {
      useless.forEach(recent::remove);
    }
  }
}
