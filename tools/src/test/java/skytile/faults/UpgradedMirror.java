package skytile.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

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
import skytile.node.Ports;

/** A mirror that one build's launcher starts, and another's starts again on the same folder. */
final class UpgradedMirror implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Path work;
  private final String upstreams;
  private final int port = Ports.freeBase(1);
  private Process process;

  UpgradedMirror(Path work, List<URI> cluster, String build) throws Exception {
    this.work = work;
    upstreams = cluster.stream().map(URI::toString).collect(joining(","));
    process = start(build);
    awaitReady();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + port);
  }

  private Endpoints endpoints() {
    return new Endpoints(List.of(url()), Optional.empty(), Optional.empty());
  }

  /** Waits for it to fail by itself, and gives the line that has these words. */
  String awaitStop(String words) throws IOException, InterruptedException {
    assertThat(process.waitFor(PATIENCE)).as("the mirror has stopped").isTrue();
    assertThat(process.exitValue()).isNotZero();
    assertThat(log()).content().contains(words);
    return Files.readAllLines(log()).stream().filter(it -> it.contains(words)).toList().getLast();
  }

  void restart(String build) throws Exception {
    close();
    process = start(build);
    awaitReady();
  }

  private Process start(String build) throws IOException {
    return new ProcessBuilder(
            build,
            "mirror",
            "--url=" + upstreams,
            "--dir=" + work.resolve("mirror"),
            "--port=" + port)
        .redirectErrorStream(true)
        .redirectOutput(log().toFile())
        .start();
  }

  private void awaitReady() throws Exception {
    try (Client client = new Client(endpoints())) {
      client.get(Health.READY, "*/*", PATIENCE).succeeded();
    }
  }

  private Path log() {
    return work.resolve("mirror.log");
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
