package skytile.telescope;

import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import skytile.world.BadInput;

/** What a watcher tells Prometheus, for as long as its process lives. */
public final class WatcherMetrics {
  private WatcherMetrics() {}

  public static void serve(String address, Watcher watcher) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Gauge.builder("skytile.watcher.held.seconds", watcher.report()::heldSeconds)
        .description("How long the folder's queue has waited with nothing saved; 0 if it is empty")
        .register(registry);
    Gauge.builder("skytile.watcher.refused", watcher.report()::refused)
        .description("How many manifests are left unsent without holding up the others")
        .register(registry);
    try {
      URI at = URI.create("http://" + (address.contains(":") ? "" : "127.0.0.1:") + address);
      HttpServer server = HttpServer.create(new InetSocketAddress(at.getHost(), at.getPort()), 0);
      server.createContext(
          "/metrics",
          exchange -> {
            try (exchange) {
              exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
              exchange.sendResponseHeaders(200, 0);
              registry.scrape(exchange.getResponseBody());
            }
          });
      server.setExecutor(Thread::startVirtualThread);
      server.start();
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInput(
          "cannot serve --metrics at '%s', which must be a free [HOST:]PORT: %s"
              .formatted(address, e.getMessage()));
    }
  }
}
