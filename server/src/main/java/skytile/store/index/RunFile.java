package skytile.store.index;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skytile.store.CorruptData;
import skytile.store.UnreadableData;
import skytile.store.block.Times;
import skytile.wire.Checksum;
import skytile.world.Disk;
import skytile.world.Extents;

/**
 * The bytes of a run. Those that differ from what was written are {@link CorruptData}, and those
 * that cannot be read are {@link UnreadableData}.
 */
public final class RunFile {
  /** Names a node among those of all runs. A run takes a new token to forget its own. */
  record NodeKey(Object token, long position) {}

  private final Caches caches;
  private volatile Object token = new Object();
  private final Supplier<Optional<Disk.Input>> opener;
  private final String name;
  private final Disk.Input input;
  private volatile boolean closed;
  private final AtomicBoolean damaged;

  /** Notes any damage in the flag, which two openings of one run share. */
  public RunFile(
      String name, Supplier<Optional<Disk.Input>> opener, AtomicBoolean damaged, Caches caches) {
    this.caches = caches;
    this.name = name;
    this.opener = opener;
    this.damaged = damaged;
    input = opener.get().orElseThrow(() -> damage("is missing"));
  }

  public RunFile reopened(Supplier<Optional<Disk.Input>> anew) {
    return new RunFile(name, anew, damaged, caches);
  }

  public String name() {
    return name;
  }

  /** Whether some of its bytes were wrong, or could not be read a second time. */
  public boolean isDamaged() {
    return damaged.get();
  }

  public boolean isCached(long position, int length) {
    return input.isCached(position, length);
  }

  public long size() {
    return input.size();
  }

  public byte[] read(long position, int length) {
    try {
      return input.read(position, length);
    } catch (UncheckedIOException e) {
      throw unreadable(e, file -> file.read(position, length));
    }
  }

  public void read(Extents extents, byte[] into) {
    try {
      input.read(extents, into);
    } catch (UncheckedIOException e) {
      int length = into.length;
      throw unreadable(e, file -> file.read(extents, new byte[length]));
    }
  }

  /** A failure is left to the read that follows. */
  public void expect(Extents extents) {
    try {
      input.expect(extents);
    } catch (UncheckedIOException _) {
      // It was only a hint.
    }
  }

  /** For a copy, whose taker judges the bytes. */
  public byte[] readOnce(long position, int length) {
    return input.readOnce(position, length);
  }

  public byte[] readChecked(long position, int length, int checksum) {
    byte[] bytes = read(position, length);
    check(bytes, 0, length, checksum, position);
    return bytes;
  }

  public byte[] value(IndexNode parent, int entry) {
    return readChecked(parent.position(entry), parent.length(entry), parent.checksum(entry));
  }

  public IndexNode child(IndexNode parent, int entry) {
    return new IndexNode(value(parent, entry));
  }

  /** Whether {@link #directory} would leave the disk alone. */
  boolean hasDirectory(IndexNode root, int entry) {
    return caches.directories().get(new NodeKey(token, root.position(entry))) != null
        || isCached(root.position(entry), root.length(entry));
  }

  Directory directory(IndexNode root, int entry) {
    NodeKey key = new NodeKey(token, root.position(entry));
    Directory directory = caches.directories().get(key);
    if (directory == null) {
      directory = new Directory(child(root, entry));
      caches.directories().put(key, directory, directory.memoryBytes());
    }
    return directory;
  }

  public Times times(LeafLinks links) {
    NodeKey key = new NodeKey(token, links.timesPosition());
    Times times = caches.times().get(key);
    if (times == null) {
      times = new Times(links.readTimes(this));
      caches.times().put(key, times, times.memoryBytes());
    }
    return times;
  }

  /** Has every byte that is asked for from now on read anew. */
  public void forget() {

    token = new Object();
  }

  public void check(byte[] bytes, int offset, int length, int checksum, long position) {
    if (Checksum.of(bytes, offset, length) != checksum) {
      throw damage(length, position);
    }
  }

  /** Notes that some bytes fail their checksum. */
  public CorruptData damage(int length, long position) {
    return damage("fails the checksum of the %s bytes at %s".formatted(length, position));
  }

  public CorruptData damage(String what) {
    markDamaged();
    return new CorruptData(name + " " + what);
  }

  public void markDamaged() {
    damaged.set(true);
  }

  public void close() {
    closed = true;
    input.close();
  }

  /** The end of a file is an answer from the disk, and not a failure to answer. */
  private RuntimeException unreadable(UncheckedIOException error, Consumer<Disk.Input> read) {
    return error.getCause() instanceof EOFException
        ? damage("is cut short")
        : new UnreadableData(name, error, () -> readAgain(read));
  }

  /** Uses the same descriptor while it is open, since that may be what is broken. */
  private void readAgain(Consumer<Disk.Input> read) {
    if (!closed) {
      try {
        read.accept(input);
      } catch (UncheckedIOException e) {
        damaged.set(true);
        throw e;
      }
      return;
    }
    opener
        .get()
        .ifPresent(
            reopened -> {
              try (reopened) {
                read.accept(reopened);
              }
            });
  }
}
