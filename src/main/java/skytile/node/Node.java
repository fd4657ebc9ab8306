package skytile.node;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import skytile.http.HttpLimits;
import skytile.http.HttpServer;
import skytile.security.NodeIdentity;
import skytile.security.Tls;
import skytile.world.World;

/** One running node: its logic, joined to real disks, sockets and threads. */
final class Node {
  private final DataFolder data;
  private final HttpServer http;

  Node(Settings settings, Consumer<Throwable> onBug) throws IOException {
    settings.tokens().check();
    data = DataFolder.open(settings);
    Ports.requireFree(settings);
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Metrics.addRegistry(meters);
    World world = RealWorld.create(onBug);
    http =
        new HttpServer(
            settings.listenAt(settings.self().port()),
            https(settings),
            settings.tokens(),
            Health.routes(() -> world.loop().execute(() -> {}), () -> {}, meters),
            HttpLimits.DEFAULT);
  }

  void stop() throws IOException {
    http.close();
    data.close();
  }

  private static Optional<SslContext> https(Settings settings) throws IOException {
    NodeIdentity shown = settings.httpsIdentity();
    return settings.usesHttps()
        ? Optional.of(Tls.https(shown.certificate(), shown.key()))
        : Optional.empty();
  }
}
