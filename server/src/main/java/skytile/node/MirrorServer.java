package skytile.node;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.security.Tokens;
import skytile.limit.MemoryShare;
import skytile.limit.SpillFiles;
import skytile.limit.StreamLimits;
import skytile.mirror.Mirror;
import skytile.mirror.Rewind;
import skytile.node.settings.Address;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.register.RegisterStore;
import skytile.serve.api.TimelineRoutes;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.catalogs.CatalogKeeper;
import skytile.serve.catalogs.CatalogRoutes;
import skytile.serve.feed.HttpUpstream;
import skytile.serve.feed.MirrorRoutes;
import skytile.serve.feed.PresentHistory;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.HttpServer;
import skytile.serve.http.Route;
import skytile.serve.topics.CopiedCounts;
import skytile.serve.topics.SurveyTopics;
import skytile.serve.topics.TopicSettings;
import skytile.store.replica.TileSettings;
import skytile.store.replica.Tiling;
import skytile.store.shard.SegmentStore;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;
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
   * @param kafkaAddress what Kafka's consumers are told, if not the address that they have reached
   * @param embedsKafka whether it also listens where release 4's embedded brokers did
   * @param rewinds whether it first gives up what the upstream lacks
   */
  public record Options(
      List<URI> upstreams,
      SSLContext trust,
      InetSocketAddress address,
      Optional<SslContext> https,
      int connections,
      long keptBytes,
      int headLogNights,
      TopicSettings topics,
      Optional<Address> kafkaAddress,
      boolean embedsKafka,
      boolean warmsUp,
      boolean rewinds) {}

  /** Begins the line that it logs once it has its port. */
  public static final String LISTENS = "the mirror listens at";

  private static final Logger LOG = LoggerFactory.getLogger(MirrorServer.class);
  private static final TileSettings TILES =
      new TileSettings(96L << 20, Duration.ofMinutes(10), 16L << 20);

  private static final int EMBEDDED_PORT_ABOVE = 9;

  private MirrorServer() {}

  /** Returns once it listens. It then runs until the process ends. */
  public static void start(DataFolder folder, Options options) throws IOException {
    Ports.requireFree("the mirror", options.address());
    Tokens tokens = tokens(folder.root().resolve("secrets"));
    SpillFiles.keepIn(folder.root(), 0);
    ProcessMetrics metrics = new ProcessMetrics(folder.root().toFile());
    World world = new RealWorld("", NodeMain::halt).world();
    HttpUpstream upstream =
        new HttpUpstream(options.upstreams(), options.trust(), new FolderDisk(folder.register()));
    if (options.rewinds()) {
      PresentHistory judge = PresentHistory.among(upstream);
      Rewind.run(world, storage(folder), judge::digestAsOf, () -> setAside(folder.shards()));
    }
    Mirror mirror =
        new Mirror(
            world,
            storage(folder),
            folder.heads(options.headLogNights()),
            folder.catalogs(),
            upstream,
            new Mirror.Config(
                options.connections(),
                options.keptBytes(),
                TILES,
                StreamLimits.at(MemoryShare.PROCESS_MIB),
                Version.NUMBER,
                options.address()));
    var catalogs =
        new CatalogKeeper(
            mirror.follower().catalogs(),
            () -> heardDeclarations(mirror),
            file -> upstream.file(CatalogRoutes.COPIES + file),
            folder.root().toFile()::getUsableSpace,
            System::nanoTime);
    mirror.awaitCatalogs(catalogs::waitingFor);
    mirror.start();
    Tiling.labelOnceProved(
        world, mirror.ledger(), mirror.follower().tiles(), new FolderDisk(folder.shards()));
    catalogs.start();
    CopiedCounts.keep(mirror.ledger(), folder.counts(), upstream::file);
    KafkaService kafka =
        KafkaService.ofMirror(
            world, mirror.follower(), options, folder, upstream::file, catalogs::wake);
    Frontend frontend =
        new Frontend(
            world, mirror.follower(), metrics, folder, kafka, options.warmsUp(), Optional.empty());

    addMetrics(metrics, mirror);
    List<Route> routes =
        frontend.routes(
            Stream.concat(
                    MirrorRoutes.refusingUploads().stream(), SurveyTopics.refusingOrders().stream())
                .toList(),
            reads -> MirrorRoutes.asOfMirror(mirror.ledger(), reads));
    var server =
        new HttpServer(
            options.address(),
            options.https().map(only -> _ -> only),
            tokens,
            routes.stream().map(route -> guarded(ifWhole(route, mirror), options)).toList(),
            () -> TimelineRoutes.headers(mirror.ledger()),
            HttpLimits.DEFAULT,
            kafka.guests());
    if (options.embedsKafka()) {
      server.alsoListenAt(
          new InetSocketAddress(
              InetAddress.ofLiteral(Address.LOOPBACK),
              options.address().getPort() + EMBEDDED_PORT_ABOVE));
    }
    LOG.info(LISTENS + " {}:{}", options.address().getHostString(), options.address().getPort());
    if (!options.address().getAddress().isLoopbackAddress()) {
      KernelSettings.warnIfMissing();
    }
  }

  private static SurveyDeclarations heardDeclarations(Mirror mirror) {
    return mirror
        .ledger()
        .heardOutlook()
        .map(it -> new SurveyDeclarations(it.outlook().declarations()))
        .orElseThrow(() -> new Unavailable("the mirror has not heard from its upstream"));
  }

  private static Route ifWhole(Route route, Mirror mirror) {
    return route.path().equals(BackupRoutes.PATH + "head")
        ? route.handledBy(
            call -> {
              mirror.requireFitForBackup();
              return route.handler().handle(call);
            })
        : route;
  }

  private static Route guarded(Route route, Options options) {
    boolean isInTheClear =
        options.https().isEmpty() && !options.address().getAddress().isLoopbackAddress();
    return isInTheClear && route.access() == Route.Access.ADMIN
        ? route.needing(Route.Access.LOCAL_ADMIN)
        : route;
  }

  static Mirror.Storage storage(DataFolder folder) {
    Disk register = new FolderDisk(folder.register());
    return new Mirror.Storage(
        register,
        new RegisterStore(register, RegisterStore.PAGE_ROWS),
        new FolderDisk(folder.exposures()),
        new SegmentStore(new FolderDisk(folder.shards())));
  }

  private static void setAside(Path shards) {
    Disk root = new FolderDisk(shards.resolve("..").normalize());
    String name = String.valueOf(shards.getFileName());
    String aside = name + ".aside-" + Instant.now().getEpochSecond();
    root.rename(name, aside);
    root.syncFolder();
    LOG.warn("the old shards are now in {}. Delete that folder once you can do without it", aside);
  }

  /**
   * The administration token guards backups and the list of subscribers, and a mirror uses no
   * other. One that is there is never replaced, since others hold copies of it.
   */
  private static Tokens tokens(Path secrets) throws IOException {
    Tokens tokens = new Tokens(secrets);
    if (Files.notExists(tokens.file(Tokens.Role.ADMIN))) {
      LOG.info("making a new token in {}", tokens.file(Tokens.Role.ADMIN));
      return Tokens.create(FolderDisk.make(secrets));
    }
    try {
      tokens.check(Tokens.Role.ADMIN);
    } catch (BadInput unusable) {
      NodeMain.halt(
          new BadInput(
              unusable.getMessage() + "\nOr delete the file, and the mirror makes a new token."));
    }
    return tokens;
  }

  /** It gives none of a cluster's metrics, which would hide or raise that cluster's alarms. */
  private static void addMetrics(ProcessMetrics metrics, Mirror mirror) {
    metrics.gauge(
        "mirror.ready",
        "Whether this mirror holds all that the cluster had 15 s ago",
        () -> mirror.ledger().isBehind() ? 0 : 1);
    metrics.gauge(
        "mirror.age.seconds",
        "How long ago the cluster last had no more than this mirror holds",
        () -> mirror.age().map(age -> age.toMillis() / 1e3).orElse(Double.NaN));
    metrics.gauge(
        "mirror.last.published",
        "The last exposure that all of this mirror's shards have",
        () -> mirror.ledger().lastWatermarks().lastPublished());
  }
}
