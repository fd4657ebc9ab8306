package skytile.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import skytile.cluster.security.Tokens;
import skytile.node.settings.Settings;
import skytile.save.access.ClusterStatus;
import skytile.save.access.Heartbeat;
import skytile.save.access.LedgerClient;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * What a node tells Prometheus of its cluster. A scrape reads only what the node has already heard.
 */
final class NodeMetrics {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final ProcessMetrics metrics;
  private final PromiseMetrics promise;
  private final NewObjectLeaps leaps = new NewObjectLeaps();
  private final int self;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final Heartbeat heartbeat;
  private volatile ClusterStatus status;
  private volatile int missingChips;
  private volatile Optional<ClusterStatus> fromQuorum = Optional.empty();

  NodeMetrics(ProcessMetrics metrics, Settings settings, Scheduler loop, Services services) {
    this.metrics = metrics;
    this.promise = new PromiseMetrics(metrics.registry());
    this.self = settings.nodeId();
    this.loop = loop;
    this.ledger = services.ledger();
    this.heartbeat = services.heartbeat();
    this.status = ledger.lastStatus();

    gauge("last.saved", "The id of the last saved exposure", () -> status.watermarks().lastSaved());
    gauge(
        "last.published",
        "The id of the last published exposure",
        () -> status.watermarks().lastPublished());
    gauge(
        "backlog.exposures",
        "Exposures that are saved and not published",
        () -> status.watermarks().backlog());
    gauge(
        "backlog.max.exposures",
        "The backlog at which exposures are refused",
        services.saves()::maxBacklog);
    gauge(
        "last.decision.seconds",
        "How long the leader took to decide the last exposure",
        services.resolver()::lastDecisionSeconds);
    gauge("has.leader", "1 if this node hears a leader", () -> status.leader() >= 0 ? 1 : 0);
    gauge("is.leader", "1 if this node is the leader", () -> status.leader() == self ? 1 : 0);
    leaderGauge(
        "nodes.unreachable",
        "Nodes that are down or catching up",
        all -> all.nodes().stream().filter(n -> !n.reachable()).count());
    leaderGauge(
        "shards.degraded", "Shards with some replica missing", all -> all.tiles().degraded());
    leaderGauge(
        "shards.unavailable",
        "Shards with no replica that answers",
        all -> all.tiles().unavailable());
    leaderGauge(
        "unsaved.wait.seconds",
        "The longest that an exposure has waited for chips or for its previous",
        all -> all.waiting().stream().mapToDouble(it -> it.seconds()).max().orElse(0));
    leaderGauge(
        "missing.chips", "The chips that the last published exposure lacks", _ -> missingChips);
    Tokens tokens = settings.tokens();
    gauge(
        "uploads.refused",
        "1 if too few voters can write to their disks, or this node cannot read its token",
        () ->
            tokens.problem(Tokens.Role.INGEST).isPresent()
                ? 1
                : fromQuorum.map(all -> all.flow().takesUploads() ? 0.0 : 1.0).orElse(Double.NaN));
    leaderGauge(
        "new.objects.leap.exposure",
        "The latest night's last exposure that founded far more objects than is usual in its field",
        _ -> leaps.latest());
    loop.execute(
        () -> {
          services.controller().onPublished(promise::count);
          loop.every(PERIOD, this::refresh);
        });
  }

  /** The leader alone knows every node's health, so it alone reports that. */
  private void refresh() {
    ClusterStatus heard = ledger.lastStatus();
    status = heard;
    heartbeat.timeliness().ifPresent(promise::hear);
    if (heard.leader() == self) {
      leaps.follow(ledger, heard.watermarks().lastPublished(), Thread::startVirtualThread);
      Futures.listen(
          ledger.latestPublished(1),
          last -> last.forEach(it -> missingChips = it.missingChips().size()),
          _ -> {});
      Futures.listen(
          loop,
          ledger.status(),
          fresh -> fromQuorum = Optional.of(fresh),
          _ -> fromQuorum = Optional.empty());
    } else {
      fromQuorum = Optional.empty();
    }
  }

  private void leaderGauge(String name, String help, ToDoubleFunction<ClusterStatus> value) {
    gauge(name, help, () -> fromQuorum.map(value::applyAsDouble).orElse(Double.NaN));
  }

  private void gauge(String name, String help, Supplier<Number> value) {
    metrics.gauge(name, help, value);
  }
}
