package skytile.deployment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import skytile.node.Posix;

/** How a process ends that is not this one's child. Linux tells that reliably from 6.15 on. */
final class ExitStatus {
  private static final long SYS_PIDFD_OPEN = 434;
  private static final short POLLIN = 1;

  // Of struct pidfd_info in linux/pidfd.h, whose first field is a mask of the facts that it holds.
  private static final long PIDFD_GET_INFO = 0xC040FF0BL;
  private static final long PIDFD_INFO_EXIT = 1 << 3;
  private static final int INFO_BYTES = 64;
  private static final int EXIT_CODE_OFFSET = 60;

  private ExitStatus() {}

  /** Waits for the end, and gives the status as a shell would: 128 more than a fatal signal. */
  static Optional<Integer> await(long pid) {
    var open = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    int pidfd = (int) Posix.call("syscall", open, SYS_PIDFD_OPEN, pid, 0L);
    if (pidfd < 0) {
      ProcessHandle.of(pid).ifPresent(process -> process.onExit().join());
      return Optional.empty();
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment wanted = arena.allocate(JAVA_LONG);
      wanted.set(JAVA_INT, 0, pidfd);
      wanted.set(JAVA_SHORT, Integer.BYTES, POLLIN);
      var poll = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
      while ((int) Posix.call("poll", poll, wanted, 1L, -1) < 1) {
        // A signal interrupted it.
      }
      Optional<Integer> unreaped = ofZombie(pid);
      return ofReaped(pidfd, arena)
          .or(() -> unreaped)
          .map(word -> (word & 0x7f) == 0 ? word >> 8 : 128 + (word & 0x7f));
    }
  }

  /** It is the last field. */
  private static Optional<Integer> ofZombie(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat")).strip();
      return Optional.of(Integer.parseInt(stat.substring(stat.lastIndexOf(' ') + 1)))
          .filter(_ -> stat.contains(") Z "));
    } catch (IOException reaped) {
      return Optional.empty();
    }
  }

  private static Optional<Integer> ofReaped(int pidfd, Arena arena) {
    MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
    info.set(JAVA_LONG, 0, PIDFD_INFO_EXIT);
    var ioctl = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    boolean isTold =
        (int) Posix.call("ioctl", ioctl, pidfd, PIDFD_GET_INFO, info) == 0
            && (info.get(JAVA_LONG, 0) & PIDFD_INFO_EXIT) != 0;
    return isTold ? Optional.of(info.get(JAVA_INT, EXIT_CODE_OFFSET)) : Optional.empty();
  }
}
