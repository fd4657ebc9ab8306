package skytile.cli;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import skytile.client.Endpoints;
import skytile.cluster.security.Tls;
import skytile.deployment.NodeJvm;
import skytile.heads.HeadLog;
import skytile.mirror.feed.FeedReader;
import skytile.node.DataFolder;
import skytile.node.KafkaHandover;
import skytile.node.MirrorServer;
import skytile.node.NodeMain;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.publish.feed.SliceRange;
import skytile.serve.topics.TopicSettings;
import skytile.world.BadInput;

@Command(
    name = "mirror",
    description =
        "Keep your own copy of the survey, in the foreground, and serve its alerts and look-ups.")
final class MirrorCommand extends Subcommand implements Callable<Integer> {
  /** Set once this process has become a JVM with a node's options. */
  private static final String TUNED = "skytile.mirror.tuned";

  /**
   * The launcher names the JDK's cache of the classes that a start loads, which halves its time.
   */
  private static final String CLASSES = "skytile.mirror.classes";

  @Spec private CommandSpec command = CommandSpec.create();

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "A node or another mirror to follow. Without one it serves what it holds.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The mirror's own folder.")
  private Path dir = Path.of("");

  @Option(
      names = "--port",
      required = true,
      paramLabel = "PORT",
      description = "Where it serves HTTP.")
  private int port;

  @Option(names = "--listen", paramLabel = "ADDRESS", description = "The address to serve on.")
  private String listen = "127.0.0.1";

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The PEM certificate to trust for HTTPS.")
  private @Nullable Path ca;

  @Option(
      names = "--certificate",
      paramLabel = "FILE",
      description = "Serve HTTPS, with this PEM chain.")
  private @Nullable Path certificate;

  @Option(names = "--key", paramLabel = "FILE", description = "The certificate's private key.")
  private @Nullable Path key;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "How many carry the feed, from all upstreams together.")
  private int connections = FeedReader.DEFAULT_CONNECTIONS;

  @Option(
      names = "--keep-gib",
      paramLabel = "GIB",
      description = "How much of the feed is kept for mirrors that follow this one.")
  private int keepGib = 16;

  @Option(
      names = "--head-log-nights",
      paramLabel = "NIGHTS",
      description =
          "For how many nights the fields of alerts are kept, for filters and late readers.")
  private String headLogNights = String.valueOf(HeadLog.DEFAULT_NIGHTS);

  @Option(
      names = "--memory-mib",
      paramLabel = "MIB",
      description = "The memory that it stays within.")
  private int memoryMib = 4096;

  @Option(
      names = "--kafka",
      paramLabel = "embedded",
      description = "Also answer Kafka's consumers at PORT + 9, on loopback.")
  private String kafka = "";

  @Option(
      names = "--kafka-address",
      paramLabel = "HOST:PORT",
      description =
          "What Kafka's consumers are told, if not the IP address that they have reached.")
  private @Nullable String kafkaAddress;

  @Option(
      names = "--kafka-topics",
      paramLabel = "TOPICS",
      description = "Filtered topics beside 'alerts', as 'NAME: CONDITION; NAME: CONDITION'.")
  private String kafkaTopics = "";

  @Option(names = "--kafka-partitions", paramLabel = "N", description = "Those of a new topic.")
  private String kafkaPartitions = "8";

  @Option(
      names = "--kafka-from",
      paramLabel = "EXPOSURE",
      description = "Where a new topic starts.")
  private String kafkaFrom = "1";

  @Option(
      names = "--kafka-handover",
      paramLabel = "EXPOSURE",
      description = "The first that the brokers lack, to which an earlier release published.")
  private @Nullable String kafkaHandover;

  /** Only release 4 reads it, and it may stay in a service's options through the upgrade. */
  @SuppressWarnings("unused")
  @Option(names = "--kafka-client-file", hidden = true)
  private @Nullable Path kafkaClientFile;

  @Option(names = "--no-warm-up", description = "Be ready sooner, and slower at first.")
  private boolean skipsWarmUp;

  @Option(
      names = "--rewind",
      description = "First give up the exposures past the last one in common with the upstream.")
  private boolean rewinds;

  @Override
  public Integer call() throws IOException, InterruptedException, NoSuchAlgorithmException {
    check();
    SSLContext trust = trust();
    if (!Boolean.getBoolean(TUNED)) {
      List<String> arguments = command.root().commandLine().getParseResult().expandedArgs();
      List<String> options = new ArrayList<>(List.of("-D" + TUNED + "=true"));
      ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
          .filter(option -> option.startsWith("-D"))
          .forEach(options::add);
      Optional.ofNullable(System.getProperty(CLASSES))
          .map(cache -> List.of("-XX:AOTCache=" + cache, "-Xlog:aot*=off,cds*=off,class+path=off"))
          .ifPresent(options::addAll);
      NodeJvm.become(memoryMib, !skipsWarmUp, options, Main.class, arguments);
    }
    Thread.setDefaultUncaughtExceptionHandler((_, bug) -> NodeMain.halt(bug));
    NodeMain.obeyLifetime();
    NodeMain.loadCodecs();
    try (DataFolder folder = openFolder()) {
      MirrorServer.start(folder, options(trust));
      new CountDownLatch(1).await();
    } catch (BadInput refusal) {
      NodeMain.halt(refusal); // with the status that keeps a service manager from trying again
    }
    return 0;
  }

  private void check() {
    BadInput.require(port >= 1 && port <= 65_535, "--port must be from 1 to 65535, not " + port);
    BadInput.require(
        connections >= 1 && connections <= SliceRange.SLICES,
        "--connections must be from 1 to %s, not %s".formatted(SliceRange.SLICES, connections));
    BadInput.require(memoryMib >= 512, "--memory-mib must be at least 512, not " + memoryMib);
    var _ = topics();
    var _ = kafkaAddress();
    var _ = Setting.KAFKA.parse(kafka);
    var _ = Setting.HEAD_LOG_NIGHTS.parse(headLogNights);
    BadInput.require(keepGib >= 0, "--keep-gib must be at least 0, not " + keepGib);
    BadInput.require((certificate == null) == (key == null), "--certificate and --key go together");
    BadInput.require(!rewinds || !urls.isEmpty(), "--rewind needs the --url to compare with");
  }

  /** Also refuses a URL that is no node's. */
  private SSLContext trust() throws NoSuchAlgorithmException {
    return urls.isEmpty()
        ? SSLContext.getDefault()
        : new Endpoints(urls, Optional.empty(), Optional.ofNullable(ca)).tls();
  }

  private MirrorServer.Options options(SSLContext trust) throws IOException {
    return new MirrorServer.Options(
        urls,
        trust,
        new InetSocketAddress(listen, port),
        certificate == null || key == null
            ? Optional.empty()
            : Optional.of(Tls.https(certificate, key)),
        connections,
        (long) keepGib << 30,
        Setting.HEAD_LOG_NIGHTS.parse(headLogNights),
        topics(),
        kafkaAddress(),
        kafka.equals(Settings.EMBEDDED_KAFKA),
        !skipsWarmUp,
        rewinds);
  }

  private DataFolder openFolder() throws IOException {
    KafkaHandover.require(kafka, dir, topics());
    return DataFolder.ofMirror(dir);
  }

  private TopicSettings topics() {
    return new TopicSettings(
        Setting.KAFKA_TOPICS.parse(kafkaTopics),
        Setting.KAFKA_PARTITIONS.parse(kafkaPartitions),
        Setting.KAFKA_FROM.parse(kafkaFrom),
        Optional.ofNullable(kafkaHandover).map(Setting.KAFKA_HANDOVER::parse));
  }

  private Optional<Address> kafkaAddress() {
    return Optional.ofNullable(kafkaAddress).map(Setting.KAFKA_ADDRESS::parse);
  }
}
