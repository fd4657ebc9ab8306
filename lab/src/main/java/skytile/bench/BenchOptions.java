package skytile.bench;

import static skytile.world.BadInput.require;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.client.Client;

/** How a case is run. */
public final class BenchOptions {
  enum History {
    HIT,
    ALL
  }

  enum Victim {
    LEADER,
    OTHER
  }

  @Option(
      names = "--full",
      paramLabel = "N",
      description = "Subscribers to the whole stream. By default 1; 300 for fan-out; 20 for night.")
  @Nullable Integer full;

  @Option(
      names = "--filtered",
      paramLabel = "N",
      description =
          "Subscribers with a filter of their own, which takes 1%% on average. By default 0; 280"
              + " for night, slow-readers and returning; 16 for json. In paced and rate they are an"
              + " uneven population, by default of 5000 and 0.")
  @Nullable Integer filtered;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description =
          "One more whole stream, read in this many parts. Without --full, by default 8 for paced"
              + " and 12 for rate.")
  int parts;

  @Option(
      names = "--exposures",
      paramLabel = "N",
      description =
          "How many to time. By default 5; 3 for fan-out; 40 for backlog; 100 for sustained; 1200"
              + " for night; 10 for slow-readers; 3 for json and object-replay; 4 for returning; 16"
              + " million detections for rate.")
  @Nullable Integer exposures;

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description =
          "First send this many exposures at once, and time them until they are published.")
  int backlog;

  @Option(
      names = "--warm-ups",
      paramLabel = "N",
      description = "Exposures before those, which are shown and checked but not counted.")
  int warmUps = 2;

  @Option(
      names = "--interval",
      paramLabel = "SECONDS",
      description =
          "The pause before each exposure; for night and slow-readers, the time from one to the"
              + " next.")
  double intervalSeconds = 0.5;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Picks the sky, the detections and the filters.")
  long seed = 1;

  @Option(
      names = "--history",
      paramLabel = "hit|all",
      description =
          "Which objects get histories: all, as on a real sky, or only those that will be hit,"
              + " which loads sooner and halves the cost of reading.")
  History history = History.ALL;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the detections and objects of a field.")
  double scale = 1;

  @Option(names = "--no-coverage", description = "Send no coverage, so that no alert has a limit.")
  boolean noCoverage;

  @Option(
      names = "--fields",
      paramLabel = "N",
      description =
          "The fields that are visited. By default 20 for night, 40 for backlog, 1 for paced, and"
              + " for rate those of 1.6 million detections.")
  @Nullable Integer fields;

  @Option(
      names = "--age",
      paramLabel = "SECONDS",
      description =
          "Subscribers connect so long before the first timed exposure, and keep their connections."
              + " Exposures then set out an interval apart. Give minutes on a far link.")
  double ageSeconds;

  @Option(
      names = "--past-visits",
      paramLabel = "N",
      description = "Visits to each field before the night or the backlog, four days apart.")
  int pastVisits = 45;

  @Option(
      names = "--visits",
      paramLabel = "N",
      description =
          "Past visits to the field. By default 1000 for aged, and 4000 for object-replay.")
  @Nullable Integer visits;

  @Option(
      names = "--away",
      paramLabel = "SECONDS",
      description = "How long after the last exposure that they miss the returning come back.")
  double awaySeconds = 22;

  @Option(
      names = "--spread",
      description = "The returning resume at points spread evenly over what they may have missed.")
  boolean spread;

  @Option(
      names = "--meanwhile",
      paramLabel = "N",
      description =
          "New exposures, an interval apart, from the moment that the returning are back.")
  int meanwhile;

  @Option(
      names = "--cold",
      description =
          "Drop the cluster's files from the page cache before each exposure, or before a"
              + " continuous run.")
  boolean cold;

  @Option(
      names = "--cgroup",
      paramLabel = "DIR",
      description =
          "With --cold: a blkio cgroup of version 1 that you may write to. Each node gets a child"
              + " of it, which counts its reads and holds them to --disk.")
  @Nullable Path cgroup;

  @Option(
      names = "--disk",
      paramLabel = "MB_S",
      description = "With --cgroup: how fast each node may read.")
  int diskMbPerSecond = 250;

  @Option(
      names = "--announce",
      paramLabel = "SECONDS",
      description =
          "Announce each pointing this long before its exposure; in a continuous run, the later"
              + " ones as the exposure before is saved.")
  @Nullable Double announceSeconds;

  @Option(
      names = "--kill",
      paramLabel = "leader|other",
      description =
          "Kill a node during each exposure, each time a little later after the acknowledgment; or"
              + " once, in the largest exposure of a continuous run's second half; or halfway"
              + " through paced and rate.")
  @Nullable Victim kill;

  @Option(
      names = "--pause",
      paramLabel = "leader|other",
      description = "The same, but freeze the node.")
  @Nullable Victim pause;

  @Option(
      names = "--look-ups",
      description = "Also time look-ups of alerts, light curves and 1-arcminute cones meanwhile.")
  boolean lookUps;

  @Option(
      names = "--after-exposure",
      paramLabel = "ID",
      description =
          "Use a cluster that is not empty: the benchmark's exposures are those after this one."
              + " Those already saved are not loaded again.")
  @Nullable Long afterExposure;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description =
          "Spread the subscribers over this many machines, which all run the same command but for"
              + " --client.")
  int clients = 1;

  @Option(
      names = "--client",
      paramLabel = "I",
      description = "Which of them this is. Client 0 sends the exposures.")
  int client;

  @Mixin PaceOptions pace = new PaceOptions();

  public void validate() {
    pace.validate();
    require(scale >= 0.001 && scale <= 3, "--scale must be from 0.001 to 3");
    require(client >= 0 && client < clients, "--client must be from 0 to below --clients");
    require(exposures == null || exposures > 0, "--exposures must be at least 1");
    require(
        (full == null || full >= 0) && (filtered == null || filtered >= 0) && parts >= 0,
        "a number of subscribers cannot be negative");
    require(
        warmUps >= 0 && pastVisits >= 0 && intervalSeconds >= 0 && afterExposure() >= 0,
        "--warm-ups, --past-visits, --interval and --after-exposure cannot be negative");
    require(awaySeconds >= 0 && meanwhile >= 0, "--away and --meanwhile cannot be negative");
    require(announceSeconds == null || announceSeconds >= 0, "--announce cannot be negative");
    require(visits == null || visits >= 1, "--visits must be at least 1");
    require(diskMbPerSecond >= 1, "--disk must be at least 1");
    require(backlog >= 0, "--backlog cannot be negative");
    require(backlog == 0 || clients == 1, "--backlog takes no --clients");
    require(cgroup == null || cold, "--cgroup needs --cold");
    require(ageSeconds >= 0, "--age cannot be negative");
    require(fields == null || fields >= 1, "--fields must be at least 1");
    require(kill == null || pause == null, "give --kill or --pause, not both");
    require(victim().isEmpty() || warmUps > 0, "a fault needs a warm-up, to learn the usual wait");
    require(victim().isEmpty() || !lookUps, "look-ups go to every node, so none may fail");
  }

  int replayVisits() {
    return visits == null ? 4000 : visits;
  }

  long afterExposure() {
    return afterExposure == null ? 0 : afterExposure;
  }

  Optional<Victim> victim() {
    return Optional.ofNullable(kill == null ? pause : kill);
  }

  /** The node that is to fail now. */
  Optional<Integer> victim(Client client) throws InterruptedException {
    if (victim().isEmpty()) {
      return Optional.empty();
    }
    int leader = client.status().json().required("leader").asInt();
    int nodes = client.endpoints().nodes().size();
    return victim().map(who -> who == Victim.LEADER ? leader : (leader + 1) % nodes);
  }

  /** What sets this run apart from the plain one, for its report. */
  String conditions() {
    return (parts > 0 ? ", a stream in " + parts + " parts" : "")
        + (pace.overlap ? ", overlapping fields" : "")
        + (pace.light ? ", light alerts" : "")
        + (pace.columns > 0
            ? ", %s columns, %s in histories".formatted(pace.columns, pace.historyColumns)
            : "")
        + (clients > 1 ? ", client " + client + " of " + clients : "")
        + (allHistories() ? "" : ", histories only for those that are hit")
        + (ageSeconds > 0 ? ", connections " + ageSeconds + " s old" : "")
        + (noCoverage ? ", no coverage" : "")
        + (cold ? ", cold" : "")
        + (cgroup == null ? "" : ", disks of " + diskMbPerSecond + " MB/s")
        + (announceSeconds == null ? "" : ", announced " + announceSeconds + " s ahead")
        + victim()
            .map(
                who ->
                    (kill == null ? ", pausing " : ", killing ")
                        + (who == Victim.LEADER ? "the leader" : "another node"))
            .orElse("");
  }

  boolean allHistories() {
    return history == History.ALL;
  }

  int scaled(int count) {
    return (int) Math.round(count * scale);
  }
}
