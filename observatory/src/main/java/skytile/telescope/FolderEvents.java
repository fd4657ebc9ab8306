package skytile.telescope;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What this machine's processes do to a folder's entries, from inotify; on other systems, nothing.
 * Java's own watch service reports a rename, a link and a creation alike. One thread at a time.
 */
final class FolderEvents implements Closeable {
  enum Change {
    RENAMED_IN,
    /** Created, linked or written under this name. */
    WRITTEN,
    GONE
  }

  record Event(Change change, Path entry) {}

  private static final int NONBLOCK_CLOEXEC = 0x80800;
  private static final int IN_MODIFY_CREATE = 0x102;
  private static final int IN_MOVED_FROM_DELETE = 0x240;
  private static final int IN_MOVED_TO = 0x80;

  /** Or else the writer of a deleted file would go on being reported under its name. */
  private static final int IN_EXCL_UNLINK = 0x4000000;

  // An event is four ints (watch, mask, cookie, length) and a padded name of that length.
  private static final int MASK_AT = 4;
  private static final int LENGTH_AT = 12;
  private static final int NAME_AT = 16;

  private final MemorySegment buffer = Arena.ofAuto().allocate(1 << 18, Long.BYTES);
  private final URI folder;
  private int descriptor;
  private boolean hasLostSome;

  FolderEvents(Path folder) throws IOException {
    this.folder = folder.toUri();
    descriptor = Writers.IS_LINUX ? watch(folder) : -1;
    if (Writers.IS_LINUX && descriptor < 0) {
      throw new IOException(
          "cannot watch %s: check that it is readable, and raise the limits in /proc/sys/fs/inotify"
              .formatted(folder));
    }
  }

  /** The oldest events that are not yet taken, if there are any. It does not wait. */
  List<Event> take() {
    List<Event> events = new ArrayList<>();
    long end = descriptor < 0 ? 0 : read();
    for (long at = 0; at < end; at += NAME_AT + buffer.get(JAVA_INT, at + LENGTH_AT)) {
      if (buffer.get(JAVA_INT, at + LENGTH_AT) > 0) {
        Path entry = LinuxCalls.resolve(folder, buffer.asSlice(at + NAME_AT));
        events.add(new Event(changeOf(buffer.get(JAVA_INT, at + MASK_AT)), entry));
      } else {
        hasLostSome = true;
      }
    }
    return events;
  }

  /** Whether the kernel's queue has overflowed, or the folder is gone. */
  boolean hasLostSome() {
    return hasLostSome;
  }

  private static Change changeOf(int mask) {
    if ((mask & IN_MOVED_TO) != 0) {
      return Change.RENAMED_IN;
    }
    return (mask & IN_MODIFY_CREATE) != 0 ? Change.WRITTEN : Change.GONE;
  }

  private static int watch(Path folder) {
    try (Arena arena = Arena.ofConfined()) {
      int opened = (int) LinuxCalls.INOTIFY_INIT.invokeExact(NONBLOCK_CLOEXEC);
      int mask = IN_MODIFY_CREATE | IN_MOVED_FROM_DELETE | IN_MOVED_TO | IN_EXCL_UNLINK;
      MemorySegment path = LinuxCalls.bytesOf(folder, arena);
      if (opened >= 0 && (int) LinuxCalls.INOTIFY_ADD_WATCH.invokeExact(opened, path, mask) < 0) {
        LinuxCalls.CLOSE.invokeExact(opened);
        return -1;
      }
      return opened;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call inotify", e);
    }
  }

  private long read() {
    try {
      return (long) LinuxCalls.READ.invokeExact(descriptor, buffer, buffer.byteSize());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read from inotify", e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      if (descriptor >= 0) {
        LinuxCalls.CLOSE.invokeExact(descriptor);
        descriptor = -1;
      }
    } catch (Throwable e) {
      throw new IOException("cannot close inotify", e);
    }
  }
}
