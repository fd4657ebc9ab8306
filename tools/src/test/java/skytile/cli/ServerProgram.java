package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** Another maker's server, which a test runs on loopback. */
record ServerProgram(Process process) implements AutoCloseable {
  /** Returns once it listens. */
  static ServerProgram start(int port, String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    while (process.isAlive()) {
      try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
        return new ServerProgram(process);
      } catch (ConnectException _) {
        Thread.sleep(10);
      }
    }
    throw new AssertionError(new String(process.getInputStream().readAllBytes(), UTF_8));
  }

  /** Runs nginx with a file that is meant for its {@code conf.d}. */
  static ServerProgram nginx(Path dir, int port, String site)
      throws IOException, InterruptedException {
    Path file =
        Files.writeString(
            dir.resolve("nginx.conf"),
            """
            daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
            http {
              access_log off; client_body_temp_path tmp; proxy_temp_path tmp;
              fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
              %s
            }
            """
                .formatted(site));
    return start(port, "/usr/sbin/nginx", "-p", dir.toString(), "-c", file.toString());
  }

  @Override
  public void close() {
    process.destroy();
    Process _ = process.onExit().join();
  }
}
