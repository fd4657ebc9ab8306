package skytile.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.security.NodeIdentity;
import skytile.follow.SurveyFollower;
import skytile.publish.lookup.Lookups;
import skytile.publish.stream.Streams;
import skytile.save.access.LedgerClient;
import skytile.serve.api.PublicApi;
import skytile.serve.api.RegistryRoutes;
import skytile.serve.api.StreamRoutes;
import skytile.serve.api.Subscribers;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.catalogs.CatalogRoutes;
import skytile.serve.feed.FeedRoutes;
import skytile.serve.http.Route;
import skytile.serve.kafka.KafkaFront;
import skytile.serve.topics.SurveyTopics;
import skytile.world.World;

/**
 * What a node and a mirror both show the world: the public routes, backups, the feed, probes and
 * metrics. Making one starts the warm-up.
 */
final class Frontend {
  private static final Logger LOG = LoggerFactory.getLogger(Frontend.class);

  private final World world;
  private final SurveyFollower follower;
  private final CompletableFuture<Void> warm;
  private final Lookups lookups;

  private final ProcessMetrics metrics;
  private final KafkaService kafka;

  Frontend(
      World world,
      SurveyFollower follower,
      ProcessMetrics metrics,
      DataFolder data,
      KafkaService kafka,
      boolean warmsUp,
      Optional<NodeIdentity> amongPeers) {
    this.world = world;
    this.follower = follower;
    this.metrics = metrics;
    this.kafka = kafka;
    Streams streams = follower.streams();
    warm =
        warmsUp
            ? CompletableFuture.runAsync(
                    () -> warmUp(data.rehearsal(), streams, amongPeers),
                    Thread.ofPlatform().name("warm-up")::start)
                .thenCompose(_ -> follower.tiles().shards().sky().prepared())
            : CompletableFuture.completedFuture(null);
    lookups = new Lookups(follower.ledger(), follower.replicas(), streams, world.queries());
    metrics.gauge("streams.open", "This node's subscribers", streams::openStreams);
    metrics.gauge(
        "delivery.late.seconds",
        "How late this server itself is in handing alerts to readers that keep up",
        () -> follower.sender().lateness().toMillis() / 1e3);
    metrics.gauge(
        "stream.unsent.bytes",
        "The memory that streams' unsent blocks keep alive",
        follower.sender()::unsentBytes);
    metrics.gauge(
        "head.log.bytes", "What the head log takes of the disk", follower.heads()::diskBytes);
    metrics.gauge(
        "spool.bytes",
        "What the histories for late readers take of the disk",
        follower.spool()::bytes);
    metrics.gauge(
        "objects.table.bytes",
        "What the table of objects takes of the disk",
        follower.objectTables()::diskBytes);
    metrics.gauge(
        "objects.table.unsaved.bytes",
        "The changes to that table that are only in memory",
        follower.objectTables()::heapBytes);
  }

  /**
   * All the routes.
   *
   * @param reads may change the routes that read the survey
   */
  List<Route> routes(List<Route> own, UnaryOperator<List<Route>> reads) {
    SurveyTopics survey = kafka.topics();
    LedgerClient ledger = follower.ledger();
    ReplicaCalls replicas = follower.replicas();
    Route catalogFiles = CatalogRoutes.copying(follower.catalogs());
    Subscribers subscribers = new Subscribers();
    subscribers.hear(ledger.lastTimeline());
    ledger.onTimeline(() -> subscribers.hear(ledger.lastTimeline()));
    return Stream.of(
            new Health(follower.peers().self(), world.loop(), ledger, warm, kafka::requireReady)
                .routes(),
            List.of(metrics.route(subscribers::refreshMetrics)),
            own,
            BackupRoutes.routes(ledger, replicas),
            new FeedRoutes(follower.feed(), ledger, replicas, subscribers)
                .routes(catalogFiles, survey.countPages()),
            List.of(catalogFiles),
            kafka.commitRoutes(),
            reads.apply(List.of(CatalogRoutes.listing(ledger))),
            new RegistryRoutes(survey::inAvro, ledger::freshRecipe).routes(),
            reads.apply(survey.readingRoutes()),
            reads.apply(
                new StreamRoutes(
                        follower.streams(),
                        follower.sender(),
                        subscribers,
                        ledger,
                        follower.catalogs())
                    .routes().stream().map(survey.groups()::counting).toList()),
            reads.apply(PublicApi.reading(ledger, lookups, kafka::problems)))
        .flatMap(List::stream)
        .toList();
  }

  /** A failed warm-up, as on a full disk, only makes the first exposures slower. */
  private static void warmUp(Path scratch, Streams streams, Optional<NodeIdentity> amongPeers) {
    if (Boolean.getBoolean(NodeMain.CLAIM_MEMORY)) {
      streams.claimMemory();
    }
    try {
      long startNanos = System.nanoTime();
      KafkaFront.warmUp();
      WarmUp.play(scratch, WarmUp.LIMIT, _ -> {});
      if (amongPeers.isPresent()) {
        WarmUpCalls.play(amongPeers.get(), WarmUp.LIMIT.minusNanos(System.nanoTime() - startNanos));
      }
      LOG.info("warmed up");
    } catch (IOException
        | ExecutionException
        | TimeoutException
        | InterruptedException
        | RuntimeException e) {
      LOG.warn("the warm-up was cut short: {}", e.toString());
    }
  }

  Lookups lookups() {
    return lookups;
  }
}
