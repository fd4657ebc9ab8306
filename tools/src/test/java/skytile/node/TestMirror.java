package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import skytile.deployment.LocalMirror;

/** A real mirror that is small, and skips its warm-up. */
public final class TestMirror extends LocalMirror {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  public TestMirror(Path dir) {
    super(dir);
  }

  @Override
  public void start(List<URI> upstreams, String... options) throws IOException {
    super.start(
        upstreams,
        Stream.concat(Stream.of("--no-warm-up", "--memory-mib=2048"), Stream.of(options))
            .toArray(String[]::new));
  }

  public void awaitReady() throws IOException, InterruptedException {
    awaitReady(PATIENCE);
  }

  /** Its exit status, once it has stopped by itself. */
  public int awaitExit() throws IOException, InterruptedException {
    assertThat(process().waitFor(PATIENCE)).as(log()).isTrue();
    return process().exitValue();
  }
}
