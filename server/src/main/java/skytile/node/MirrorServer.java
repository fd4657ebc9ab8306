package skytile.node;

import skytile.world.FolderDisk;
import skytile.world.Disk;
import skytile.world.BadInput;
import skytile.store.shard.SegmentStore;
import skytile.save.register.RegisterStore;
import java.util.UUID;
import java.util.Set;
import java.nio.file.Path;
import java.nio.file.NoSuchFileException;
import java.nio.file.Files;
import java.nio.channels.FileChannel;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.security.Tokens;
import skytile.limit.MemoryShare;
import skytile.mirror.Mirror;
import skytile.mirror.Rewind;
import skytile.publish.kafka.KafkaSettings;
import skytile.publish.kafka.Publisher;
import skytile.publish.kafka.Topic;
import skytile.publish.lookup.Lookups;
import skytile.publish.stream.StreamLimits;
import skytile.save.access.LedgerClient;
import skytile.serve.api.PublicApi;
import skytile.serve.api.RegistryRoutes;
import skytile.serve.api.StreamRoutes;
import skytile.serve.api.Subscribers;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.feed.FeedRoutes;
import skytile.serve.feed.HttpUpstream;
import skytile.serve.feed.MirrorRoutes;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.HttpServer;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.store.replica.TileSettings;
import skytile.world.World;

/**
 * One running mirror: its logic, joined to real disks, sockets and threads. As with a node, a crash
 * is its only way of stopping.
 */
public final class MirrorServer {
  /**
   * A mirror's options.
   *
   * @param trust for upstreams that use HTTPS
   * @param https makes the mirror's own routes HTTPS
   * @param rewinds whether it first gives up what the upstream lacks
   */
  public record Options(
      List<URI> upstreams,
      SSLContext trust,
      InetSocketAddress address,
      Optional<SslContext> https,
      int connections,
      long keptBytes,
      Optional<KafkaSettings> kafka,
      boolean warmsUp,
      boolean rewinds) {}

  private static final Logger LOG = LoggerFactory.getLogger(MirrorServer.class);
  private static final TileSettings TILES =
      new TileSettings(96L << 20, Duration.ofSeconds(60), 16L << 20);

  private MirrorServer() {}

  /** Returns once it listens. It then runs until the process ends. */
  public static void start(DataFolder folder, Options options) throws IOException {
    Ports.requireFree("the mirror", options.address());
    Tokens tokens = tokens(folder.root().resolve("secrets"));
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Metrics.addRegistry(registry);
    World world = new RealWorld("", NodeMain::halt).world();
    HttpUpstream upstream =
        new HttpUpstream(options.upstreams(), options.trust(), new FolderDisk(folder.register()));
    if (options.rewinds()) {
      Rewind.run(world, storage(folder), upstream::digestAsOf);
    }
    StreamLimits limits = StreamLimits.at(MemoryShare.PROCESS_MIB);
    Mirror mirror =
        new Mirror(
            world,
            storage(folder),
            upstream,
            new Mirror.Config(
                options.connections(),
                options.keptBytes(),
                TILES,
                limits,
                Version.NUMBER,
                options.address()));
    CompletableFuture<Void> warm =
        Node.warmUp(options.warmsUp(), folder.rehearsal(), mirror.streams());
    mirror.start();
    LedgerClient ledger = mirror.ledger();
    Optional<Publisher> publisher =
        options
            .kafka()
            .map(kafka -> new Publisher(kafka, mirror.peers(), ledger, mirror.streams()));
    publisher.ifPresent(Publisher::start);
    publisher.ifPresent(
        it -> Runtime.getRuntime().addShutdownHook(new Thread(it::stop, "stand-down")));
    Lookups lookups = new Lookups(ledger, mirror.replicas(), mirror.streams(), world.queries());
    Subscribers subscribers = new Subscribers();
    List<Route> routes =
        Stream.of(
                new Health(0, world.loop(), ledger, warm, publisher).routes(),
                List.of(metrics(registry, ledger), MirrorRoutes.refusingUploads()),
                BackupRoutes.routes(ledger, mirror.replicas()),
                new FeedRoutes(mirror.feed(), ledger, mirror.replicas(), subscribers).routes(),
                new RegistryRoutes(
                        options
                            .kafka()
                            .map(KafkaSettings::topics)
                            .orElse(List.of(Topic.ALL_ALERTS)))
                    .routes(),
                MirrorRoutes.asOfMirror(
                    mirror, new StreamRoutes(mirror.streams(), subscribers).routes()),
                MirrorRoutes.asOfMirror(mirror, PublicApi.reading(ledger, lookups, publisher)))
            .flatMap(List::stream)
            .toList();
    new HttpServer(
        options.address(),
        options.https().map(only -> _ -> only),
        tokens,
        routes,
        HttpLimits.DEFAULT);
    LOG.info(
        "the mirror listens at {}:{}",
        options.address().getHostString(),
        options.address().getPort());
    if (!options.address().getAddress().isLoopbackAddress()) {
      KernelSettings.warnIfMissing();
    }
  }

  private static Mirror.Storage storage(DataFolder folder) {
    Disk register = new FolderDisk(folder.register());
    return new Mirror.Storage(
        register,
        new RegisterStore(register, RegisterStore.PAGE_ROWS),
        new FolderDisk(folder.exposures()),
        new SegmentStore(new FolderDisk(folder.shards())));
  }

  /** The administration token guards backups and the list of subscribers. */
  private static Tokens tokens(Path secrets) throws IOException {
    Tokens tokens = new Tokens(secrets);
    try {
      tokens.check();
      return tokens;
    } catch (NoSuchFileException | BadInput unusable) {
      return Tokens.create(Files.createDirectories(secrets));
    }
  }

  private static Route metrics(PrometheusMeterRegistry registry, LedgerClient ledger) {
    new JvmMemoryMetrics().bindTo(registry);
    Gauge.builder(
            "skytile.mirror.ready",
            () -> ledger.lastStatus().nodes().getFirst().reachable() ? 1 : 0)
        .description("Whether this mirror is in touch with a quorum and has caught up")
        .register(registry);
    Gauge.builder("skytile.mirror.last.published", () -> ledger.lastMarks().lastPublished())
        .description("The last exposure that all of this mirror's shards have")
        .register(registry);
    return Route.get("/metrics", _ -> Response.text("text/plain; version=0.0.4", registry.scrape()))
        .asVital();
  }
}
