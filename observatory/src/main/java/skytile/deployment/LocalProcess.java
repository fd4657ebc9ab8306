package skytile.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import skytile.deployment.LocalCluster.Lifetime;
import skytile.node.LockedFile;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** A process on this machine that holds a pid file, whoever started it. */
public abstract sealed class LocalProcess permits LocalNode {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Duration TIME_TO_DIE = Duration.ofSeconds(10);
  private static final int PID_ATTEMPTS = 120;
  private static final int LOG_TAIL_BYTES = 3000;

  private final String name;
  private final Path pidFile;
  private final Path logFile;
  private @Nullable Process child;
  private long logStart;
  private Map<String, String> environment = Map.of();

  LocalProcess(String name, Path pidFile, Path logFile) {
    this.name = name;
    this.pidFile = pidFile;
    this.logFile = logFile;
  }

  /** Where its output goes. */
  public Path logFile() {
    return logFile;
  }

  /** Its JVM, if that runs. It fails if that runs where this process cannot signal it. */
  public Optional<ProcessHandle> process() throws IOException {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    // One that has just taken the file has yet to write its own id over the last one's.
    for (int attempt = 0; attempt < PID_ATTEMPTS; attempt++) {
      String pid = LockedFile.isHeld(pidFile) ? Files.readString(pidFile).strip() : "";
      if (pid.isEmpty()) {
        return Optional.empty();
      }
      Optional<ProcessHandle> found = ProcessHandle.of(Long.parseLong(pid));
      if (found.isPresent() && mayHoldPidFile(pid)) {
        return found;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    throw new BadInput(
        "%s runs, but not as the process here whose id is in %s. It may be in a container: run this command there."
            .formatted(name, pidFile));
  }

  /** The files of a process that is dying, or is another user's, cannot be listed. */
  private boolean mayHoldPidFile(String pid) throws IOException {
    File[] open = new File("/proc/" + pid + "/fd").listFiles();
    if (open == null || open.length == 0) {
      return true;
    }
    String wanted = pidFile.toFile().getCanonicalPath();
    for (File descriptor : open) {
      if (descriptor.getCanonicalPath().equals(wanted)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the one that was started from here still runs, and not one that another started. */
  boolean runsFromHere() {
    return child != null && child.isAlive();
  }

  /** Adds these to the environment of each later start from here. */
  public void setEnvironment(Map<String, String> variables) {
    environment = variables;
  }

  void spawn(List<String> command, Lifetime lifetime) throws IOException {
    logStart = logFile.toFile().length();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(logFile.resolveSibling(".").toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    child = builder.start();
    switch (lifetime) {
      case THIS_PROCESS -> {
        var _ =
            child
                .onExit()
                .thenAccept(ended -> ExitWatch.log(logFile, name, Optional.of(ended.exitValue())));
      }
      case UNLIMITED -> ExitWatch.leaveBehind(child.pid(), name, logFile);
    }
  }

  /** Asks it to stop, without waiting. */
  void signalStop() throws IOException {
    process().ifPresent(ProcessHandle::destroy);
  }

  /** Returns once it is gone. One that does not stop when asked is killed. */
  public void stop() throws IOException, InterruptedException {
    signalStop();
    if (!endsWithin(TIME_TO_DIE)) {
      kill();
    }
  }

  /** Ends it as a crash would, and returns once it is gone. */
  public void kill() throws IOException, InterruptedException {
    process().ifPresent(ProcessHandle::destroyForcibly);
    if (!endsWithin(TIME_TO_DIE.multipliedBy(6))) {
      throw new Unavailable(name + " was killed, but has not ended");
    }
  }

  /** Fails with the end of its log if a process that was started here has ended. */
  void requireAlive() throws IOException {
    if (child != null && !child.isAlive()) {
      try (InputStream log = Files.newInputStream(logFile)) {
        log.skipNBytes(Math.max(logStart, Files.size(logFile) - LOG_TAIL_BYTES));
        throw new BadInput(
            "%s ended with status %s. From %s:%n%s"
                .formatted(
                    name,
                    child.exitValue(),
                    logFile,
                    new String(log.readAllBytes(), UTF_8).strip()));
      }
    }
  }

  boolean endsWithin(Duration patience) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (process().isPresent() && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL);
    }
    return process().isEmpty();
  }
}
