package skytile.node;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.publish.kafka.Publisher;
import skytile.save.access.ClusterStatus;
import skytile.save.access.Heartbeat;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Futures;
import skytile.world.Scheduler;

/** What a node tells Prometheus. A scrape reads only what the node has already heard. */
final class NodeMetrics {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final PrometheusMeterRegistry registry;
  private final PromiseMetrics promise;
  private final int self;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final Heartbeat heartbeat;
  private volatile ClusterStatus status;
  private volatile Optional<ClusterStatus> fromQuorum = Optional.empty();

  NodeMetrics(
      PrometheusMeterRegistry registry,
      Settings settings,
      Scheduler loop,
      Services services,
      Optional<Publisher> publisher) {
    this.registry = registry;
    this.promise = new PromiseMetrics(registry);
    this.self = settings.nodeId();
    this.loop = loop;
    this.ledger = services.survey();
    this.heartbeat = services.heartbeat();
    this.status = ledger.lastStatus();

    new JvmMemoryMetrics().bindTo(registry);
    new JvmGcMetrics().bindTo(registry);
    bindProcessor();
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);

    File disk = settings.path(Setting.DATA_DIR).toFile();
    int maxBacklog = settings.get(Setting.MAX_BACKLOG_EXPOSURES);
    Gauge.builder("skytile.build.info", () -> 1)
        .description("This node's release")
        .tag("version", Version.NUMBER)
        .register(registry);
    gauge("last.saved", "The id of the last saved exposure", () -> status.marks().lastSaved());
    gauge(
        "last.published",
        "The id of the last published exposure",
        () -> status.marks().lastPublished());
    gauge(
        "backlog.exposures",
        "Exposures that are saved and not published",
        () -> status.marks().backlog());
    gauge("backlog.max.exposures", "The backlog at which exposures are refused", () -> maxBacklog);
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
        "uploads.refused",
        "1 if too few voters can write to their disks",
        all -> all.flow().takesUploads() ? 0 : 1);
    gauge("streams.open", "This node's subscribers", services.streams()::openStreams);
    gauge(
        "kafka.stopped",
        "1 on a leader that cannot publish to Kafka",
        () -> publisher.filter(Publisher::isStopped).isPresent() ? 1 : 0);
    gauge("disk.free.bytes", "Free space on the data disk", disk::getUsableSpace);
    gauge("disk.size.bytes", "The size of the data disk", disk::getTotalSpace);
    loop.execute(
        () -> {
          services.controller().onPublished(promise::count);
          loop.every(PERIOD, this::refresh);
        });
  }

  /** Two of Micrometer's names break Prometheus's rules: one has "_count", and one nanoseconds. */
  private void bindProcessor() {
    Set<String> misnamed = Set.of("system.cpu.count", "process.cpu.time");
    new ProcessorMetrics().bindTo(registry);
    misnamed.forEach(name -> registry.find(name).meters().forEach(registry::remove));
    Gauge.builder("system.cpus", Runtime.getRuntime()::availableProcessors)
        .description("The processors that this process may use")
        .register(registry);
    FunctionCounter.builder(
            "process.cpu.seconds",
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class),
            system -> system.getProcessCpuTime() / 1e9)
        .description("The CPU time that this process has used")
        .register(registry);
  }

  Route route() {
    return Route.get("/metrics", _ -> Response.text("text/plain; version=0.0.4", registry.scrape()))
        .asVital();
  }

  /** The leader alone knows every node's health, so it alone reports that. */
  private void refresh() {
    ClusterStatus heard = ledger.lastStatus();
    status = heard;
    heartbeat.timeliness().ifPresent(promise::hear);
    if (heard.leader() == self) {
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
    Gauge.builder("skytile." + name, value).description(help).register(registry);
  }
}
