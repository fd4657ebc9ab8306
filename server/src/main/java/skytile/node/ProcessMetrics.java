package skytile.node;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/** What any process that serves the survey tells Prometheus, whether it is a node or a mirror. */
final class ProcessMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** It is made before the parts that count, whose earlier counts it would miss. */
  ProcessMetrics(File disk) {
    Metrics.addRegistry(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmGcMetrics().bindTo(registry);
    bindProcessor();
    Stream.of("delivery", "sender", "http-live", "query", "slow-sender", "http-query")
        .forEach(this::bindPool);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    Gauge.builder("skytile.build.info", () -> 1)
        .description("This node's release")
        .tag("version", Version.NUMBER)
        .register(registry);
    gauge("disk.free.bytes", "Free space on the data disk", disk::getUsableSpace);
    gauge("disk.size.bytes", "The size of the data disk", disk::getTotalSpace);
  }

  MeterRegistry registry() {
    return registry;
  }

  void gauge(String name, String help, Supplier<Number> value) {
    Gauge.builder("skytile." + name, value).description(help).register(registry);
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

  /** Pools' threads last as long as the process, so the sum for each never falls. */
  private void bindPool(String pool) {
    FunctionCounter.builder(
            "skytile.pool.cpu.seconds",
            ManagementFactory.getThreadMXBean(),
            threads ->
                Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                        .filter(it -> it != null && it.getThreadName().startsWith(pool + "-"))
                        .mapToLong(it -> Math.max(0, threads.getThreadCpuTime(it.getThreadId())))
                        .sum()
                    / 1e9)
        .description("The CPU time of the threads that deliver alerts and answer queries")
        .tag("pool", pool)
        .register(registry);
  }

  Route route(Runnable beforeEach) {
    return Route.get(
            "/metrics",
            _ -> {
              beforeEach.run();
              return Response.text("text/plain; version=0.0.4", registry.scrape());
            })
        .asVital();
  }
}
