package skytile.bench;

import static java.util.Comparator.comparingInt;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import skytile.client.Upload;

/** The rounds of a case: the warm-ups, then one for each exposure, or one for them all. */
record Schedule(Case which, NumberedWorkload numbered, BenchOptions options, RoundRunner runner) {
  private static final int NEW_BEHIND_A_BACKLOG = 4;
  private static final int LOOKED_AT_FOR_A_PEAK = 100;

  List<Round> play(long firstId, int count)
      throws IOException, InterruptedException, ExecutionException {
    if (which.isAged()) {
      return playAged(firstId, count);
    }
    List<Round> rounds = new ArrayList<>();
    long from = firstId + options.warmUps;
    for (long id = firstId; id < from; id++) {
      rounds.add(runner.play(single(id, true, Optional.empty())));
    }
    Duration usual = rounds.isEmpty() ? Duration.ZERO : rounds.getLast().wholeWait();
    if (which.isContinuous(options)) {
      rounds.add(runner.play(continuous(from, count)));
      return rounds;
    }
    for (int i = 0; i < count; i++) {
      long id = from + i;
      // The worst moment is unknown, so the faults sweep the usual wait, most densely at its start.
      Duration delay = usual.multipliedBy((long) i * i).dividedBy((long) count * count);
      rounds.add(runner.play(single(id, false, faultIn(id, delay))));
    }
    return rounds;
  }

  /** Its workload says which exposures are warm-ups. A fault comes with the acknowledgment. */
  private List<Round> playAged(long firstId, int count)
      throws IOException, InterruptedException, ExecutionException {
    List<Round> rounds = new ArrayList<>();
    long id = firstId;
    for (int timed = 0; timed < count; timed++, id++) {
      if (options.cold) {
        runner.processes().orElseThrow().restartAll();
      }
      for (; numbered.isWarmUp(id); id++) {
        rounds.add(runner.play(single(id, true, Optional.empty())));
      }
      rounds.add(runner.play(single(id, false, faultIn(id, Duration.ZERO))));
    }
    return rounds;
  }

  private Optional<RoundRunner.Fault> faultIn(long id, Duration delay) throws InterruptedException {
    return options
        .victim(runner.client())
        .map(node -> new RoundRunner.Fault(node, id, delay, true));
  }

  private RoundRunner.Bill single(long id, boolean warmUp, Optional<RoundRunner.Fault> fault) {
    return new RoundRunner.Bill(warmUp, id, id, madeBeforehand(id, id), _ -> 0, fault);
  }

  private RoundRunner.Bill continuous(long from, int count) throws InterruptedException {
    long until =
        from
            + count
            - 1
            + (which == Case.BACKLOG
                ? NEW_BEHIND_A_BACKLOG
                : which == Case.RETURNING ? options.meanwhile : 0);
    long firstPaced =
        which.isPaced(options) ? from : from + count - (which == Case.RETURNING ? 0 : 1);
    LongUnaryOperator dueNanos =
        id -> (long) (Math.max(0, id - firstPaced) * options.intervalSeconds * 1e9);
    LongFunction<Upload> uploads =
        which == Case.NIGHT ? numbered::upload : madeBeforehand(from, until);
    return new RoundRunner.Bill(
        false,
        from,
        until,
        uploads,
        dueNanos,
        options
            .victim(runner.client())
            .map(
                node ->
                    new RoundRunner.Fault(
                        node, peak(from + count / 2, until), Duration.ZERO, false)));
  }

  /** So that making them takes no cores from the cluster while it is timed. */
  private LongFunction<Upload> madeBeforehand(long from, long until) {
    List<Upload> uploads =
        options.client == 0
            ? LongStream.rangeClosed(from, until).parallel().mapToObj(numbered::upload).toList()
            : List.of();
    return id -> uploads.get((int) (id - from));
  }

  private long peak(long from, long until) {
    record Sized(long id, int detections) {}
    return LongStream.rangeClosed(from, until)
        .limit(LOOKED_AT_FOR_A_PEAK)
        .mapToObj(id -> new Sized(id, numbered.exposure(id).size()))
        .max(comparingInt(Sized::detections))
        .orElseThrow()
        .id;
  }
}
