package skytile.save.raft;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Voter;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * One reading of a log's files: its snapshot, and the longest run of sound entries that follows it.
 * Reading changes no file.
 */
final class StoredLog {
  static final String SNAPSHOT = "snapshot";

  private static final String SEGMENT_DRAFT = "segment.draft";

  /** A segment that gave entries to the run, up to {@code last}. */
  private record Part(SegmentFile file, long last, boolean whole) {}

  private final Path segmentFolder;
  private final List<Part> parts = new ArrayList<>();
  private LogSnapshot base;
  private boolean hasSnapshot;
  private LogPosition end;
  private @Nullable LogEntryProto conf;
  private String problem = "";
  private boolean outdated;
  private boolean stoppedEarly;
  private boolean readFailed;

  /**
   * Reads every entry.
   *
   * @param firstVoters stand in for those of a snapshot that is missing
   * @throws UncheckedIOException if the folders cannot be listed
   */
  StoredLog(Path snapshotFolder, Path segmentFolder, List<Voter> firstVoters) {
    this.segmentFolder = segmentFolder;
    this.base = LogSnapshot.founding(firstVoters);
    readSnapshot(snapshotFolder);
    this.end = base.position();
    for (SegmentFile file : SegmentFile.list(segmentFolder)) {
      boolean overlaps = file.first() <= end.index() && !end.equals(base.position());
      if (!overlaps && file.namedLast() > base.position().index() && !read(file)) {
        break;
      }
    }
  }

  /** Empty if there is neither a snapshot nor an entry. */
  Optional<LogSnapshot> base() {
    return Optional.of(base).filter(_ -> hasSnapshot || !parts.isEmpty());
  }

  boolean hasSnapshot() {
    return hasSnapshot;
  }

  LogPosition end() {
    return base().isPresent() ? end : LogPosition.NONE;
  }

  /** The newest that the log names. */
  List<Voter> voters() {
    return Protos.voters(conf != null ? conf : base.confEntry());
  }

  /** Whether every file read right. It speaks for this reading alone: the next may differ. */
  boolean isWhole() {
    return problem.isEmpty();
  }

  /** Why the reading stopped early, for an operator; empty if it did not. */
  String problem() {
    return problem;
  }

  /** Whether it stopped within the segments, and no torn write could be the reason. */
  boolean stoppedEarly() {
    return stoppedEarly;
  }

  /** Whether a call failed, which says nothing about the bytes: they may read later. */
  boolean readFailed() {
    return readFailed;
  }

  /** Whether the reading stopped at a file that a running log had just renamed or trimmed. */
  boolean outdated() {
    return outdated;
  }

  Path segmentFolder() {
    return segmentFolder;
  }

  private void readSnapshot(Path folder) {
    try {
      Optional<byte[]> bytes = new FolderDisk(folder).read(SNAPSHOT);
      Optional<LogSnapshot> stored = bytes.flatMap(StoredLog::decodeSnapshot);
      hasSnapshot = stored.isPresent();
      base = stored.orElse(base);
      if (bytes.isPresent() && !hasSnapshot) {
        problem = folder.resolve(SNAPSHOT) + " is damaged";
      }
    } catch (UncheckedIOException e) {
      readFailed = true;
      problem = folder.resolve(SNAPSHOT) + " cannot be read: " + e.getCause();
    }
  }

  static Optional<LogSnapshot> decodeSnapshot(byte[] bytes) {
    return Envelope.decode(LogSnapshot.class, bytes, "the log's folder");
  }

  private boolean read(SegmentFile file) {
    LogPosition before = end;
    boolean whole = false;
    try {
      whole = file.read((entry, _) -> take(entry));
      if (!whole) {
        stoppedEarly = !file.isOpen();
        problem = file.path() + " is torn or damaged";
      }
    } catch (IOException e) {
      stoppedEarly = true;
      readFailed = true;
      outdated = e instanceof NoSuchFileException;
      problem = file.path() + " cannot be read: " + e;
    }
    if (before.isBelow(end)) {
      parts.add(new Part(file, end.index(), whole));
    }
    return whole;
  }

  /** Refuses an entry that contradicts the snapshot, or that leaves a gap. */
  private boolean take(LogEntryProto entry) {
    LogPosition at = Protos.position(entry);
    if (at.index() <= base.position().index()) {
      return at.index() < base.position().index() || at.equals(base.position());
    }
    if (at.index() != end.index() + 1 || at.isBelow(end)) {
      return false;
    }
    end = at;
    conf = entry.hasConfigurationEntry() ? entry : conf;
    return true;
  }

  /**
   * Syncs the open segment, whose last entries a killed process may have left in the kernel's cache
   * alone. It is the only one that can need it, and it is written anew even if this fails.
   */
  void sync() throws IOException {
    for (Part part : parts) {
      if (part.file().isOpen()) {
        try (FileChannel file = FileChannel.open(part.file().path(), READ)) {
          file.force(true);
        }
      }
    }
    FolderDisk.sync(segmentFolder);
  }

  /** Reads the entries that follow the snapshot again, and hands them over in order. */
  void replay(Consumer<LogEntryProto> reader) throws IOException {
    for (Part part : parts) {
      reread(
          part.file(),
          part.last(),
          (entry, _) -> {
            if (entry.getIndex() > base.position().index()) {
              reader.accept(entry);
            }
          });
    }
  }

  /**
   * Puts the run into an empty folder as closed segments. Each is written anew: Ratis cuts a
   * segment in place if it reads short or is overruled, and a failed sync may have left bytes in it
   * that no later sync would write. Only a whole, closed one that the disk has no room for is
   * linked, since a voter that stays out can never trim its log. The caller syncs the folder.
   *
   * @param from a folder that has this reading's files under the same names
   */
  void copySegments(Path from, Path to) throws IOException {
    Disk disk = new FolderDisk(to);
    for (Part part : parts) {
      SegmentFile file = part.file().in(from);
      if (part.whole()
          && !file.isOpen()
          && disk.freeBytes() - Files.size(file.path()) < LogFolder.MIN_FREE_BYTES) {
        Files.createLink(file.in(to).path(), file.path());
        continue;
      }
      try (Disk.Output out = disk.create(SEGMENT_DRAFT)) {
        out.append(SegmentFile.header(), 0, SegmentFile.header().length);
        reread(file, part.last(), (_, record) -> out.append(record, 0, record.length));
        out.sync();
      }
      disk.rename(SEGMENT_DRAFT, SegmentFile.closedName(file.first(), part.last()));
    }
  }

  private static void reread(SegmentFile file, long last, BiConsumer<LogEntryProto, byte[]> reader)
      throws IOException {
    AtomicLong reached = new AtomicLong(-1);
    var _ =
        file.read(
            (entry, record) -> {
              reader.accept(entry, record);
              reached.set(entry.getIndex());
              return entry.getIndex() < last;
            });
    if (reached.get() != last) {
      throw new IOException(file.path() + " no longer reads as far as entry " + last);
    }
  }
}
