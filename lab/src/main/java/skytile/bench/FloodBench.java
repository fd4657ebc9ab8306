package skytile.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.exposure.Exposure;
import skytile.filter.Watchlist;
import skytile.survey.Player;
import skytile.telescope.Uploads;
import skytile.world.BadInput;

/**
 * Times the telescope and one live subscriber while others flood a public route. All of them use
 * the leader, which has the most to do. Each exposure lengthens the field's histories, so the usual
 * times are taken anew before each flood.
 */
public final class FloodBench {
  private static final int WARM_UPS = 20;
  private static final long PAUSE_MILLIS = 200;
  private static final double MOST_FOR_SAVING = 1.5;
  private static final double MOST_FOR_READING = 2;

  /** The readers with which the link's rate is measured. */
  private static final int LINK_READERS = 8;

  /**
   * One exposure, in seconds.
   *
   * @param published from the acknowledgment until it was decided and in the tiles
   * @param read from the acknowledgment until the subscriber had all of it
   */
  private record Times(double upload, double published, double read, long bytes) {}

  private final FloodOptions options;
  private final Client client;
  private final FloodFixtures.Operator operator;
  private final PrintWriter out;
  private final Bench.Past past;
  private long last;
  private int node;
  private boolean isRight = true;

  public FloodBench(
      FloodOptions options, Client client, FloodFixtures.Operator operator, PrintWriter out) {
    this.operator = operator;
    this.options = options;
    this.client = client;
    this.out = out;
    BadInput.require(
        options.scale >= 0.001 && options.scale <= 10, "--scale must be from 0.001 to 10");
    BadInput.require(options.exposures >= 1, "--exposures must be at least 1");
    BadInput.require(
        options.clients.stream().allMatch(count -> count >= 1 && count <= 2000),
        "--clients must be from 1 to 2000");
    BenchOptions field = new BenchOptions();
    field.scale = options.scale;
    past = Bench.past(Case.ORDINARY, field, 0, 0);
  }

  /** Says whether the subscriber got every alert, and each flood's request was legal and served. */
  public boolean run() throws IOException, InterruptedException, ExecutionException {
    last = past.fill(client);
    node = client.status().json().required("leader").asInt() % client.endpoints().nodes().size();
    FloodRequests requests = requests(past.exposure().apply(past.last()));
    List<String> names =
        options.floods.isEmpty() ? List.copyOf(requests.kinds.keySet()) : options.floods;
    BadInput.require(
        requests.kinds.keySet().containsAll(names),
        "the floods are " + String.join(", ", requests.kinds.keySet()));

    play(Math.min(WARM_UPS, 4 * options.exposures));
    Times first = medians(play(options.exposures));
    double linkSeconds = PlainSockets.seconds(LINK_READERS, first.bytes()) / LINK_READERS;
    out.printf(
        Locale.ROOT,
        "at first: upload %.3f s, published %.3f s, read %.3f s; plain sockets %.3f s a reader%n"
            + "flood          clients  upload  published    read  its share  usual, s  worst, s"
            + "    MB/s  first, s  answers%n",
        first.upload(),
        first.published(),
        first.read(),
        linkSeconds);
    int misses = 0;
    for (String name : names) {
      for (int clients : options.clients) {
        Times usual = medians(play(options.exposures));
        Flooder kind = Objects.requireNonNull(requests.kinds.get(name)).apply(last);
        double share =
            kind.isLive() ? (clients + 1) * linkSeconds * usual.bytes() / first.bytes() : 0;
        misses += time(name, kind, clients, usual, share) ? 0 : 1;
        Thread.sleep((long) (1000 * options.leadSeconds)); // Its last requests end.
      }
    }
    out.printf(
        "missed: %s of %s%ncheck: %s%n",
        misses,
        names.size() * options.clients.size(),
        isRight ? "all right" : "WRONG, so these figures mean nothing");
    return isRight;
  }

  private FloodRequests requests(Exposure field) throws InterruptedException {
    long object = 0;
    for (int row = 0, longest = -1; row < Math.min(20, field.size()); row++) {
      var alert = client.json("/v1/alerts/" + field.alertId(row));
      if (alert.required("nHistory").asInt() > longest) {
        longest = alert.required("nHistory").asInt();
        object = alert.required("objectId").asLong();
      }
    }
    int rows = (int) (Watchlist.MAX_POSITIONS * Math.min(1, options.scale));
    return new FloodRequests(field, object, rows, new FloodFixtures(operator, field, rows / 5));
  }

  /** Prints one line, of multiples of the usual times, and says whether those met the targets. */
  private boolean time(String name, Flooder kind, int clients, Times usual, double shareSeconds)
      throws InterruptedException, ExecutionException {
    URI target = client.endpoints().nodes().get(node);
    long startNanos = System.nanoTime();
    try (Flood flood = new Flood(kind, clients, client.endpoints(), target)) {
      Thread.sleep((long) (1000 * options.leadSeconds));
      List<Times> all = play(options.exposures);
      Times got = medians(all);
      double megabytes = flood.bytes() * 1e3 / (System.nanoTime() - startNanos);
      double firstAnswer = flood.firstAnswerSeconds();
      isRight &= !Double.isNaN(firstAnswer);
      Map<Integer, Long> statuses = flood.statuses();
      isRight &=
          statuses.keySet().stream().noneMatch(it -> it / 100 == 4 && it != 408 && it != 429);
      boolean isMet =
          got.upload() <= MOST_FOR_SAVING * usual.upload()
              && got.published() <= MOST_FOR_SAVING * usual.published()
              && got.read() <= Math.max(MOST_FOR_READING * usual.read(), shareSeconds);
      out.printf(
          Locale.ROOT,
          "%-14s %7d %7.2f %10.2f %7.2f %10s %9.2f %9.2f %7.0f %9.1f  %s%s%n",
          name,
          clients,
          got.upload() / usual.upload(),
          got.published() / usual.published(),
          got.read() / usual.read(),
          kind.isLive() ? String.format(Locale.ROOT, "%.2f", shareSeconds / usual.read()) : "",
          usual.read(),
          all.stream().mapToDouble(it -> it.upload() + it.read()).max().orElseThrow(),
          megabytes,
          firstAnswer,
          statuses,
          isMet ? "" : "  MISSED");
      return isMet;
    }
  }

  private List<Times> play(int exposures) throws InterruptedException, ExecutionException {
    List<Times> all = new ArrayList<>();
    try (Client leader = new Client(client.endpoints().only(node))) {
      while (all.size() < exposures) {
        all.add(play(leader, past.exposure().apply(++last)));
        Thread.sleep(PAUSE_MILLIS);
      }
    }
    return all;
  }

  private static Times medians(List<Times> all) {
    return new Times(
        median(all, Times::upload),
        median(all, Times::published),
        median(all, Times::read),
        all.getLast().bytes());
  }

  private Times play(Client leader, Exposure exposure)
      throws InterruptedException, ExecutionException {
    Upload upload = Uploads.avro(exposure);
    String id = Long.toString(exposure.id());
    CompletableFuture<Void> connected = new CompletableFuture<>();
    RawSubscriber subscriber =
        new RawSubscriber(leader, leader.endpoints().nodes(), 0, Map.of("from", id, "until", id));
    FutureTask<StreamTally> reading =
        new FutureTask<>(
            () -> {
              try {
                return subscriber.read(() -> connected.complete(null));
              } finally {
                connected.complete(null);
              }
            });
    Thread.ofPlatform().daemon().start(reading);
    connected.get();
    long sentNanos = System.nanoTime();
    new Player(_ -> upload, leader::save).play(exposure.id(), exposure.id());
    long savedNanos = System.nanoTime();
    StreamTally tally = reading.get();
    isRight &= tally.sum().alerts() == exposure.size();
    RoundRunner.awaitPublished(client, exposure.id());
    return new Times(
        (savedNanos - sentNanos) / 1e9,
        client.json("/v1/exposures/" + id).required("waitSeconds").asDouble(),
        (tally.nanosAt(tally.sum().alerts()) - savedNanos) / 1e9,
        tally.bytes());
  }

  private static double median(List<Times> all, ToDoubleFunction<Times> step) {
    return Percentiles.of(all.stream().mapToDouble(step)).median();
  }
}
