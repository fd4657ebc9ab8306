package skytile.world;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors and mappings of the files that are open for reading. Past the bound, one
 * that has not been read lately is <em>shut</em>, and is opened again by its name for its next
 * read. Only a file that still has its name is shut, and it is opened again before it loses that.
 * So an open file stays readable, as {@link Disk#open} promises. Any thread may use it.
 */
public final class OpenFiles {
  /** Each may have a mapping too, of which Linux usually allows a process twice as many. */
  private static final int MOST = 32_000;

  /** The other half of the descriptors is for connections, and for files that are being written. */
  static final OpenFiles OF_PROCESS = new OpenFiles(() -> Math.min(MOST, Limit.DESCRIPTORS / 2));

  /** Finding the limit loads classes that a short command does not need. */
  private static final int ALWAYS_ALLOWED = 16;

  /**
   * A file that was shut is likely to be shut again soon, and to unmap it the JVM stops each of its
   * threads in turn. See journal/catching-up.md.
   */
  private static final int READS_BEFORE_MAPPING = 256;

  private static final class Limit {
    static final long DESCRIPTORS =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
  }

  private enum State {
    OPEN,
    SHUT,
    CLOSED
  }

  /** Tells a file from another that has taken its name. */
  private record Identity(@Nullable Object key, long size) {
    static Identity of(Path path) throws IOException {
      BasicFileAttributes about = Files.readAttributes(path, BasicFileAttributes.class);
      return new Identity(about.fileKey(), about.size());
    }

    boolean isAt(Path path) throws IOException {
      try {
        return equals(of(path));
      } catch (NoSuchFileException _) {
        return false;
      }
    }
  }

  private final LongSupplier most;

  /**
   * Names change under its read lock, and files are shut under its write lock. It is taken first.
   */
  private final ReadWriteLock names = new ReentrantReadWriteLock();

  // Under this object's lock, which is taken last.
  private final SequencedSet<Entry> open = new LinkedHashSet<>();
  private final Map<Path, Set<Entry>> shut = new HashMap<>();

  public OpenFiles(LongSupplier most) {
    this.most = most;
  }

  Disk.Input open(Path path) throws IOException {
    Entry entry = new Entry(plain(path), Identity.of(path), new FileInput(path));
    note(entry, State.OPEN);
    trim();
    return entry;
  }

  /** Runs what takes these files' names from them, or those of all files in these folders. */
  void changeNames(List<Path> paths, IORunnable change) throws IOException {
    names.readLock().lock();
    try {
      for (Path path : paths) {
        for (Entry entry : shutUnder(plain(path))) {
          entry.rescue();
        }
      }
      change.run();
    } finally {
      names.readLock().unlock();
    }
  }

  private List<Entry> shutUnder(Path path) {
    synchronized (this) {
      if (shut.isEmpty() || shut.containsKey(path)) {
        return List.copyOf(shut.getOrDefault(path, Set.of()));
      }
    }
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    synchronized (this) {
      return shut.values().stream()
          .flatMap(Set::stream)
          .filter(it -> it.path.startsWith(path))
          .toList();
    }
  }

  private static Path plain(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private synchronized void note(Entry entry, State state) {
    open.remove(entry);
    Set<Entry> namesakes = shut.computeIfAbsent(entry.path, _ -> new HashSet<>());
    namesakes.remove(entry);
    if (state != State.CLOSED) {
      (state == State.OPEN ? open : namesakes).add(entry);
    }
    shut.remove(entry.path, Set.of());
  }

  /** Goes round twice at most, since a file that was read since the last round is passed over. */
  private void trim() {
    for (int looks = 0; ; looks++) {
      Entry next;
      synchronized (this) {
        if (open.size() <= ALWAYS_ALLOWED
            || open.size() <= most.getAsLong()
            || looks >= 2 * open.size()) {
          return;
        }
        next = open.removeFirst();
        open.add(next);
      }
      names.writeLock().lock();
      try {
        next.shutIfIdle();
      } finally {
        names.writeLock().unlock();
      }
    }
  }

  private final class Entry implements Disk.Input {
    private final Path path;
    private final Identity identity;
    private final long size;
    private @Nullable FileInput file;
    private int readers;
    private boolean wasRead = true;
    private boolean isClosed;

    Entry(Path path, Identity identity, FileInput file) {
      this.path = path;
      this.identity = identity;
      this.file = file;
      size = file.size();
    }

    synchronized void shutIfIdle() {
      try {
        if (file != null && readers == 0 && !wasRead && identity.isAt(path)) {
          FileInput idle = file;
          file = null;
          note(this, State.SHUT);
          idle.close();
        }
      } catch (IOException | UncheckedIOException _) {
        // Whoever needed room reads another file, and must not fail for this one.
      }
      wasRead = false;
    }

    synchronized void rescue() throws IOException {
      if (file == null && !isClosed && identity.isAt(path)) {
        file = new FileInput(path, READS_BEFORE_MAPPING);
        note(this, State.OPEN);
      }
    }

    private <T> T use(Function<FileInput, T> read) {
      FileInput held;
      boolean wasShut;
      synchronized (this) {
        wasShut = file == null;
        if (wasShut) {
          Uncheck.run(this::rescue);
        }
        if (file == null) {
          throw new UncheckedIOException(
              isClosed
                  ? new ClosedChannelException()
                  : new IOException(path + " was deleted or replaced by another program"));
        }
        held = file;
        readers++;
        wasRead = true;
      }
      try {
        return read.apply(held);
      } finally {
        synchronized (this) {
          readers--;
        }
        if (wasShut) {
          trim();
        }
      }
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(Extents extents, byte[] into) {
      var _ =
          use(
              held -> {
                held.read(extents, into);
                return into;
              });
    }

    @Override
    public void expect(Extents extents) {
      var _ =
          use(
              held -> {
                held.expect(extents);
                return held;
              });
    }

    @Override
    public boolean isCached(long position, int length) {
      return use(held -> held.isCached(position, length));
    }

    @Override
    public byte[] readOnce(long position, int length) {
      return use(held -> held.readOnce(position, length));
    }

    @Override
    public byte[] readUnadvised(long position, int length) {
      return use(held -> held.readUnadvised(position, length));
    }

    @Override
    public void readUnadvised(long position, ByteBuffer into) {
      var _ =
          use(
              held -> {
                held.readUnadvised(position, into);
                return held;
              });
    }

    @Override
    public void evict() {
      var _ =
          use(
              held -> {
                held.evict();
                return held;
              });
    }

    @Override
    public synchronized void close() {
      FileInput last = file;
      file = null;
      isClosed = true;
      note(this, State.CLOSED);
      if (last != null) {
        last.close();
      }
    }
  }
}
