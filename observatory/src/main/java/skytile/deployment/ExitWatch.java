package skytile.deployment;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import skytile.node.Posix;

/**
 * A small process that stays behind a command, and writes to a node's log how the node ended. It is
 * not the node's parent, so a supervisor that adopts orphans can still wait for the node's pid.
 */
public final class ExitWatch {
  private static final List<String> JAVA_OPTIONS = List.of("-Xmx8m", "-XX:+UseSerialGC", "-Xint");

  private ExitWatch() {}

  /** Takes a pid, that process's name, and its log. */
  public static void main(String[] args) {
    Posix.detach();
    log(Path.of(args[2]), args[1], ExitStatus.await(Long.parseLong(args[0])));
  }

  static void leaveBehind(long pid, String name, Path log) throws IOException {
    List<String> command = NodeJvm.command(JAVA_OPTIONS, ClassPath.whole(), ExitWatch.class);
    command.addAll(List.of(Long.toString(pid), name, log.getFileName().toString()));
    new ProcessBuilder(command)
        .directory(log.resolveSibling(".").toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start();
  }

  static void log(Path log, String name, Optional<Integer> status) {
    String how =
        status.map(it -> " with status " + it).orElse(", and the kernel did not tell its status");
    String line =
        """
        {"timestamp":%s,"level":"INFO","threadName":"launcher","loggerName":"%s",\
        "formattedMessage":"%s ended%s","throwable":null}
        """
            .formatted(System.currentTimeMillis(), ExitWatch.class.getName(), name, how);
    try {
      Files.writeString(log, line, StandardOpenOption.APPEND);
    } catch (IOException logIsGone) {
      // Its folder was deleted with it.
    }
  }
}
