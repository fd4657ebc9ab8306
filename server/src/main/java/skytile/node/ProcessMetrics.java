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
import java.util.Set;
import java.util.function.Supplier;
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

  Route route() {
    return Route.get("/metrics", _ -> Response.text("text/plain; version=0.0.4", registry.scrape()))
        .asVital();
  }
}
