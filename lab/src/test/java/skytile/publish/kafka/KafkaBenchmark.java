package skytile.publish.kafka;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.bench.Bench;
import skytile.bench.BenchOptions;
import skytile.bench.Case;
import skytile.bench.Rig;
import skytile.client.Client;
import skytile.deployment.LocalCluster;

/**
 * Times the topic {@code alerts} beside a bare producer, on three new nodes and three new brokers.
 * docs/internals/kafka-publisher.md has the command.
 */
final class KafkaBenchmark {
  /** A round of each is about a gigabyte. */
  enum Load {
    SHORT(Case.RATE, 40_000, 1, 60, 2.5),
    SMALL_EXPOSURES(Case.RATE, 5000, 1, 400, 20),
    CROWDED(Case.PACED, 100_000, 45, 5, 1),
    LONG(Case.PACED, 5000, 1000, 5, 1);

    final Case sky;
    final int detections;
    final int meanHistory;
    final int exposuresARound;
    final double perSecond;

    Load(Case sky, int detections, int meanHistory, int exposuresARound, double perSecond) {
      this.sky = sky;
      this.detections = detections;
      this.meanHistory = meanHistory;
      this.exposuresARound = exposuresARound;
      this.perSecond = perSecond;
    }
  }

  @Parameters List<Load> loads = List.of(Load.values());

  /** Multiplies the exposures of a round. */
  @Option(names = "--length")
  double length = 1;

  /** Multiplies the detections of an exposure. */
  @Option(names = "--scale")
  double scale = 1;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--rounds")
  int rounds = 3;

  @Option(names = "--scratch")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  /** The launcher of another build. */
  @Option(names = "--build")
  Optional<Path> build = Optional.empty();

  @Option(names = "--set")
  Map<String, String> settings = Map.of();

  public static void main(String[] args) throws Exception {
    KafkaBenchmark benchmark = new KafkaBenchmark();
    new CommandLine(benchmark).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(args);
    for (Load load : benchmark.loads) {
      benchmark.run(load);
    }
  }

  private void run(Load load) throws Exception {
    try (StockBrokers brokers = new StockBrokers(scratch);
        Rig rig = new Rig(scratch, build, 3, 0)) {
      Bench.Past past = past(load);
      KafkaSettings kafka =
          new KafkaSettings(UUID.randomUUID(), brokers.addresses(), Map.of(), List.of(), 1, 1);
      Map<String, String> all = new HashMap<>(settings);
      all.put("kafka", brokers.addresses());
      all.put("kafka-from", String.valueOf(past.last() + 1));
      LocalCluster cluster = rig.found(all);
      List<ProcessHandle> nodes = new ArrayList<>();
      for (var node : cluster.nodes()) {
        nodes.add(node.process().orElseThrow());
      }
      try (Client client = rig.client();
          KafkaRounds timed = new KafkaRounds(load, past, client, nodes, kafka)) {
        timed.run(rounds, exposuresARound(load));
      }
    }
  }

  private int exposuresARound(Load load) {
    return (int) Math.ceil(length * load.exposuresARound);
  }

  private Bench.Past past(Load load) {
    // Short histories stay short only if the exposures are spread over many fields.
    int fields = load.sky == Case.RATE ? Math.clamp(2L * exposuresARound(load) / 5, 1, 200) : 1;
    BenchOptions options =
        CommandLine.populateCommand(
            new BenchOptions(),
            "--history=HIT",
            "--seed=" + seed,
            "--scale=" + scale,
            "--fields=" + fields,
            "--detections=" + load.detections,
            "--mean-history=" + load.meanHistory);
    return Bench.past(load.sky, options, 0, 0);
  }
}
