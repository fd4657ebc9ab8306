package skytile.bench;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.survey.Announcer;
import skytile.survey.Player;
import skytile.survey.Player.Receipt;
import skytile.verify.Verifier;
import skytile.world.BadInput;

/**
 * The cases paced and rate, once their past is loaded: one run of exposures to subscribers that
 * stay connected. In rate, all exposures are due at once.
 *
 * @param readers what the subscribers read: the cluster, or a mirror
 */
record PacedRun(
    Case which,
    BenchOptions options,
    NumberedWorkload script,
    Client client,
    Client readers,
    Optional<Processes> processes,
    PrintWriter out) {
  /**
   * What was measured while the clock ran.
   *
   * @param stopNanos when the last prompt subscriber had everything, or patience ran out
   */
  record Measured(
      long startNanos,
      long stopNanos,
      boolean isInTime,
      double intervalSeconds,
      List<Receipt> receipts,
      Optional<Processes.Usage> usage) {}

  Bench.Result run(long firstId, int count, Verifier verifier)
      throws IOException, InterruptedException, ExecutionException {
    long from = firstId + options.warmUps;
    long until = from + count - 1;
    List<Taste> tastes = tastes(firstId);
    BadInput.require(!tastes.isEmpty(), which + " needs a subscriber");
    // Making them later would take cores from the subscribers.
    List<Upload> made =
        LongStream.rangeClosed(firstId, until).parallel().mapToObj(script::upload).toList();
    LongFunction<Upload> uploads = id -> made.get((int) (id - firstId));

    Measured measured;
    List<StreamFollower> followers;
    Optional<Processes.Trap> trap = Optional.empty();
    try (Following following = new Following()) {
      out.printf("%s: connecting %s subscribers%n", which, tastes.size());
      following.connect(tastes, readers.endpoints(), firstId, until, () -> Long.MAX_VALUE);
      new Player(uploads, client::save).play(firstId, from - 1);
      var _ = following.await(Taste.Group::isPrompt, from - 1, options.pace.deadlineNanos());
      Optional<Integer> victim = options.victim(client);
      if (victim.isPresent()) {
        trap = Optional.of(processes.orElseThrow().new Trap(victim.get(), true));
      }
      System.gc();
      Thread.sleep((long) (options.ageSeconds * 1000));
      out.printf("%s: timing %s exposures%n", which, count);
      measured = measure(following, uploads, from, until, trap);
      following.hurry();
      if (measured.isInTime) {
        var _ = following.await(_ -> true, until, options.pace.deadlineNanos());
      }
      followers = following.end();
    } finally {
      if (trap.isPresent()) {
        trap.get().undo();
      }
    }

    out.printf("%s: checking what was received%n", which);
    RoundRunner.awaitPublished(client, until);
    PacedCheck.Verdict verdict =
        new PacedCheck(client, script, followers, measured.stopNanos)
            .judge(firstId, until, verifier, options.pace.verified);
    out.println(verifier.findings());
    List<ExposureAudit.Outcome> outcomes = verdict.outcomes();

    List<String> lines = new ArrayList<>();
    lines.add(
        "run: %s nodes, seed %s, %s cores here%s"
            .formatted(
                client.endpoints().nodes().size(),
                options.seed,
                Runtime.getRuntime().availableProcessors(),
                options.conditions()));
    lines.addAll(
        new PacedFigures(
                measured, outcomes.subList(options.warmUps, outcomes.size()), followers, until)
            .lines());
    lines.addAll(verdict.lines());
    return new Bench.Result(lines, verdict.isRight());
  }

  private List<Taste> tastes(long firstId) throws InterruptedException {
    int full = requireNonNullElse(options.full, which.full);
    int filtered = requireNonNullElse(options.filtered, which.filtered);
    int usualParts = which == Case.PACED ? 8 : 12;
    return SubscriberPopulation.of(
        full,
        SubscriberChoice.Part.allOf(
            options.parts > 0 || options.full != null ? options.parts : usualParts, client),
        options.pace.light,
        filtered,
        LongStream.range(firstId, firstId + which.stareFields(options))
            .mapToObj(script::exposure)
            .toList(),
        options.seed);
  }

  private Measured measure(
      Following following,
      LongFunction<Upload> uploads,
      long from,
      long until,
      Optional<Processes.Trap> trap)
      throws IOException, InterruptedException, ExecutionException {
    double interval = which == Case.PACED ? 1 / options.pace.perSecond : 0;
    Announcer announcer = new Announcer(client, script::pointing);
    List<Receipt> receipts = new ArrayList<>();
    Consumer<Receipt> noting =
        receipt -> {
          receipts.add(receipt);
          if (receipt.exposureId() == (from + until) / 2) {
            trap.ifPresent(
                it -> {
                  // What a node has used cannot be read once it is dead.
                  var _ = Uncheck.get(processes.orElseThrow()::usage);
                  Uncheck.run(it::spring);
                });
          }
          if (options.announceSeconds != null && receipt.exposureId() < until) {
            announcer.announce(receipt.exposureId() + 1);
          }
        };
    if (options.cold) {
      processes.orElseThrow().dropFilesFromCache();
    }
    if (options.announceSeconds != null) {
      announcer.announce(from);
      Thread.sleep((long) (options.announceSeconds * 1000));
    }
    Optional<Processes.Usage> before = processes.map(all -> Uncheck.get(all::usage));
    long startNanos = System.nanoTime();
    Player player =
        new Player(uploads, id -> (long) ((id - from) * interval * 1e9), client::save, noting);
    if (which == Case.RATE) {
      player.playBacklog(from, until);
    } else {
      player.play(from, until);
    }
    boolean isInTime = following.await(Taste.Group::isPrompt, until, options.pace.deadlineNanos());
    long stopNanos = System.nanoTime();
    return new Measured(
        startNanos,
        stopNanos,
        isInTime,
        interval,
        receipts,
        processes.map(all -> Uncheck.get(all::usage).since(before.orElseThrow())));
  }
}
