package skytile.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import skytile.bench.BenchOptions.Victim;
import skytile.client.Client;
import skytile.deployment.LocalCluster;
import skytile.exposure.Exposure;
import skytile.survey.Player;
import skytile.telescope.Uploads;
import skytile.world.BadInput;

/**
 * Times what a failed node costs Kafka's consumers, and holds that to the manual's figures. The
 * time runs from the fault until a consumer has all of an exposure that was sent after it.
 */
public final class KafkaPauseBench {
  private static final Duration AFTER_A_KILL = Duration.ofSeconds(5);
  private static final Duration AFTER_A_FREEZE = Duration.ofSeconds(15);

  private final FailoverOptions options;
  private final Client client;
  private final LocalCluster local;
  private final Victim victim;
  private final PrintWriter out;
  private final Bench.Past past;
  private final List<CountingConsumer> consumers = new ArrayList<>();
  private long last;
  private long alerts;

  public KafkaPauseBench(
      FailoverOptions options, Client client, Optional<LocalCluster> local, PrintWriter out) {
    options.check(client.endpoints().nodes().size(), local.isPresent());
    this.options = options;
    this.client = client;
    this.out = out;
    victim = options.victim().orElseThrow(() -> new BadInput("--kafka needs --kill or --pause"));
    this.local = local.orElseThrow();
    BadInput.require(client.endpoints().ca().isEmpty(), "--kafka needs a cluster without HTTPS");
    BenchOptions field = new BenchOptions();
    field.scale = options.scale;
    past = Bench.past(Case.ORDINARY, field, 0, 0);
  }

  /** Says whether every consumer had every alert in time. */
  public boolean run() throws IOException, InterruptedException, ExecutionException {
    last = past.fill(client);
    try {
      seat();
      play();
      double worst = 0;
      for (int turn = 0; turn < options.exposures / 2; turn++) {
        worst = Math.max(worst, playWithFault());
        play();
      }
      long limit = (options.kill == null ? AFTER_A_FREEZE : AFTER_A_KILL).toSeconds();
      out.printf(
          Locale.ROOT,
          "longest pause: %.2f s, %s %d s%n",
          worst,
          worst < limit ? "within" : "which has MISSED",
          limit);
      return worst < limit;
    } finally {
      consumers.forEach(CountingConsumer::close);
    }
  }

  private void seat() {
    String brokers = local.urls().stream().map(URI::getAuthority).collect(joining(","));
    for (String protocol : List.of("classic", "consumer")) {
      consumers.add(new CountingConsumer(brokers, Map.of("group.protocol", protocol), true));
    }
    consumers.add(new CountingConsumer(brokers, Map.of(), false));
    out.println("node   classic  consumer    assign");
  }

  private double playWithFault() throws IOException, InterruptedException, ExecutionException {
    int node = FailoverBench.nodeOf(victim, client);
    Processes.Trap trap = new Processes(local).new Trap(node, options.kill != null);
    try {
      trap.spring();
      List<Double> pauses = play();
      out.printf(
          Locale.ROOT,
          "%4d  %s%n",
          node,
          pauses.stream()
              .map(it -> String.format(Locale.ROOT, "%8.2f", it))
              .collect(joining("  ")));
      return pauses.stream().max(Double::compare).orElseThrow();
    } finally {
      trap.undo();
    }
  }

  private List<Double> play() throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    Exposure exposure = past.exposure().apply(++last);
    alerts += exposure.keys().length;
    new Player(_ -> Uploads.avro(exposure), client::save).play(last, last);
    List<Double> seconds = new ArrayList<>();
    for (CountingConsumer consumer : consumers) {
      seconds.add((consumer.awaitCount(alerts) - startNanos) / 1e9);
    }
    return seconds;
  }
}
