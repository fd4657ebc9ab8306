package skytile.save.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.save.rejoin.Descent;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.LogStanding;
import skytile.save.rejoin.Verdict;
import skytile.save.rejoin.Verdict.Grounds;
import skytile.save.rejoin.Voter;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * The log's files.
 *
 * <pre>
 * voter                   whose folder this is, its starts, its commit bound and its descent
 * descent                 a spare of that, read if the file above is damaged
 * members                 the {@link Roster}'s
 * snapshot                what stands for the trimmed entries
 * ratis/CLUSTER/current/  Ratis's own: the segments, the term and vote, and the voters
 * aside-N/                the snapshot and segments as they were before a start
 * </pre>
 *
 * <p>No reading decides what is deleted. Each start sets the whole log aside, and builds the one
 * that Ratis gets from what was read. What is set aside is read again at each later start, and goes
 * only once the new log is synced and committed up to the guard's commit bound.
 */
final class LogFolder {
  /** The content of the file {@code voter}. */
  public record Owner(
      String cluster,
      int node,
      long starts,
      @Tag("floor") LogPosition commitBound,
      List<Descent.Break> breaks) {}

  /**
   * What a reading of the whole folder found.
   *
   * @param current the log that Ratis last had
   * @param best the one that reaches furthest, be it the current one or one that was set aside
   * @param identity differs between a folder and its copy
   */
  record Inspection(
      LogStanding standing,
      StoredLog current,
      List<StoredLog> aside,
      StoredLog best,
      String identity) {
    /** What could not be read or read wrong, for an operator; or empty. */
    String problem() {
      return current.problem();
    }

    /**
     * The room that the next start frees before it copies. The last one's copy may be what took the
     * disk under {@link #MIN_FREE_BYTES}, and a voter that stayed out for that would never free it.
     */
    long redundantBytes() {
      return aside.stream()
          .filter(older -> !older.equals(best) && older.isWhole())
          .flatMap(older -> SegmentFile.list(older.segmentFolder()).stream())
          .mapToLong(SegmentFile::unsharedBytes)
          .sum();
    }

    /**
     * Whether the log is too old to start from. Ratis votes only for voters that its own log names,
     * so one that names none of the present others could never help to elect the one to refill it.
     */
    boolean isStranded(Verdict.Enter entry) {
      List<Voter> others =
          entry.voters().stream().filter(it -> it.id() != standing.node()).toList();
      return standing.log().isBelow(entry.commitBound())
          && !others.isEmpty()
          && others.stream().noneMatch(it -> standing.counts(it.id()));
    }
  }

  /** A voter with less room stays out. */
  static final long MIN_FREE_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  static final String OWNER = "voter";
  private static final String SPARE_DESCENT = "descent";
  private static final String TERM_AND_VOTE = "raft-meta";
  private static final String NEXT_TERM_AND_VOTE = TERM_AND_VOTE + ".tmp";
  private static final String VOTERS = "raft-meta.conf";
  private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,15})$");

  private final LogSettings settings;
  private final Path segments;
  private final Disk disk;
  private final SetAsideLogs aside;
  private boolean triedFirstSync;
  private String syncedSegment = "";
  private Path openSegment;
  private volatile boolean asideFailsToRead;
  private volatile Descent spare = Descent.UNBROKEN;

  LogFolder(LogSettings settings) {
    this.settings = settings;
    this.disk = new FolderDisk(settings.folder());
    this.aside = new SetAsideLogs(settings.folder(), settings.voters());
    this.segments = ratisRoot().resolve(settings.cluster().toString(), "current");
    this.openSegment = segments;
    var _ = ifReadable(this::owner); // each inspection checks it again
  }

  Path ratisRoot() {
    return settings.folder().resolve("ratis");
  }

  long freeBytes() {
    return disk.freeBytes();
  }

  void found() {
    List<String> names = disk.list();
    if (!names.contains(OWNER) && !names.contains(StoredLog.SNAPSHOT)) {
      write(LogSnapshot.founding(settings.voters()));
      record(0, LogPosition.NONE, Descent.UNBROKEN);
    }
  }

  /** Reads everything, twice if it reads wrong, and changes no file. */
  Inspection inspect() throws IOException {
    StoredLog first = readCurrent();
    StoredLog second = first.isWhole() ? first : readCurrent();
    StoredLog current = best(second, List.of(first));
    List<StoredLog> others = readAside();
    StoredLog best = best(current, others);
    if (!triedFirstSync) { // Ratis syncs as it closes, and a failed sync is never tried again
      triedFirstSync = true;
      current.sync();
    }
    Optional<Owner> stored = ifReadable(this::owner);
    spare = ifReadable(this::spareDescent).orElse(Descent.UNBROKEN);
    Owner owner = stored.orElse(newOwner(0, LogPosition.NONE, spare));
    // Only a torn write may be passed over: it reads the same twice, and lies past a known commit
    // bound.
    boolean mayBeTorn =
        stored.isPresent()
            && !best.end().isBelow(owner.commitBound())
            && !current.stoppedEarly()
            && first.end().equals(second.end());
    boolean whole =
        current.isWhole() && (stored.isPresent() || others.stream().allMatch(StoredLog::isWhole));
    boolean missesAside = asideFailsToRead && best.end().isBelow(owner.commitBound());
    LogStanding standing =
        new LogStanding(
            owner.node(),
            Math.max(best.end().term(), term()),
            best.end(),
            owner.commitBound(),
            best.voters(),
            owner.starts(),
            (!whole && !mayBeTorn) || missesAside,
            (!mayBeTorn && current.readFailed())
                || missesAside
                || (stored.isEmpty() && asideFailsToRead),
            Optional.empty(),
            owner.breaks());
    return new Inspection(standing, current, others, best, identity(settings.folder()));
  }

  /** For a file without which the voter only claims less, so that a bad sector in it mends. */
  private static <T> Optional<T> ifReadable(Supplier<Optional<T>> read) {
    try {
      return read.get();
    } catch (UncheckedIOException e) {
      LOG.warn("a file of the log cannot be read: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** The log that the voter would start from, as it reads now. */
  StoredLog readBest() {
    return best(readCurrent(), aside.read());
  }

  private List<StoredLog> readAside() {
    List<StoredLog> logs = aside.read();
    asideFailsToRead = logs.stream().anyMatch(StoredLog::readFailed);
    return logs;
  }

  /** Whether a log that is set aside may hold more than its last reading gave. */
  boolean asideFailsToRead() {
    return asideFailsToRead;
  }

  private StoredLog readCurrent() {
    return new StoredLog(settings.folder(), segments, settings.voters());
  }

  /** Each is a log that this voter once held, so Raft's order of logs picks among them. */
  private static StoredLog best(StoredLog preferred, List<StoredLog> others) {
    return Stream.concat(Stream.of(preferred), others.stream())
        .reduce(BinaryOperator.maxBy(comparing(StoredLog::end)))
        .orElseThrow();
  }

  /**
   * Builds a log that Ratis can start from, and writes anew every file that a failed sync may have
   * touched. Ratis's files of the term and of the voters have no checksum, so they are never kept.
   *
   * @param stranded whether to start from an empty log, and leave the one that was found set aside
   */
  LogSnapshot prepare(Inspection found, Verdict.Enter entry, boolean stranded) throws IOException {
    Disk ratis = new FolderDisk(segments);
    ratis.delete(NEXT_TERM_AND_VOTE); // so a write from the last session can no longer land
    StoredLog best = found.best();
    LogSnapshot base =
        best.base().filter(_ -> !stranded).orElseGet(() -> LogSnapshot.founding(entry.voters()));
    Path former = aside.add(segments);
    asideFailsToRead |= found.current().readFailed();
    boolean othersHoldAll = entry.grounds() == Grounds.OTHERS_WENT_ON;
    for (StoredLog older : found.aside()) {
      if (!older.equals(best) && (othersHoldAll || older.isWhole())) {
        aside.delete(older.segmentFolder());
      }
    }
    SegmentFile.deleteAll(segments);
    write(base);
    if (!stranded) {
      best.copySegments(best.equals(found.current()) ? former : best.segmentFolder(), segments);
    }
    if (entry.grounds() == Grounds.OPERATOR
        && entry
            .voters()
            .equals(best.voters().stream().filter(it -> it.id() == settings.self().id()).toList())
        && best.voters().size() == 2) {
      // No leader can drop the other of two voters, so the operator's order is that entry.
      LogPosition next = new LogPosition(entry.term(), best.end().index() + 1);
      ratis.write(
          SegmentFile.closedName(next.index(), next.index()),
          SegmentFile.holding(Protos.confEntry(next, entry.voters())));
    }
    ratis.write(VOTERS, base.conf());
    String termAndVote = "term=" + entry.term() + "\nvotedFor=" + settings.self().id() + "\n";
    ratis.write(TERM_AND_VOTE, termAndVote.getBytes(UTF_8));
    if (entry.grounds() == Grounds.OPERATOR) {
      for (StoredLog older : found.aside()) {
        if (!older.isWhole()) {
          aside.keepForOperator(older.segmentFolder(), entry.starts());
        }
      }
      if (!found.current().isWhole()) {
        aside.keepForOperator(former, entry.starts());
      }
    }
    return base;
  }

  /** Whether a log that was set aside now reads further than this. */
  boolean holdsAsideBeyond(LogPosition position) {
    return readAside().stream().anyMatch(log -> position.isBelow(log.end()));
  }

  /**
   * The running log must be synced and committed up to the commit bound that it was let in with.
   */
  void deleteAside() throws IOException {
    aside.deleteAll();
  }

  /** Whether this process has the term's next file open. One that is left over does not count. */
  boolean isWritingTerm() {
    Path next = segments.resolve(NEXT_TERM_AND_VOTE);
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      return open.anyMatch(descriptor -> isSameFile(descriptor, next));
    } catch (IOException | UncheckedIOException _) {
      return false; // at worst the log restarts without need
    }
  }

  private static boolean isSameFile(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException _) {
      return false;
    }
  }

  void record(long starts, LogPosition commitBound, Descent descent) {
    disk.write(OWNER, Envelope.encode(newOwner(starts, commitBound, descent)));
    if (!descent.equals(spare)) {
      disk.write(SPARE_DESCENT, Envelope.encode(descent));
      spare = descent;
    }
  }

  private Optional<Descent> spareDescent() {
    return disk.read(SPARE_DESCENT)
        .flatMap(bytes -> Envelope.decode(Descent.class, bytes, "the log's folder"));
  }

  private Owner newOwner(long starts, LogPosition commitBound, Descent descent) {
    return new Owner(
        settings.cluster().toString(), settings.self().id(), starts, commitBound, descent.breaks());
  }

  /** Empty if the file is missing or damaged. Throws if the folder is another voter's. */
  private Optional<Owner> owner() {
    Optional<Owner> stored =
        disk.read(OWNER).flatMap(bytes -> Envelope.decode(Owner.class, bytes, "the log's folder"));
    Owner self = newOwner(0, LogPosition.NONE, Descent.UNBROKEN);
    Owner owner = stored.orElse(self);
    if (!owner.cluster().equals(self.cluster()) || owner.node() != self.node()) {
      throw new BadInput(
          "%s holds the log of node %s of cluster %s, but this is node %s of cluster %s"
              .formatted(
                  settings.folder(), owner.node(), owner.cluster(), self.node(), self.cluster()));
    }
    return stored;
  }

  /** The stored term, or 0 if it cannot be read. */
  long term() {
    return ifReadable(this::storedTerm).orElse(0L);
  }

  private Optional<Long> storedTerm() {
    return new FolderDisk(segments)
        .read(TERM_AND_VOTE)
        .map(text -> TERM.matcher(new String(text, UTF_8)))
        .filter(Matcher::find)
        .map(stated -> Long.parseLong(stated.group(1)));
  }

  /** Empty if it is missing or damaged. */
  Optional<LogSnapshot> snapshot() {
    return disk.read(StoredLog.SNAPSHOT).flatMap(StoredLog::decodeSnapshot);
  }

  void write(LogSnapshot snapshot) {
    disk.write(StoredLog.SNAPSHOT, Envelope.encode(snapshot));
  }

  /** Puts a leader's snapshot in the place of a log that does not reach it. */
  void install(LogSnapshot snapshot) throws IOException {
    write(snapshot);
    SegmentFile.deleteAll(segments);
    syncNames();
  }

  /** Leaves the folder without a log or a term. All that it held is kept for the operator. */
  void giveUp(long starts) throws IOException {
    var _ = aside.add(segments);
    aside.keepAllForOperator(starts);
    new FolderDisk(segments).delete(TERM_AND_VOTE);
    deleteLog();
    disk.syncFolder();
  }

  /**
   * Only for a log that is kept elsewhere, or a node whose removal from the voters is committed.
   */
  void deleteLog() throws IOException {
    aside.deleteAll();
    SegmentFile.deleteAll(segments);
    syncNames();
    disk.delete(StoredLog.SNAPSHOT);
  }

  /** Whether the snapshot, and every entry up to the index, read right just now. */
  boolean isSoundThrough(long index) {
    StoredLog log = readCurrent();
    return log.hasSnapshot() && (log.outdated() || log.end().index() >= index);
  }

  /** Ratis syncs what it writes in a file, but never the folder that names the file. */
  void syncNames() {
    new FolderDisk(segments).syncFolder();
  }

  /** Syncs the folder if the open segment is a new file. Only the log's writer calls it. */
  void syncNewSegment() throws IOException {
    if (!identity(openSegment).equals(syncedSegment)) {
      openSegment =
          SegmentFile.list(segments).stream()
              .filter(SegmentFile::isOpen)
              .findAny()
              .orElseThrow(() -> new IOException("no open segment"))
              .path();
      syncNames();
      syncedSegment = identity(openSegment);
    }
  }

  /** An inode's number may be used again, but not with the same time of birth. */
  private static String identity(Path path) throws IOException {
    try {
      BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
      return file.fileKey() + " " + file.creationTime();
    } catch (NoSuchFileException _) {
      return "missing";
    }
  }
}
