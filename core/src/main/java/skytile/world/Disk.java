package skytile.world;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * One folder of files that are written once, from start to end. Calls block, are safe on any
 * thread, and fail with {@code UncheckedIOException}. A file's bytes survive a power cut once the
 * file is synced; its creation, renaming or deletion once the folder is. A failure says nothing
 * about what is stored. After a failed sync, a later one may succeed and keep nothing, so the file
 * must be written again.
 */
public interface Disk {
  /** The files' names, sorted. */
  List<String> list();

  default boolean has(String name) {
    return list().contains(name);
  }

  /** Starts an empty file, in place of any of that name. */
  Output create(String name);

  /** Opens a file if it exists. It stays readable after it is deleted. */
  Optional<Input> open(String name);

  /** Atomic, and replaces any file of the new name. */
  void rename(String from, String to);

  /** Does nothing if there is no such file. */
  void delete(String name);

  void syncFolder();

  long freeBytes();

  /** The whole of a small file, if it exists. */
  default Optional<byte[]> read(String name) {
    return open(name)
        .map(
            file -> {
              try (file) {
                return file.read(0, Math.toIntExact(file.size()));
              }
            });
  }

  /** Replaces a small file, durably. After a failure or a power cut it is the old or the new. */
  default void write(String name, byte[] content) {
    String draft = name + ".draft";
    try (Output file = create(draft)) {
      file.append(content, 0, content.length);
      file.sync();
    }
    rename(draft, name);
    syncFolder();
  }

  /** A file being written, by one thread at a time. */
  interface Output extends AutoCloseable {
    void append(byte[] bytes, int offset, int length);

    void sync();

    @Override
    void close();
  }

  /** A finished file. Reading past its end fails, with an {@code EOFException} as the cause. */
  interface Input extends AutoCloseable {
    long size();

    /** Copies each extent to its target offset in the array. */
    void read(Extents extents, byte[] into);

    /** Has the disk begin on extents that will be read, and does not wait for it. Only a hint. */
    default void expect(Extents extents) {}

    /** Whether reading these bytes would leave the disk alone. It is only a hint. */
    default boolean isCached(long position, int length) {
      return true;
    }

    default byte[] read(long position, int length) {
      byte[] bytes = new byte[length];
      read(Extents.of(position, length), bytes);
      return bytes;
    }

    /** The same, but it leaves the page cache as it was, so that a copy displaces nothing. */
    default byte[] readOnce(long position, int length) {
      return read(position, length);
    }

    /**
     * Reads without telling the kernel beforehand, for a file that is open only briefly. Closing
     * one that was read otherwise stops each of the JVM's threads in turn, and one such closing
     * waits for another. See journal/catching-up.md.
     */
    default byte[] readUnadvised(long position, int length) {
      return read(position, length);
    }

    /** The same, to fill a buffer that is empty. */
    default void readUnadvised(long position, ByteBuffer into) {
      into.put(read(position, into.remaining()));
    }

    /** Takes a file that is synced out of the page cache. It is only a hint. */
    default void evict() {}

    @Override
    void close();
  }
}
