package skytile.deployment;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.node.Health;
import skytile.node.MirrorServer;
import skytile.node.NodeMain;
import skytile.node.Ports;
import skytile.node.settings.Address;
import skytile.world.Unavailable;

/** A {@code skytile mirror} process on a free port, which ends with this one at the latest. */
public class LocalMirror implements AutoCloseable {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration LOG_POLL = Duration.ofMillis(50);

  private final Path dir;
  private final URI url = URI.create("http://" + Address.LOOPBACK + ":" + Ports.freeBase(1));
  private final Client client =
      new Client(new Endpoints(List.of(url), Optional.empty(), Optional.empty()));
  private Optional<Process> process = Optional.empty();
  private int logCharsBeforeStart;

  /** Its log is beside its folder. */
  public LocalMirror(Path dir) {
    this.dir = dir;
  }

  public URI url() {
    return url;
  }

  public Path dir() {
    return dir;
  }

  public Client client() {
    return client;
  }

  public Process process() {
    return process.orElseThrow();
  }

  /** Kills it if it runs, and starts it without waiting. */
  public void start(List<URI> upstreams, String... options) throws IOException {
    kill();
    logCharsBeforeStart = Files.exists(logFile()) ? log().length() : 0;
    List<String> command =
        NodeJvm.command(
            List.of("-D" + NodeMain.OWNER + "=" + ProcessHandle.current().pid()),
            ClassPath.whole(),
            "skytile.cli.Main");
    command.addAll(List.of("mirror", "--dir=" + dir, "--port=" + url.getPort()));
    upstreams.forEach(upstream -> command.add("--url=" + upstream));
    command.addAll(List.of(options));
    process =
        Optional.of(
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile().toFile()))
                .start());
  }

  /** Until it says so itself, whatever answers on its port may be another program. */
  public void awaitListening(Duration patience) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (log().indexOf(MirrorServer.LISTENS, logCharsBeforeStart) < 0) {
      requireHope(deadlineNanos);
      process().waitFor(LOG_POLL);
    }
  }

  /** Fails with its log if it ends, or is not ready in time. */
  public void awaitReady(Duration patience) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    awaitListening(patience);
    while (client.get(Health.READY, "*/*", POLL).status() != 200) {
      requireHope(deadlineNanos);
    }
  }

  private void requireHope(long deadlineNanos) throws IOException {
    if (!process().isAlive() || System.nanoTime() - deadlineNanos > 0) {
      throw new Unavailable("the mirror is not ready. Its log:\n" + log());
    }
  }

  public String log() throws IOException {
    return Files.readString(logFile());
  }

  public void kill() {
    // For one that has ended, onExit would wait for whatever has its pid now.
    process
        .filter(Process::isAlive)
        .ifPresent(running -> running.destroyForcibly().onExit().join());
  }

  private Path logFile() {
    return dir.resolveSibling(dir.getFileName() + ".log");
  }

  @Override
  public void close() {
    kill();
    client.close();
  }
}
