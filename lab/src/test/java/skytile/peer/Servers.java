package skytile.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Child processes and their scratch folder, all of which go when this closes or the JVM ends. */
final class Servers implements AutoCloseable {
  private final Path folder;
  private final Map<Process, String> stopSignals = new ConcurrentHashMap<>();

  Servers(Path scratch) throws IOException {
    folder = Files.createTempDirectory(scratch, "skytile-peer").toAbsolutePath();
    // PostgreSQL may run as another user.
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path folder() {
    return folder;
  }

  /** The signal ends it at once: a clean stop would first write out data that is of no use. */
  Process start(List<String> command, String stopSignal) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(folder.resolve("log").toFile()))
            .start();
    stopSignals.put(process, stopSignal);
    return process;
  }

  IOException failure(String what, Throwable cause) throws IOException {
    return new IOException(what + ":\n" + Files.readString(folder.resolve("log")), cause);
  }

  /** What the living processes have used so far. */
  double coreSeconds() {
    return processes().mapToDouble(Servers::coreSeconds).sum();
  }

  static double coreSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  private Stream<ProcessHandle> processes() {
    return stopSignals.keySet().stream()
        .filter(Process::isAlive)
        .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()));
  }

  @Override
  public synchronized void close() {
    try {
      for (Process process : stopSignals.keySet()) {
        if (process.isAlive()) {
          String kill = "kill -" + stopSignals.get(process) + " " + process.pid();
          new ProcessBuilder("sh", "-c", kill).start();
          process.onExit().join();
        }
      }
      FileUtils.deleteDirectory(folder.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
