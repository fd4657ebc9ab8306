package skytile.node;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.cluster.Timeouts;
import skytile.follow.SurveyFollower;
import skytile.limit.MemoryShare;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.publish.topic.CountingProgress;
import skytile.publish.topic.NodeCountFolders;
import skytile.publish.topic.ServedTopics;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.LedgerStateMachine;
import skytile.serve.coordinator.CommitRoutes;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.serve.coordinator.CoordinatorStore;
import skytile.serve.coordinator.FileCoordinatorStore;
import skytile.serve.coordinator.LoggedCommits;
import skytile.serve.coordinator.LoggedCoordinatorStore;
import skytile.serve.coordinator.MirroredCommits;
import skytile.serve.http.Guests;
import skytile.serve.http.Route;
import skytile.serve.kafka.BrokerRoster;
import skytile.serve.kafka.BrokerView;
import skytile.serve.kafka.Departures;
import skytile.serve.kafka.HeardView;
import skytile.serve.kafka.KafkaFront;
import skytile.serve.kafka.MemberShares;
import skytile.serve.kafka.SharedRefusals;
import skytile.serve.topics.SurveyTopics;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;
import skytile.world.World;

/** Joins the parts by which a node or a mirror answers Kafka's consumers. */
final class KafkaService {
  private final SurveyTopics topics;

  private final KafkaFront front;
  private final LedgerClient ledger;
  private final CommitRoutes commits;

  private KafkaService(
      SurveyFollower follower,
      NodeCountFolders counts,
      SharedRefusals refusals,
      Supplier<BrokerView> view,
      Departures departures,
      MemberShares shares,
      CoordinatorStore store,
      CommitRoutes commits,
      BooleanSupplier leads,
      Runnable onDeclared) {

    this.commits = commits;
    ledger = follower.ledger();
    topics =
        new SurveyTopics(ledger, follower.subscriptions(), counts, follower.catalogs(), onDeclared);
    ServedTopics served = topics.served();
    var groups =
        new ConsumerGroups(
            store,
            ConsumerGroups.USUAL_MAX_BYTES,
            MemoryShare.PROCESS_MIB,
            served,
            () -> leads.getAsBoolean() && served.isLoaded());
    front =
        new KafkaFront(
            follower.peers().self(),
            view,
            departures,
            shares,
            served,
            topics::refresh,
            groups,
            topics.groups(),
            refusals);
  }

  /** The log's leader makes the view, and coordinates the consumer groups. */
  static KafkaService ofNode(
      World world, Services services, Settings settings, DataFolder data, Runnable onDeclared) {
    int self = settings.nodeId();
    Address address = settings.kafkaAddress();
    var view =
        new HeardView(
            world.loop(),
            services.ledger(),
            new BrokerView.Broker(self, address.host(), address.port(), false));
    LedgerStateMachine log = services.stateMachine();
    String clusterId = settings.get(Setting.CLUSTER_ID).toString();
    new BrokerRoster(world.loop(), services.peers(), log, clusterId, view::last);
    Supplier<List<Integer>> live =
        () ->
            view.last().stream()
                .flatMap(it -> it.live().stream())
                .map(BrokerView.Broker::id)
                .toList();
    var kafka =
        new KafkaService(
            services.follower(),
            new NodeCountFolders(data.counts(), services.peers(), live),
            SharedRefusals.among(services.peers(), live),
            view::current,
            view.departures(),
            MemberShares.among(services.peers(), live),
            new LoggedCoordinatorStore(world, log),
            new CommitRoutes(new LoggedCommits(services.peers(), log, services.ledger()), it -> it),
            () -> log.term() != 0,
            onDeclared);
    services
        .peers()
        .handle(
            NodeCountFolders.GetCountPages.class,
            ask ->
                CompletableFuture.supplyAsync(
                    () ->
                        kafka
                            .topics
                            .served()
                            .pagesOf(UUID.fromString(ask.topic()), ask.firstPage()),
                    world.queries()));
    kafka.topics.startOnNode(services.ledger(), settings.topics());
    world.loop().execute(() -> view.start(kafka::asNow, kafka.topics::hearOf));
    return kafka;
  }

  /** A mirror is a cluster of one. */
  static KafkaService ofMirror(
      World world,
      SurveyFollower follower,
      MirrorServer.Options options,
      DataFolder data,
      Function<String, byte[]> upstream,
      Runnable onDeclared) {
    int self = follower.peers().self();
    Address address =
        options
            .kafkaAddress()
            .orElse(new Address(BrokerView.AS_REACHED, options.address().getPort()));
    var only = new BrokerView.Broker(self, address.host(), address.port(), true);
    var view = new BrokerView(data.owner().toString(), List.of(only), self);
    var store = new FileCoordinatorStore(() -> new FolderDisk(data.consumers()));
    var copied =
        new MirroredCommits(new FolderDisk(data.root()), upstream, follower.ledger()::lastTimeline);
    copied.start();
    var kafka =
        new KafkaService(
            follower,
            new NodeCountFolders(data.counts(), follower.peers(), List::of),
            SharedRefusals.among(follower.peers(), List::of),
            () -> view,
            new Departures(world.loop()::nanoTime),
            MemberShares.among(follower.peers(), List::of),
            store,
            new CommitRoutes(copied, store::addTo),
            () -> true,
            onDeclared);
    kafka.topics.startOnMirror(new FolderDisk(data.root()), options.topics());
    Runnable hear =
        () ->
            follower
                .ledger()
                .heardOutlook()
                .ifPresent(it -> kafka.topics.hearOf(it.outlook().mark()));
    world.loop().execute(() -> world.loop().every(Timeouts.HEARTBEAT, hear));
    return kafka;
  }

  SurveyTopics topics() {
    return topics;
  }

  List<Route> commitRoutes() {
    return commits.routes();
  }

  /** Throws {@link Unavailable} unless consumers get new alerts from here. */
  void requireReady() {
    ledger.requireFitToStream(Long.MAX_VALUE);
    front.requireServing();
    Optional<CountingProgress.Trouble> trouble = topics.served().trouble();
    if (trouble.isPresent()) {
      throw new Unavailable("this node " + trouble.get().why());
    }
  }

  /** For the status, as this node has heard them. */
  List<String> problems() {
    try {
      return front.view().get().brokers().stream()
          .map(it -> it.id() == front.self() ? asNow(it) : it)
          .filter(it -> !it.trouble().isEmpty())
          .map(
              it ->
                  "Node %s %s, so it gives Kafka's consumers no new alerts of that."
                      .formatted(it.id(), it.trouble()))
          .toList();
    } catch (Unavailable noLeader) {
      return List.of();
    }
  }

  Guests guests() {
    return new Guests(topics.groups()::allowanceOf, Optional.of(front));
  }

  /** A node that cannot count gives up its partitions. */
  private BrokerView.Broker asNow(BrokerView.Broker self) {
    Optional<CountingProgress.Trouble> trouble = topics.served().trouble();
    return self.reporting(
        isFit() && trouble.filter(CountingProgress.Trouble::isStuck).isEmpty(),
        trouble.map(CountingProgress.Trouble::why).orElse(""));
  }

  private boolean isFit() {
    try {
      ledger.requireFitToStream(Long.MAX_VALUE);
      return topics.served().isLoaded();
    } catch (Unavailable unfit) {
      return false;
    }
  }
}
