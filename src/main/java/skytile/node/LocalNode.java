package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;
import skytile.security.Tls;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** A node's process on this machine, seen from outside. */
public final class LocalNode {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Duration PROBE = Duration.ofSeconds(3);
  private static final Duration TIME_TO_DIE = Duration.ofSeconds(10);
  private static final int LOG_TAIL_BYTES = 3000;

  private final Settings settings;
  private @Nullable Process child;
  private long logStart;

  LocalNode(Settings settings) {
    this.settings = settings;
  }

  public Settings settings() {
    return settings;
  }

  /** Where its output goes. */
  public Path logFile() {
    return settings.file().resolveSibling("node.log");
  }

  /** Its JVM, if that runs. */
  public Optional<ProcessHandle> process() throws IOException {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    Path pidFile = NodeMain.pidFile(settings);
    String pid = HeldFile.isHeld(pidFile) ? Files.readString(pidFile).strip() : "";
    return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(pid));
  }

  /** Whether it runs and will stay: one that was just killed takes a moment to let go. */
  boolean isSettled() throws IOException, InterruptedException {
    return process().isPresent() && (probe(Health.LIVE).isEmpty() || !endsWithin(PROBE));
  }

  void spawn(List<String> javaOptions) throws IOException {
    logStart = logFile().toFile().length();
    child =
        new ProcessBuilder(NodeJvm.command(settings, javaOptions))
            .directory(logFile().resolveSibling(".").toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile().toFile()))
            .start();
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
      throw new Unavailable("node " + settings.nodeId() + " was killed, but has not ended");
    }
  }

  /** Fails with the end of its log if a process that was started here has ended. */
  void requireAlive() throws IOException {
    if (child != null && !child.isAlive()) {
      try (InputStream log = Files.newInputStream(logFile())) {
        log.skipNBytes(Math.max(logStart, Files.size(logFile()) - LOG_TAIL_BYTES));
        throw new BadInput(
            "node %d ended with status %d. From %s:%n%s"
                .formatted(
                    settings.nodeId(),
                    child.exitValue(),
                    logFile(),
                    new String(log.readAllBytes(), UTF_8).strip()));
      }
    }
  }

  /** Empty if this route of {@link Health} answers 200, and otherwise what is wrong. */
  Optional<String> probe(String path) {
    try {
      HttpURLConnection request =
          (HttpURLConnection) settings.url().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
      if (request instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(Tls.trusting(settings.httpsIdentity().ca()).getSocketFactory());
        secure.setHostnameVerifier((_, _) -> true); // the certificate may name its public address
      }
      request.setConnectTimeout((int) PROBE.toMillis());
      request.setReadTimeout((int) PROBE.toMillis());
      boolean well = request.getResponseCode() == HttpURLConnection.HTTP_OK;
      try (InputStream body = well ? request.getInputStream() : request.getErrorStream()) {
        String text = body == null ? "" : new String(body.readAllBytes(), UTF_8).strip();
        return well ? Optional.empty() : Optional.of(text);
      }
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  private boolean endsWithin(Duration patience) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (process().isPresent() && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL);
    }
    return process().isEmpty();
  }
}
