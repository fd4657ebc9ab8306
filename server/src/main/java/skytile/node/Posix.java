package skytile.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import skytile.world.Libc;

/** The system calls that Java lacks. */
public final class Posix {
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final int CLOSE_RANGE_CLOEXEC = 4;

  private Posix() {}

  /** Leaves the terminal's session, so that neither Ctrl-C nor a closed terminal reaches here. */
  public static void detach() {
    call("setsid", FunctionDescriptor.of(JAVA_INT));
  }

  /** Replaces this process with another program, as exec does. It returns only by throwing. */
  public static void become(List<String> command) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L); // ends with a null
      for (int i = 0; i < command.size(); i++) {
        words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      call(
          "execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS), words.get(ADDRESS, 0), words);
    }
    throw new IllegalStateException("cannot run " + command.getFirst());
  }

  /** On Linux, begins this process anew, with its pid and command line, and no open file. */
  static void restart() throws IOException {
    List<String> command = List.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0"));
    FunctionDescriptor closeRange = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    if ((int) call("close_range", closeRange, 3, -1, CLOSE_RANGE_CLOEXEC) == 0) {
      become(command);
    }
  }

  /** Writes one file out, and drops it from the page cache. A file that is gone is no fault. */
  public static void dropFromCache(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      FunctionDescriptor open = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT);
      int fd = (int) call("open", open, arena.allocateFrom(file.toString()), 0);
      if (fd >= 0) {
        call("fdatasync", FunctionDescriptor.of(JAVA_INT, JAVA_INT), fd);
        FunctionDescriptor advise =
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        call("posix_fadvise", advise, fd, 0L, 0L, POSIX_FADV_DONTNEED);
        call("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), fd);
      }
    }
  }

  /** Calls any function of the C library. */
  public static Object call(String name, FunctionDescriptor signature, Object... arguments) {
    try {
      return Libc.function(name, signature).invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(name + " failed", e);
    }
  }
}
