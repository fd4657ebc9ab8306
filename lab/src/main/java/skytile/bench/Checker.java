package skytile.bench;

import static skytile.survey.ForVerifier.sent;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.client.Client;
import skytile.exposure.Exposure;
import skytile.survey.Player.Receipt;
import skytile.verify.Promise;
import skytile.verify.Verifier;

/**
 * Checks the timed streams once the clock has stopped. It reads each exposure again, holds that
 * against the verifier, works out from it what each subscriber was due, and compares checksums. A
 * wait is only worked out here, since only now is it known how many alerts made 99%.
 */
final class Checker {
  private final Client client;
  private final NumberedWorkload numbered;
  private final List<SubscriberChoice> choices;
  private final Verifier verifier;
  private final Replay replay;

  /**
   * The verifier must know every exposure before the first round's.
   *
   * @param node where to read exposures again, so that several clients can each use another
   */
  Checker(
      Client client,
      NumberedWorkload numbered,
      List<SubscriberChoice> choices,
      Verifier verifier,
      int node) {
    this.client = client;
    this.numbered = numbered;
    this.choices = choices;
    this.verifier = verifier;
    replay = new Replay(client, verifier, node);
  }

  /** A verifier that knows the workload's exposures up to this one. */
  static Verifier knowing(NumberedWorkload numbered, long lastId, double radiusArcsec) {
    Verifier verifier = new Verifier(radiusArcsec);
    LongStream.rangeClosed(numbered.firstOfWorkload(), lastId)
        .boxed()
        .gather(Gatherers.mapConcurrent(4, numbered::exposure))
        .forEachOrdered(
            past -> verifier.savedAsHistory(sent(past, numbered.columns().all()), Recipe.NEWEST));
    return verifier;
  }

  /** Rounds must come in order. */
  List<Timing> check(Round round) throws InterruptedException, ExecutionException {
    Map<SubscriberChoice, StreamTally> due = new LinkedHashMap<>();
    due.put(new SubscriberChoice.Everything(), new StreamTally());
    choices.forEach(choice -> due.putIfAbsent(choice, new StreamTally()));
    List<Timing> timings = new ArrayList<>();
    for (Receipt receipt : round.receipts()) {
      timings.add(check(round, receipt, due));
    }
    for (int i = 0; i < choices.size(); i++) {
      SubscriberChoice choice = choices.get(i);
      StreamTally.Sum got = round.tallies().get(i).sum();
      StreamTally.Sum expected = sum(due, choice);
      verifier
          .findings()
          .check(
              got.alerts() == expected.alerts() ? Promise.REDELIVERY : Promise.ONE_ALERT,
              got.equals(expected),
              () ->
                  "the timed stream of %s was %s, not %s".formatted(choice.query(), got, expected));
    }
    return timings;
  }

  private Timing check(Round round, Receipt receipt, Map<SubscriberChoice, StreamTally> due)
      throws InterruptedException, ExecutionException {
    long id = receipt.exposureId();
    Exposure exposure = numbered.exposure(id);
    JsonNode listing = client.json("/v1/exposures/" + id);
    int recipe = listing.path("recipe").asInt();
    verifier.saved(sent(exposure), recipe);
    int listed = listing.path("alerts").asInt();
    verifier
        .findings()
        .check(
            Promise.SAVED,
            listed == exposure.size(),
            () -> "exposure %s is listed with %s alerts".formatted(id, listed));
    long[] before = choices.stream().mapToLong(each -> sum(due, each).alerts()).toArray();
    LongSummaryStatistics histories = new LongSummaryStatistics();
    long bytesBefore = sum(due, new SubscriberChoice.Everything()).bytes();
    replay.read(
        id,
        alerts -> {
          AlertSchema schema = Recipe.of(recipe).schema();
          List<byte[]> lines =
              choices.stream().anyMatch(SubscriberChoice.InJson.class::isInstance)
                  ? alerts.parallelStream()
                      .map(a -> AlertJson.lines(schema, a.bytes(), a.bytes().length))
                      .toList()
                  : List.of();
          due.entrySet().parallelStream()
              .forEach(each -> add(each.getKey(), alerts, lines, each.getValue()));
          alerts.stream()
              .mapToLong(each -> each.seen().nHistory())
              .filter(n -> n > 0)
              .forEach(histories);
        });
    verifier.forget(id);

    long heldNanos = receipt.savedNanos();
    long othersHeldNanos = heldNanos;
    LongSummaryStatistics firstNanos = new LongSummaryStatistics();
    long selected = 0;
    for (int i = 0; i < choices.size(); i++) {
      long alerts = sum(due, choices.get(i)).alerts() - before[i];
      long enough = before[i] + Percentiles.ninetyNinePercent(alerts);
      StreamTally got = round.tallies().get(i);
      // A stream that falls short has no wait, and fails the comparison of sums.
      if (alerts > 0 && enough <= got.sum().alerts()) {
        firstNanos.accept(got.nanosAt(before[i] + 1));
        if (choices.get(i).isPrompt()) {
          heldNanos = Math.max(heldNanos, got.nanosAt(enough));
        } else {
          othersHeldNanos = Math.max(othersHeldNanos, got.nanosAt(enough));
        }
      }
      selected += choices.get(i) instanceof SubscriberChoice.Filter ? alerts : 0;
    }
    Timing timing =
        new Timing(
            round,
            receipt,
            exposure.size(),
            histories.getCount(),
            histories.getSum(),
            sum(due, new SubscriberChoice.Everything()).bytes() - bytesBefore,
            selected,
            listing.path("waitSeconds").asDouble(Double.NaN),
            Math.min(firstNanos.getMin(), heldNanos),
            heldNanos,
            othersHeldNanos);
    verifier
        .findings()
        .check(
            Promise.LATENCY,
            timing.waitSeconds() <= 60,
            () ->
                String.format(Locale.ROOT, "exposure %d waited %.1f s", id, timing.waitSeconds()));
    return timing;
  }

  static void add(
      SubscriberChoice choice, List<Replay.Checked> alerts, List<byte[]> lines, StreamTally due) {
    for (int i = 0; i < alerts.size(); i++) {
      if (!choice.selects(alerts.get(i).seen())) {
        continue;
      }
      if (choice instanceof SubscriberChoice.InJson) {
        due.addLine(lines.get(i));
      } else {
        due.addAlert(ByteBuffer.wrap(alerts.get(i).bytes()));
      }
    }
  }

  private static StreamTally.Sum sum(
      Map<SubscriberChoice, StreamTally> due, SubscriberChoice choice) {
    return Objects.requireNonNull(due.get(choice)).sum();
  }
}
