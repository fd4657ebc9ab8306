package skytile.bench;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.survey.Player;
import skytile.verify.Verifier;
import skytile.world.BadInput;

/**
 * The case scattered, once its past is loaded. Exposures come at a steady pace to a few whole
 * streams and many filters. After a calm time each reader leaves at an exposure of its own, and
 * then all come back at once, so that no two are at the same place.
 *
 * @param readers what the subscribers read: the cluster, or a mirror
 */
record ScatteredRun(
    BenchOptions options,
    NumberedWorkload script,
    Client client,
    Client readers,
    Processes processes,
    PrintWriter out) {
  /** The usual length of a run. Of each 19 exposures, 4 are calm and 5 pass while readers leave. */
  static final double SECONDS = 190;

  private static final double CALM = 4.0 / 19;
  private static final double BACK = 9.0 / 19;
  private static final int SAMPLES = 190;

  /** Each filter takes the objects of 100 of these remainders. */
  private static final int MODULUS = 9973;

  Bench.Result run(long from, int count, Verifier verifier)
      throws IOException, InterruptedException, ExecutionException {
    long until = from + count - 1;
    List<Taste> tastes = tastes();
    BadInput.require(!tastes.isEmpty(), "scattered needs a subscriber");
    List<Upload> uploads =
        LongStream.rangeClosed(from, until).parallel().mapToObj(script::upload).toList();
    SplittableRandom random = new SplittableRandom(options.seed);
    processes.awaitIdle(options.pace.deadlineNanos());
    ScatteredFigures figures;
    List<StreamFollower> followers;
    try (Following following = new Following()) {
      following.connect(
          tastes,
          readers.endpoints(),
          from,
          until,
          () -> from + (long) (count * random.nextDouble(CALM, BACK)));
      out.printf("scattered: timing %s exposures%n", count);
      figures = measure(following, uploads, from);
      var _ = following.await(_ -> true, until, options.pace.deadlineNanos());
      followers = following.end();
    }
    out.println("scattered: checking what was received");
    RoundRunner.awaitPublished(client, until);
    PacedCheck.Verdict verdict =
        new PacedCheck(client, script, followers, System.nanoTime())
            .judge(from, until, verifier, options.pace.verified);
    out.println(verifier.findings());
    List<String> lines = new ArrayList<>();
    lines.add(
        "run: %s nodes, %s subscribers, an exposure each %s s, seed %s%s"
            .formatted(
                client.endpoints().nodes().size(),
                tastes.size(),
                options.intervalSeconds,
                options.seed,
                options.conditions()));
    lines.addAll(figures.lines());
    lines.addAll(verdict.lines());
    return new Bench.Result(lines, verdict.isRight());
  }

  /** All filters differ, none can skip by place, and every other one needs the history. */
  private List<Taste> tastes() {
    int full = requireNonNullElse(options.full, Case.SCATTERED.full);
    List<Taste> all =
        new ArrayList<>(Collections.nCopies(full, Taste.whole(Map.of(), _ -> true, false)));
    for (int n = 0; n < requireNonNullElse(options.filtered, Case.SCATTERED.filtered); n++) {
      int least = n * 35 % (MODULUS - 103);
      String condition =
          "objectId %% %s BETWEEN %s AND %s%s"
              .formatted(MODULUS, least, least + 99, n % 2 == 0 ? "" : " AND nNights > 0");
      var selection =
          Taste.Selection.where(
              condition,
              it -> it.objectId % MODULUS >= least && it.objectId % MODULUS < least + 100);
      all.add(new Taste(Taste.Group.NARROW, selection, false, Taste.Encoding.AVRO, "null", 0));
    }
    return all;
  }

  private ScatteredFigures measure(Following following, List<Upload> uploads, long from)
      throws IOException, InterruptedException, ExecutionException {
    double interval = options.intervalSeconds;
    double seconds = uploads.size() * interval;
    Player telescope =
        new Player(
            id -> uploads.get((int) (id - from)),
            id -> (long) ((id - from) * interval * 1e9),
            client::save,
            _ -> {});
    FutureTask<Boolean> night =
        new FutureTask<>(
            () -> {
              telescope.play(from, from + uploads.size() - 1);
              return true;
            });
    // As in a real night, a field has left the page cache by its next visit.
    double coldSeconds = (Case.SCATTERED.stareFields(options) - 1) * interval;
    double droppedAt = -coldSeconds;
    ScatteredFigures figures = new ScatteredFigures(seconds * CALM, seconds * BACK);
    long startNanos = System.nanoTime();
    Thread.ofPlatform().name("telescope").daemon().start(night);
    for (int sample = 0; sample <= SAMPLES; sample++) {
      double due = seconds * sample / SAMPLES;
      TimeUnit.NANOSECONDS.sleep(startNanos + (long) (due * 1e9) - System.nanoTime());
      Following.Totals totals = following.totals();
      double now = (System.nanoTime() - startNanos) / 1e9;
      List<Double> lags =
          totals.through().stream()
              .map(id -> Math.max(0, now - (id + 1 - from) * interval))
              .toList();
      figures.add(new ScatteredFigures.Sample(now, totals, lags, processes.usage()), out);
      if (due >= seconds * BACK) {
        following.hurry();
      }
      if (options.cold && due - droppedAt >= coldSeconds) {
        droppedAt = due;
        Thread.ofPlatform().name("cold").daemon().start(processes::dropFilesFromCache);
      }
    }
    night.get();
    return figures;
  }
}
