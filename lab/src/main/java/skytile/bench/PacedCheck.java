package skytile.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import skytile.alert.Recipe;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.verify.Verifier;

/**
 * Reads every exposure of a paced run again, once the clock has stopped, for its {@link
 * ExposureAudit}. The verifier is too slow for billions of history entries, so it sees only some
 * exposures. Their histories hold the detections of those before.
 */
record PacedCheck(
    Client client, NumberedWorkload script, List<StreamFollower> followers, long stopNanos) {
  private static final int MAX_REPLAYS = 24;

  /** What came of each exposure, and the lines that report the check. */
  record Verdict(List<ExposureAudit.Outcome> outcomes, List<String> lines, boolean isRight) {}

  /** The verifier must know every exposure before these, unless it is to see none. */
  Verdict judge(long from, long until, Verifier verifier, int mostVerified)
      throws InterruptedException, ExecutionException {
    int verified = (int) Math.min(mostVerified, until + 1 - from);
    List<ExposureAudit.Outcome> outcomes = check(from, until, verifier, verified);
    List<String> mistakes = new ArrayList<>();
    followers.forEach(each -> each.fault.ifPresent(why -> mistakes.add(each.taste + ": " + why)));
    outcomes.forEach(each -> mistakes.addAll(each.mistakes()));
    List<String> lines = new ArrayList<>();
    lines.add(
        "checked: every subscriber against the plain stream, and %s of %s exposures by the verifier; %s mistakes"
            .formatted(verified, outcomes.size(), mistakes.size()));
    mistakes.stream().limit(5).forEach(mistake -> lines.add("mistake: " + mistake));
    return new Verdict(
        outcomes, lines, mistakes.isEmpty() && verifier.findings().broken().isEmpty());
  }

  private List<ExposureAudit.Outcome> check(long from, long until, Verifier verifier, int verified)
      throws InterruptedException, ExecutionException {
    Map<Long, ExposureAudit.Outcome> outcomes = new TreeMap<>();
    Map<Long, Future<ExposureAudit.Outcome>> others = new TreeMap<>();
    long count = until + 1 - from;
    ExecutorService threads =
        Executors.newFixedThreadPool(
            Math.min(MAX_REPLAYS, Runtime.getRuntime().availableProcessors()));
    try {
      for (long i = 0; i < count; i++) {
        long id = from + i;
        if ((i + 1) * verified / count == i * verified / count) {
          others.put(id, threads.submit(() -> plain(id)));
        }
      }
      for (long id = from; id <= until && verified > 0; id++) {
        if (others.containsKey(id)) {
          verifier.savedAsHistory(script.sent(id), Recipe.NEWEST);
        } else {
          outcomes.put(id, verified(id, verifier));
        }
      }
      for (var other : others.entrySet()) {
        outcomes.put(other.getKey(), other.getValue().get());
      }
    } finally {
      threads.shutdownNow();
    }
    return List.copyOf(outcomes.values());
  }

  private ExposureAudit.Outcome plain(long id) throws InterruptedException {
    ExposureAudit audit = audit(script.exposure(id), recipe(id));
    Subscription again =
        Subscription.range(id, id)
            .with("history", !followers.stream().allMatch(each -> each.taste.isLight()))
            .startingOn((int) id)
            .givingUpAfter(Duration.ofMinutes(1));
    try (AlertStream stream = client.alerts(again)) {
      for (var alerts = stream.nextAlerts(); !alerts.isEmpty(); alerts = stream.nextAlerts()) {
        alerts.forEach(alert -> audit.add(alert.bytes()));
      }
    }
    return audit.finish();
  }

  private ExposureAudit.Outcome verified(long id, Verifier verifier)
      throws InterruptedException, ExecutionException {
    Exposure exposure = script.exposure(id);
    int recipe = recipe(id);
    ExposureAudit audit = audit(exposure, recipe);
    verifier.saved(script.sent(id), recipe);
    new Replay(client, verifier, 0).read(id, some -> some.forEach(it -> audit.add(it.bytes())));
    verifier.forget(id);
    return audit.finish();
  }

  private ExposureAudit audit(Exposure exposure, int recipe) {
    return new ExposureAudit(
        exposure,
        Recipe.of(new Edition(recipe, script.columns().all())).schema(),
        followers,
        stopNanos);
  }

  private int recipe(long id) throws InterruptedException {
    return client.json("/v1/exposures/" + id).required("recipe").asInt();
  }
}
