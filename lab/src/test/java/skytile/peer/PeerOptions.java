package skytile.peer;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The load, named as for {@code skytile bench}, and the peer's tuning. */
final class PeerOptions {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  @Parameters(paramLabel = "CASE", description = "ordinary, crowded, deep, year-ten or rate.")
  List<String> cases = List.of("ordinary");

  @Option(
      names = "--subscribers",
      split = ",",
      paramLabel = "FULL[+FILTERED]",
      description = "The audiences to time, one after another, such as 1,20,20+280.")
  List<String> audiences = List.of("1");

  @Option(names = "--exposures", description = "How many to time for each audience.")
  int exposures = 5;

  @Option(names = "--warm-ups", description = "Exposures before those, which are not counted.")
  int warmUps = 2;

  @Option(names = "--rehearsal", description = "Alerts to send first, to warm the JVMs.")
  int rehearsalAlerts = 1_200_000;

  @Option(names = "--seed", description = "Picks the sky, the detections and the filters.")
  long seed = 1;

  @Option(names = "--scale", description = "Multiplies the detections and objects of a field.")
  double scale = 1;

  @Option(names = "--history", description = "hit or all: which objects get deep histories.")
  String history = "all";

  @Option(
      names = "--checkpoint",
      description = "Checkpoint before each exposure, as would happen between visits to a field.")
  boolean checkpoint;

  @Option(
      names = "--span-bytes",
      description = "The bytes of a light curve in one row; 1 gives a row for each detection.")
  int spanBytes = 1024;

  @Option(names = "--connections", description = "To PostgreSQL.")
  int connections = CORES;

  @Option(names = "--chunk", description = "The detections in one query.")
  int chunk = 400;

  @Option(names = "--partitions", description = "Of the topic with all alerts.")
  int partitions = 12;

  @Option(names = "--producers", description = "Kafka producers.")
  int producers = 12;

  @Option(names = "--fetchers", description = "A subscriber's connections to each broker.")
  int fetchers = 1;

  @Option(
      names = "--lanes",
      description =
          "1, 2 or 4: how many fields of rate are worked on at once. They share out the"
              + " connections, partitions and producers.")
  int lanes = 4;

  @Option(names = "--buffers-mib", description = "PostgreSQL's shared buffers.")
  int buffersMib = 12_288;

  @Option(names = "--broker-mib", description = "The heap of each broker.")
  int brokerMib = 1024;

  @Option(names = "--base-port", description = "The first of seven ports. By default a free one.")
  Integer basePort;

  @Option(names = "--scratch", description = "Where the data goes. It should be on a real disk.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
}
