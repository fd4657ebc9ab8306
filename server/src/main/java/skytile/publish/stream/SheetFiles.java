package skytile.publish.stream;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.owner.Heads;
import skytile.world.Disk;
import skytile.world.Scheduler;

/**
 * Sheets that left the heap while a stream had yet to reach them. To work their heads out again
 * costs several times as much as to send their alerts, so a stream that lost them would only fall
 * further behind. See journal/catching-up.md.
 *
 * <p>It is only a cache: nothing is synced, and a sheet that cannot be written or read comes from
 * the owners again. Its disk holds up one thread at most. Any thread may use it.
 */
public final class SheetFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SheetFiles.class);
  private static final Duration SWEEP = Duration.ofSeconds(1);

  /** A subscriber that has lost its connection finds its sheets for at least this long. */
  private static final Duration REVIEW = Duration.ofSeconds(30);

  /** About 18 million alerts. */
  private static final long MOST_BYTES = 4L << 30;

  /** Bounds what their outlines take of the heap. */
  private static final int MOST_SPANS = 4096;

  /** More sheets than this do not wait on the heap for a slow disk. */
  private static final int MOST_UNWRITTEN = 16;

  /**
   * Where the files go.
   *
   * @param spareBytes gives what is free of the disk, beyond its reserve
   */
  public record Room(Disk disk, LongSupplier spareBytes) {
    /** They take a quarter of what would be spare without them. */
    private long allowedBytes(long heldBytes) {
      return Math.min(MOST_BYTES, spareBytes.getAsLong() / 4 + heldBytes / 4);
    }
  }

  /** The files of one span. */
  private static final class Bundle {
    final Outline outline;
    final Map<Sheet.Key, SheetFile> files = new LinkedHashMap<>();
    boolean isWanted = true;
    long reviewNanos;

    Bundle(Outline outline, long reviewNanos) {
      this.reviewNanos = reviewNanos;
      this.outline = outline;
    }
  }

  private final Room room;
  private final Scheduler loop;
  private final Executor inTurn;
  private final FileRace race;
  private final Predicate<Span.Key> isWanted;

  /** The first written comes first. */
  private final SequencedMap<Span.Key, Bundle> bundles = new LinkedHashMap<>();

  private long numbers;
  private int unwritten;
  private boolean willSweep;
  private boolean willTidy;
  private boolean isClosed;

  /** Only tasks in turn use it. */
  private long heldBytes;

  SheetFiles(Room room, Scheduler loop, Executor pool, Predicate<Span.Key> isWanted) {
    this.room = room;
    this.loop = loop;
    this.isWanted = isWanted;
    race = new FileRace(loop);
    inTurn = new SerialExecutor(pool, why -> LOG.warn("keeping sheets on disk failed", why));
    SheetFile.deleteAll(room.disk);
  }

  /** Writes a sheet that has heads, if a stream wants it and there is room. */
  void offer(Sheet.Key key, Sheet sheet) {
    if (!isWanted.test(key.span())) {
      return;
    }
    synchronized (this) {
      if (unwritten == MOST_UNWRITTEN || isClosed || race.isLost() || has(key)) {
        return;
      }
      Bundle bundle =
          bundles.computeIfAbsent(key.span(), _ -> new Bundle(sheet.outline(), loop.nanoTime()));
      SheetFile file = new SheetFile(room.disk, ++numbers);
      bundle.files.put(key, file);
      unwritten++;
      Heads heads = sheet.heads();
      inTurn.execute(() -> write(key, file, heads));
      sweepSoon();
    }
  }

  /** Present if any sheet of the span is kept. */
  synchronized Optional<Outline> outline(Span.Key span) {
    return bundle(span).map(it -> it.outline);
  }

  synchronized boolean isInUse() {
    return !race.isLost() && !bundles.isEmpty();
  }

  synchronized boolean has(Sheet.Key key) {
    return bundle(key.span()).filter(it -> it.files.containsKey(key)).isPresent();
  }

  private Optional<Bundle> bundle(Span.Key span) {
    return Optional.ofNullable(race.isLost() ? null : bundles.get(span));
  }

  private synchronized Optional<SheetFile> file(Sheet.Key key) {
    return Optional.ofNullable(bundles.get(key.span())).map(it -> it.files.get(key));
  }

  /**
   * Has the owners answer if the sheet is not kept, if it cannot be read, or if they are quicker.
   */
  <T> CompletableFuture<T> read(
      Sheet.Key key, Function<Heads, T> use, Supplier<CompletableFuture<T>> owners) {
    return has(key)
        ? race.between(CompletableFuture.supplyAsync(() -> read(key).map(use), inTurn), owners)
        : owners.get();
  }

  private Optional<Heads> read(Sheet.Key key) {
    Optional<Heads> found = file(key).flatMap(file -> file.read(key.span().recipe()));
    if (found.isEmpty()) {
      delete(key);
    }
    return found;
  }

  /** Deletes all files, and keeps no more. */
  CompletableFuture<?> close() {
    synchronized (this) {
      isClosed = true;
      bundles.clear();
    }
    return CompletableFuture.runAsync(() -> SheetFile.deleteAll(room.disk), inTurn);
  }

  private void write(Sheet.Key key, SheetFile file, Heads heads) {
    synchronized (this) {
      unwritten--;
    }
    makeRoom(heads.heapBytes());
    if (file(key).equals(Optional.of(file))) {
      boolean isWritten = file.write(heads);
      heldBytes += file.bytes();
      if (!isWritten) {
        delete(key);
      }
    }
  }

  private void makeRoom(long moreBytes) {
    long allowedBytes = room.allowedBytes(heldBytes);
    while (true) {
      Bundle oldest;
      synchronized (this) {
        boolean fits = heldBytes + moreBytes <= allowedBytes && bundles.size() <= MOST_SPANS;
        if (fits || bundles.isEmpty()) {
          return;
        }
        oldest = bundles.firstEntry().getValue();
      }
      delete(oldest);
    }
  }

  private void delete(Bundle bundle) {
    List<Sheet.Key> keys;
    synchronized (this) {
      keys = List.copyOf(bundle.files.keySet());
    }
    keys.forEach(this::delete);
  }

  private void delete(Sheet.Key key) {
    SheetFile file;
    synchronized (this) {
      Bundle bundle = bundles.get(key.span());
      file = bundle == null ? null : bundle.files.remove(key);
      if (bundle != null && bundle.files.isEmpty()) {
        bundles.remove(key.span());
      }
    }
    if (file != null) {
      heldBytes -= file.bytes();
      file.delete();
    }
  }

  private synchronized void sweepSoon() {
    if (!willSweep && !bundles.isEmpty()) {
      willSweep = true;
      loop.schedule(SWEEP, this::sweep);
    }
  }

  private synchronized void sweep() {
    if (!willTidy) {
      willTidy = true;
      inTurn.execute(this::tidy);
    }
    willSweep = false;
    sweepSoon();
  }

  /** Looks at each span once in a while, and deletes it if nobody wanted it twice in a row. */
  private void tidy() {
    List<Bundle> due;
    synchronized (this) {
      willTidy = false;
      due = bundles.values().stream().filter(it -> loop.hasPassed(REVIEW, it.reviewNanos)).toList();
    }
    for (Bundle bundle : due) {
      boolean wasWanted = bundle.isWanted;
      bundle.isWanted = isWanted.test(bundle.outline.span());
      bundle.reviewNanos = loop.nanoTime();
      if (!wasWanted && !bundle.isWanted) {
        delete(bundle);
      }
    }
    makeRoom(0);
  }
}
