package skytile.node;

import com.sun.management.OperatingSystemMXBean;
import io.netty.handler.ssl.SslContext;
import io.netty.util.Mapping;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Timeouts;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.security.Tls;
import skytile.cluster.security.Tokens;
import skytile.cluster.transport.Addressee;
import skytile.cluster.transport.TlsNetwork;
import skytile.limit.SpillFiles;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.access.ClusterLedger;
import skytile.save.raft.LogState;
import skytile.save.raft.RatisLog;
import skytile.save.register.RegisterStore;
import skytile.serve.api.CameraRoutes;
import skytile.serve.api.ColumnRoutes;
import skytile.serve.api.MemberRoutes;
import skytile.serve.api.PointingRoute;
import skytile.serve.api.PublicApi;
import skytile.serve.api.RejoinRoute;
import skytile.serve.api.TimelineRoutes;
import skytile.serve.api.UnitsRoutes;
import skytile.serve.api.WithdrawalRoute;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.LoadCheck;
import skytile.serve.catalogs.CatalogPeers;
import skytile.serve.catalogs.CatalogRoutes;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.HttpServer;
import skytile.serve.http.Route;
import skytile.serve.topics.SurveyTopics;
import skytile.store.replica.Tiling;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.ReadTimes;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * One running node: its logic, joined to real disks, sockets and threads. It is crash-only: nothing
 * is closed at the end, so every stop takes the recovery path that a crash needs anyway.
 */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration HAND_OVER_LIMIT = Duration.ofSeconds(1);
  private static final Duration CHARTER_POLL = Duration.ofMillis(100);

  private final Settings settings;
  private final World world;
  private final RatisLog log;
  private final Services services;
  private final Frontend frontend;

  Node(Settings settings, DataFolder data, Consumer<Throwable> onBug) throws IOException {
    this.settings = settings;
    settings.tokens().check();
    Optional<Mapping<String, SslContext>> https = https();

    Ports.requireFree(settings);
    data.requireNoLoadUnderWay();
    SpillFiles.keepIn(data.root(), Wiring.reserveBytes(settings));
    Disk shards = new FolderDisk(data.shards());
    Store store = new SegmentStore(shards, Wiring.reserveBytes(settings));
    Tiling.require(store, settings.charter());
    boolean warmsUp = settings.get(Setting.WARM_UP) && !endsAnOutage(settings, shards);
    Member self = settings.self();
    ProcessMetrics metrics = new ProcessMetrics(data.root().toFile());
    world = new RealWorld("", onBug).world();
    log = new RatisLog(world, network(self.logPort()), Wiring.log(settings, data));
    CatalogShelf shelf = data.catalogs();
    Disk root = new FolderDisk(data.root());
    Wiring.inheritSenders(shards, root);
    services =
        new Services(
            world,
            network(self.peerPort()),
            store,
            new RegisterStore(new FolderDisk(data.register()), RegisterStore.PAGE_ROWS),
            new FolderDisk(data.exposures()),
            root,
            data.heads(settings.get(Setting.HEAD_LOG_NIGHTS)),
            shelf,
            _ -> log,
            Wiring.services(settings, shards));
    services.peers().health().disclose(ReadTimes.OF_PROCESS);
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    services
        .peers()
        .health()
        .effort()
        .measure(system::getProcessCpuTime, system.getAvailableProcessors());
    var catalogs =
        new CatalogPeers(
            services.peers(), services.ledger(), shelf, store::spareBytes, world.queries());
    services.start(
        LoadCheck.start(world, services.peers(), services.ledger(), settings.founders(), shards),
        catalogs.keeper()::addTo);
    catalogs.keeper().start();
    Tiling.labelOnceProved(world, services.ledger(), services.follower().tiles(), shards);
    KafkaService kafka =
        KafkaService.ofNode(world, services, settings, data, catalogs.keeper()::wake);
    frontend =
        new Frontend(
            world,
            services.follower(),
            metrics,
            data,
            kafka,
            warmsUp,
            Optional.of(settings.identity()).filter(_ -> settings.members().size() > 1));
    new NodeMetrics(metrics, settings, world.loop(), services);
    world.loop().execute(this::checkCharter);
    world
        .loop()
        .every(
            Timeouts.HEARTBEAT,
            () -> services.ledger().map().map(ClusterMap::members).ifPresent(log::hearOf));
    var server =
        new HttpServer(
            settings.listenAt(self.port()),
            https,
            settings.tokens(),
            routes(shards, kafka.topics(), new CatalogRoutes(services.ledger(), shelf, catalogs)),
            () -> TimelineRoutes.headers(services.ledger()),
            HttpLimits.DEFAULT,
            kafka.guests());
    if (settings.embedsKafka()) {
      server.alsoListenAt(
          new InetSocketAddress(
              InetAddress.ofLiteral(Address.LOOPBACK), settings.brokerAddress().port()));
    }
    LOG.info("node {} listens on {}, for {}", self.id(), settings.listenHost(), settings.url());
    if (!Settings.isLoopback(settings.listenHost())) {
      KernelSettings.warnIfMissing();
    }
  }

  /** The whole survey waits for a lone node's first start after a promotion or a restore. */
  private static boolean endsAnOutage(Settings settings, Disk shards) throws IOException {
    return settings.members().size() == 1
        && LogState.of(DataFolder.logOf(settings)) == LogState.FOUNDED
        && BackupContents.read(shards).flatMap(BackupContents::fork).isPresent();
  }

  /** Hands over the lead before a planned stop, which spares the others an election. */
  void standDown() {
    LOG.info("stopping");

    services
        .standDown()
        .orTimeout(HAND_OVER_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  private List<Route> routes(Disk shards, SurveyTopics topics, CatalogRoutes catalogs) {
    ClusterLedger ledger = services.ledger();
    List<Route> own = new ArrayList<>(new MemberRoutes(ledger).routes());
    own.addAll(PublicApi.ingest(ledger, services.heartbeat()::leastMemoryMib));
    own.addAll(CameraRoutes.orders(ledger));
    own.add(ColumnRoutes.declaring(ledger));
    own.add(UnitsRoutes.stating(ledger));
    own.addAll(catalogs.orders());
    own.addAll(topics.orders(ledger, settings.tokens()));
    own.add(new WithdrawalRoute(ledger, frontend.lookups()).route());
    own.add(TimelineRoutes.reopening(ledger));
    own.add(PointingRoute.of(services.pointings()::announce));
    FirstLoads loads =
        new FirstLoads(world, services.peers(), shards, Wiring.firstMap(settings).voters());
    own.add(
        RejoinRoute.of(
            new GoOnProcedure(world, services.peers(), log, ledger, services.registers(), loads)
                ::run));
    return frontend.routes(own, UnaryOperator.identity()).stream()
        .map(route -> route.path().equals(Health.READY) ? needingItsToken(route) : route)
        .toList();
  }

  /** A node that cannot check the telescope's token takes no upload. */
  private Route needingItsToken(Route ready) {
    return ready.handledBy(
        call -> {
          Optional<String> problem = settings.tokens().problem(Tokens.Role.INGEST);
          if (problem.isPresent()) {
            throw new Unavailable(problem.get());
          }
          return ready.handler().handle(call);
        });
  }

  /**
   * Stops the node if its settings differ from those that the log was founded with, which are the
   * ones in force. Its replicas may differ, since they can rise while it is away.
   */
  private void checkCharter() {
    Optional<Charter> founded = services.ledger().map().map(ClusterMap::charter);
    if (founded.isEmpty()) {
      world.loop().schedule(CHARTER_POLL, this::checkCharter);
    } else if (!founded.get().equals(settings.charter().withReplicas(founded.get().replicas()))) {
      throw new BadInput(
          "%s says %s, but the cluster was founded with %s, which cannot change"
              .formatted(settings.file(), settings.charter(), founded.get()));
    }
  }

  private TlsNetwork network(int port) throws IOException {
    Addressee self = new Addressee(settings.get(Setting.CLUSTER_ID), settings.nodeId());
    return new TlsNetwork(settings.listenAt(port), settings.identity(), self);
  }

  private Optional<Mapping<String, SslContext>> https() throws IOException {
    NodeIdentity shown = settings.httpsIdentity();
    return settings.usesHttps()
        ? Optional.of(Tls.https(shown.certificate(), shown.key(), settings.identity()))
        : Optional.empty();
  }
}
