package skytile.telescope;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import skytile.world.BadInput;
import skytile.world.Libc;

/** The signs that a writer has not finished a file that no manifest lists. */
final class Writers {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  private static final int O_RDONLY_NONBLOCK = 0x800;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int EAGAIN = 11;

  /**
   * The file is gone (ENOENT), another's (EPERM, EACCES) or no plain file (ENXIO, EINVAL, ELOOP),
   * or its file system has no leases (EINVAL, ENOSYS, EOPNOTSUPP).
   */
  private static final Set<Integer> NO_LEASES = Set.of(2, 1, 13, 6, 22, 40, 38, 95);

  private static final StructLayout CALL_STATE = Linker.Option.captureStateLayout();

  /** No other system may load this class. */
  private static final class Linux {
    static final MethodHandle OPEN = variadic("open", JAVA_INT, ADDRESS, JAVA_INT);
    static final MethodHandle FCNTL = variadic("fcntl", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private static MethodHandle variadic(String name, MemoryLayout result, MemoryLayout... given) {
      return Libc.function(
          name,
          FunctionDescriptor.of(result, given),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
    }
  }

  private Writers() {}

  /** Throws unless it is a plain file that shows no writer at work. */
  static void checkHaveFinished(Path file) throws IOException {
    BadInput.require(Files.isRegularFile(file), file + " is not a plain file");
    BadInput.require(
        !isPartial(file),
        "%s has the time of 1 January 1970, which rsync gives to a partial file; run rsync again, or touch the file if it is whole"
            .formatted(file));
    BadInput.require(!hasWriter(file), file + " is open for writing");
  }

  /** An interrupted {@code rsync --partial} zeroes the time's seconds, but not its fraction. */
  private static boolean isPartial(Path file) throws IOException {
    return Files.getLastModifiedTime(file).toInstant().getEpochSecond() == 0;
  }

  /**
   * Whether a process has the file open for writing, in which case Linux refuses a read lease. It
   * answers only the file's owner or root, and only of this machine; otherwise this is false. A
   * fault that keeps the question from being asked is thrown.
   */
  static boolean hasWriter(Path file) {
    int error = IS_LINUX ? leaseError(file) : 0;
    if (error != 0 && error != EAGAIN && !NO_LEASES.contains(error)) {
      throw new UncheckedIOException(
          new IOException("cannot tell whether " + file + " is being written: errno " + error));
    }
    return error == EAGAIN;
  }

  /** The error number of the first call that fails, or 0. */
  private static int leaseError(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int descriptor =
          (int)
              Linux.OPEN.invokeExact(
                  state,
                  arena.allocateFrom(FileNames.bytesOf(file), ISO_8859_1),
                  O_RDONLY_NONBLOCK);
      // A writer that comes during the lease raises SIGIO, which would end this process.
      boolean isLeased =
          descriptor >= 0
              && (int) Linux.FCNTL.invokeExact(state, descriptor, F_SETSIG, SIGURG) == 0
              && (int) Linux.FCNTL.invokeExact(state, descriptor, F_SETLEASE, F_RDLCK) == 0;
      if (descriptor >= 0) {
        Linux.CLOSE.invokeExact(descriptor);
      }
      return isLeased
          ? 0
          : state.get(JAVA_INT, CALL_STATE.byteOffset(PathElement.groupElement("errno")));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot ask for a lease on " + file, e);
    }
  }
}
