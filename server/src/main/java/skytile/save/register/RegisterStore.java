package skytile.save.register;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * One copy of the register: full pages that never change, and then the <em>tail</em>, which is in
 * memory and in one file that each sync replaces. docs/internals/register.md has the files and the
 * argument.
 *
 * <p>Any thread may call. Reads block unless the tail answers them, and fail as {@code
 * Unavailable}. Locks are taken in the order {@code writing}, {@code this}, and the second is never
 * held over a disk call.
 */
public final class RegisterStore {
  /** Its folder, within that of a node's shards or of a backup. */
  public static final String FOLDER = "register";

  public static final int PAGE_ROWS = 1024;

  static final String TAIL = "tail";

  private static final Logger LOG = LoggerFactory.getLogger(RegisterStore.class);

  private final Disk disk;
  private final RegisterPages pages;
  private final SkyFiles skyFiles;
  private final Object writing = new Object();
  private volatile RegisterState state = RegisterState.EMPTY;

  /** Made once, since every alert opens a cursor. */
  @SuppressWarnings("UnnecessaryLambda")
  private final Supplier<RegisterState> latest = () -> state;

  /** What the last sync wrote. An earlier process's may not have ended, so it does not count. */
  private volatile Optional<RegisterState> synced = Optional.empty();

  private volatile long syncedThrough;
  private volatile boolean isTailUnread;
  private boolean hasBadTail;
  private long scrubCredit;
  private int scrubTurn;

  /** It is empty until it is loaded. */
  public RegisterStore(Disk disk, int pageRows) {
    this.disk = disk;
    this.pages = new RegisterPages(disk, pageRows);
    this.skyFiles = new SkyFiles(disk, pages);
  }

  /** The register in a folder, which is loaded. */
  public static RegisterStore open(Disk disk) {
    RegisterStore store = new RegisterStore(disk, PAGE_ROWS);
    store.load();
    return store;
  }

  /**
   * Reads the folder's listing and the tail. Without a whole tail the register ends with its last
   * page, and a failed read is then thrown too. It may be called again while the tail is unread.
   */
  public void load() {
    synchronized (writing) {
      List<String> names = disk.list();
      RegisterState found =
          new RegisterState(RegisterPages.chain(names, Optional.empty()), List.of());
      hasBadTail = names.contains(TAIL);
      try (PageFile tail = PageFile.open(disk, TAIL)) {
        RegisterState whole =
            new RegisterState(RegisterPages.chain(names, Optional.of(tail.before())), tail.rows());
        // A sync that was cut short leaves pages that are ahead of the tail.
        found = whole.end().exposureId() >= found.end().exposureId() ? whole : found;
        hasBadTail = false;
      } catch (Wire.Malformed e) {
        LOG.debug("the register has no whole tail: {}", e.getMessage());
      } finally {
        state = found;
        isTailUnread = hasBadTail;
      }
    }
  }

  /**
   * Whether a tail is on disk that could not be read. It stays in place, and nothing is written,
   * until an {@link #append} shows that its rows can be had elsewhere.
   */
  public boolean isTailUnread() {
    return isTailUnread;
  }

  /** Whether a load has at least found the pages. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isListed() {
    return state != RegisterState.EMPTY;
  }

  public Lineage end() {
    return state.end();
  }

  /** The last exposure up to which all are published, and so have their waits. */
  public long publishedThrough() {
    return state.publishedThrough();
  }

  /** The last exposure up to which this process has synced all, as published. */
  public long syncedThrough() {
    return syncedThrough;
  }

  @SuppressWarnings("ReferenceEquality") // Each change makes a new state.
  public boolean isSynced() {
    return synced.orElse(RegisterState.EMPTY) == state || end().equals(Lineage.NONE);
  }

  /** Whether a page's worth of rows is only in memory. */
  public boolean isSyncDue() {
    return !pages.firstPage(state.tail()).isEmpty();
  }

  /** At least how many exposures are past this one: exactly, if it is in the tail. */
  public int countAfter(long id) {
    RegisterState now = state;
    return now.pagesAfter(id).stream().skip(1).mapToInt(PageRange::rows).sum()
        + now.tailAfter(id).size();
  }

  /** The answer, if it needs no disk. */
  public Optional<List<DecidedExposure>> fromTail(RowQuery query) {
    RegisterState now = state;
    List<DecidedExposure> found = query.select(now.tailHeads());
    return query.needsRowsThrough(now.sealed().exposureId(), found)
        ? Optional.empty()
        : Optional.of(found);
  }

  public List<DecidedExposure> exposures(RowQuery query) {
    RegisterState now = state;
    List<DecidedExposure> newest = query.select(now.tailHeads());
    List<PageRange> candidates = now.pagesAfter(query.after());
    List<DecidedExposure> found = query.isFromEnd() ? newest : List.of();
    for (PageRange page : query.isFromEnd() ? candidates.reversed() : candidates) {
      if (found.size() == query.limit()) {
        break;
      }
      if (page.mayMatch(query)) {
        List<DecidedExposure> heads = query.select(pages.heads(page));
        found = query.isFromEnd() ? query.select(heads, found) : query.select(found, heads);
      }
    }
    return query.isFromEnd() ? found : query.select(found, newest);
  }

  /** Whether it begins with just that history. */
  public boolean continues(Lineage lineage) {
    long id = lineage.exposureId();
    return id == 0
        || exposures(RowQuery.between(id - 1, id, 1)).stream()
            .map(Lineage::of)
            .anyMatch(lineage::equals);
  }

  /** None, if it has no such exposure. */
  public Coverage coverage(long id) {
    try (CoverageCursor cursor = coverages()) {
      return cursor.find(id);
    }
  }

  CoverageCursor coverages() {
    return new CoverageCursor(latest, pages);
  }

  /** The last end of a page that is not past this id. It needs no disk. */
  public Lineage lastPageEndUpTo(long id) {
    RegisterState now = state;
    return now.pagesAfter(id).stream().map(PageRange::before).findFirst().orElse(now.sealed());
  }

  /** The first rows in a range: those of one page, or of the tail. */
  public List<RegisterRow> rows(long after, long through) {
    RegisterState now = state;
    List<RegisterRow> rows =
        after < through && after < now.sealed().exposureId()
            ? pages.read(now.pagesAfter(after).getFirst(), PageFile::rows)
            : now.tail();
    return rows.stream().filter(row -> row.id() > after && row.id() <= through).toList();
  }

  /** Adds the next rows, in memory. There are none if the survey has no more. */
  public synchronized void append(List<RegisterRow> rows) {
    state = extended(state, rows);
    isTailUnread = false;
  }

  private static RegisterState extended(RegisterState before, List<RegisterRow> rows) {
    Invariants.check(follow(before.end(), rows), "the register's digests form one chain");
    return new RegisterState(
        before.pages(), Stream.concat(before.tail().stream(), rows.stream()).toList());
  }

  /** The first exposure follows a digest that is not kept here, and passes. */
  static boolean follow(Lineage before, List<RegisterRow> rows) {
    Lineage at = before;
    for (RegisterRow row : rows) {
      DecidedExposure next = row.head();
      if (at.digest().filter(it -> !it.then(next.exposure()).equals(next.digest())).isPresent()) {
        return false;
      }
      at = Lineage.of(next);
    }
    return true;
  }

  /** Marks rows as published, in memory: those with these waits, and all up to an id. */
  public synchronized void publish(Map<Long, Double> waitSeconds, long through) {
    List<RegisterRow> tail = new ArrayList<>(state.tail());
    tail.replaceAll(
        row -> {
          Double wait = waitSeconds.get(row.id());
          return row.isPublished() || (wait == null && row.id() > through)
              ? row
              : row.published(
                  wait == null ? row.head().exposure().waitSeconds() : OptionalDouble.of(wait));
        });
    if (!tail.equals(state.tail())) {
      state = new RegisterState(state.pages(), tail);
    }
  }

  /** Writes the pages that are full, and then the tail. A failure is an UncheckedIOException. */
  public void sync() {
    synchronized (writing) {
      if (!isSynced() && !isTailUnread()) {
        appendSynced(List.of());
      }
    }
  }

  /**
   * Syncs with the next rows, which no reader sees until they are on disk. After a failure it may
   * be called again with the same rows.
   */
  @SuppressWarnings("ReferenceEquality")
  public void appendSynced(List<RegisterRow> rows) {
    synchronized (writing) {
      RegisterState taken = state;
      RegisterState written = extended(taken, rows);
      pages.secure(taken.pages());
      while (!pages.firstPage(written.tail()).isEmpty()) {
        written = written.sealing(pages.write(written.sealed(), pages.firstPage(written.tail())));
        skyFiles.follow(written.pages());
      }
      writeTail(written);
      synchronized (this) {
        state =
            state == taken
                ? written
                : new RegisterState(
                    written.pages(),
                    extended(state, rows).tailAfter(written.sealed().exposureId()));
        isTailUnread = false;
        synced = Optional.of(written);
        syncedThrough = written.publishedThrough();
      }
    }
  }

  private void writeTail(RegisterState next) {
    if (hasBadTail && !isTailSuperseded()) {
      pages.setAside(TAIL);
    }
    hasBadTail = false;
    disk.write(TAIL, PageFile.encode(next.sealed(), next.tail()));
  }

  /** Whether the tail on disk can be read after all, and has no row that this register lacks. */
  private boolean isTailSuperseded() {
    try (PageFile tail = PageFile.open(disk, TAIL)) {
      return continues(
          tail.rows().isEmpty() ? tail.before() : Lineage.of(tail.rows().getLast().head()));
    } catch (Wire.Malformed | UncheckedIOException | Unavailable _) {
      return false;
    }
  }

  /**
   * Sets aside the rows past an exposure, newest first, so that a crash leaves a longer beginning
   * of the same history. After a failure it must be loaded again.
   */
  public void cutAfter(long id) {
    synchronized (writing) {
      RegisterState old = state;
      List<PageRange> later = old.pagesAfter(id);
      List<PageRange> kept = old.pages().subList(0, old.pages().size() - later.size());
      RegisterState next =
          new RegisterState(kept, rows(new RegisterState(kept, List.of()).end().exposureId(), id));
      if (later.isEmpty()) {
        disk.write(
            RegisterPages.asideName(TAIL, disk.list()), PageFile.encode(old.sealed(), old.tail()));
      } else {
        pages.setAside(TAIL);
        later.subList(1, later.size()).reversed().forEach(page -> pages.setAside(page.name()));
      }
      writeTail(next);
      later.stream().limit(1).forEach(page -> pages.setAside(page.name()));
      state = next;
      isTailUnread = false;
    }
  }

  /** The name under which a file of this folder is set aside, among those that it has. */
  public static String asideName(String name, List<String> names) {
    return RegisterPages.asideName(name, names);
  }

  /** Makes it end with this exposure, with all rows published, as a new cluster's base must. */
  public void closeAt(long id) {
    if (end().exposureId() > id) {
      cutAfter(id);
    }
    publish(Map.of(), id);
    appendSynced(List.of());
  }

  /** Checks every byte of every page, side by side, and says what is wrong with each that fails. */
  public List<String> damage() {
    return state.pages().parallelStream().flatMap(page -> pages.damage(page).stream()).toList();
  }

  /** Checks about this many bytes, going on from the last call, round and round. */
  public void scrub(long bytes) {
    synchronized (writing) {
      scrubCredit = Math.min(0, scrubCredit) + bytes;
      if (scrubCredit > 0) {
        List<PageRange> all = state.pages();
        scrubTurn = scrubTurn >= all.size() ? 0 : scrubTurn + 1;
        scrubCredit -=
            scrubTurn == all.size()
                ? scrubTail()
                : pages.read(all.get(scrubTurn), PageFile::verify);
      }
    }
  }

  /** Memory has all of the tail, so any doubt is settled by writing it again. */
  private long scrubTail() {
    if (synced.isEmpty()) {
      return 0;
    }
    try (PageFile tail = PageFile.open(disk, TAIL)) {
      return tail.verify();
    } catch (Wire.Malformed | UncheckedIOException e) {
      LOG.warn("the register's tail is written anew: {}", e.getMessage());
      synchronized (this) {
        state = new RegisterState(state.pages(), state.tail());
      }
      sync();
      return 0;
    }
  }

  RegisterPages pages() {
    return pages;
  }

  SkyFiles skyFiles() {
    return skyFiles;
  }

  List<PageRange> ranges() {
    return state.pages();
  }

  /** Writes a damaged page anew, or the first page of a gap, and gives what is left of that. */
  Optional<PageRange> mend(PageRange page, List<RegisterRow> rows) {
    synchronized (writing) {
      PageRange whole = pages.write(page.before(), rows);
      Optional<PageRange> rest =
          Optional.of(PageRange.gap(whole.last(), page.last()))
              .filter(_ -> !whole.last().equals(page.last()));
      synchronized (this) {
        state = state.replacing(page, Stream.concat(Stream.of(whole), rest.stream()).toList());
      }
      return rest;
    }
  }
}
