package skytile.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.verify.Promise.HISTORY;
import static skytile.verify.Promise.LAST_LIMIT;
import static skytile.verify.Promise.LATENCY;
import static skytile.verify.Promise.ONE_ALERT;
import static skytile.verify.Promise.ONE_OBJECT;
import static skytile.verify.Promise.ORDER;
import static skytile.verify.Promise.REDELIVERY;
import static skytile.verify.Promise.SAVED;
import static skytile.verify.Promise.SUMMARY;
import static skytile.verify.Story.history;
import static skytile.verify.Story.with;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client.SavedExposure;
import skytile.client.Subscription;
import skytile.client.Upload;

class AuditTest {
  @TempDir Path dir;

  @Test
  void flawlessStoriesOfTheAwkwardSkyKeepEveryPromise() throws IOException {
    for (int seed = 0; seed < 5; seed++) {
      Story story = new Story(seed);
      story.streams.add(new Story.Stream(Subscription.range(1, Story.EXPOSURES), story.alerts));
      for (GenericRecord alert : story.alerts) {
        story.lookUp((Long) alert.get("objectId"), Story.EXPOSURES - 3 * seed);
      }
      Findings findings = story.audit(dir.resolve("seed" + seed)).findings();
      assertThat(findings.broken()).as("%s", findings).isEmpty();
      assertThat(Promise.values()).allMatch(promise -> findings.checks(promise) > 0);
    }
  }

  @TestFactory
  Stream<DynamicTest> wrongAlertsAreCaught() {
    return Stream.of(
        tale("one is lost", s -> s.alerts.remove(s.deepAlert()), ONE_ALERT),
        tale(
            "the last exposure is lost",
            s -> s.alerts.removeIf(a -> exposure(a) == Story.EXPOSURES),
            ONE_ALERT),
        tale("nothing comes", s -> s.alerts.clear(), ONE_ALERT),
        tale("one comes twice", s -> s.alerts.add(5, s.alerts.get(5)), ONE_ALERT, ORDER),
        tale("two are swapped", s -> Collections.swap(s.alerts, 5, 6), ORDER),
        tale("one comes an exposure late", s -> s.alerts.add(s.alerts.removeFirst()), ORDER),
        edit(
            "an id that was not sent",
            a -> with(a, "alertId", (Long) a.get("alertId") + 999),
            ONE_ALERT),
        edit("a value changed", a -> with(a, "detection", nudged(a.get("detection"))), ONE_ALERT),
        edit(
            "an object is split",
            a -> with(a, "objectId", (Long) a.get("objectId") + 1),
            ONE_OBJECT),
        edit(
            "isPrimary is wrong",
            a -> with(a, "isPrimary", !(Boolean) a.get("isPrimary")),
            ONE_OBJECT),
        edit("matchConfidence is a step lower", AuditTest::lessConfident, ONE_OBJECT),
        edit("matchConfidence is null", a -> with(a, "matchConfidence", null), ONE_OBJECT),
        editLimit("a last limit is missing", "lastLimitMjd", null),
        editLimit("a last limit is older", "lastLimitMjd", 61_000.0),
        editLimit("a last limit is of another band", "lastLimitBand", "y"),
        editLimit("a last limit is deeper", "lastLimitFlux", 1f),
        editLookUp("a look-up lacks a limit", limits -> limits.remove(0)),
        editLookUp("a look-up has a limit twice", limits -> limits.add(limits.get(0))),
        editLookUp(
            "a look-up's limit is deeper",
            limits -> ((ObjectNode) limits.get(0)).put("limitFlux", 1)),
        editLookUp(
            "a look-up's limit is past asOf",
            limits -> limits.addObject().put("exposureId", 99).put("limitFlux", 1)),
        edit("nNights is wrong", a -> with(a, "nNights", 99), SUMMARY),
        edit("firstMjd is wrong", a -> with(a, "firstMjd", 6e4), SUMMARY),
        edit("daysSincePrevious is wrong", a -> with(a, "daysSincePrevious", -1.0), SUMMARY),
        edit("score is wrong", a -> with(a, "score", 2f), SUMMARY),
        edit("baselineFlux is wrong", a -> with(a, "baselineFlux", 0.5f), SUMMARY),
        edit("peakFlux is wrong", a -> with(a, "peakFlux", 0.5f), SUMMARY),
        edit("rise30 is wrong", a -> with(a, "rise30", 0.5f), SUMMARY),
        edit("rise180 is wrong", a -> with(a, "rise180", 0.5f), SUMMARY),
        edit("riseRate is wrong", a -> with(a, "riseRate", 50f), SUMMARY),
        edit("one is counted as withdrawn", a -> with(a, "nWithdrawn", 1), Promise.WITHDRAWAL),
        edit(
            "one is listed as withdrawn",
            a -> with(a, "withdrawnIds", List.of(1L)),
            Promise.WITHDRAWAL),
        edit("nHistory is wrong", a -> with(a, "nHistory", 1), HISTORY),
        editHistory("a history is cut short", (a, h) -> h.removeFirst()),
        editHistory("a history was appended to twice", (a, h) -> h.add(h.getLast())),
        editHistory("a history holds its own detection", (a, h) -> h.add(a.get("detection"))),
        editHistory("a history is out of order", (a, h) -> Collections.reverse(h)),
        editHistory("a history has a changed value", (a, h) -> h.set(0, nudged(h.getFirst()))),
        tale(
            "a redelivery has another score",
            s -> {
              List<GenericRecord> again = new ArrayList<>(s.alerts);
              again.set(
                  7, with(again.get(7), "score", Math.nextUp((Float) again.get(7).get("score"))));
              s.streams.add(new Story.Stream(Subscription.live(), again));
            },
            REDELIVERY),
        tale("they are late", s -> s.waitMillis = 60_001, LATENCY),
        tale(
            "they are late only by an outage",
            s -> {
              s.waitMillis = 70_000;
              s.outageMillis = 10_000;
            }));
  }

  @Test
  void aSurveyIsFollowedAcrossTheChangeOfRecipe() throws IOException {
    for (int last : new int[] {1, 9, Story.EXPOSURES}) {
      Story story = new Story(last, last);
      // Its first alert is of a later recipe than the exposures that the other stream begins with.
      stream(Subscription.range(12, Story.EXPOSURES), a -> exposure(a) >= 12).accept(story);
      Findings findings = story.audit(dir.resolve("after" + last)).findings();
      assertThat(findings.broken()).as("%s", findings).isEmpty();
    }
  }

  @Test
  void aSurveyThatFallsBackToRecipe1IsCaught() throws IOException {
    Story story = new Story(1, 9);
    story.alerts.removeIf(a -> exposure(a) == Story.EXPOSURES);
    new Story(1, Story.EXPOSURES)
        .alerts.stream().filter(a -> exposure(a) == Story.EXPOSURES).forEach(story.alerts::add);
    assertThat(story.audit(dir).findings().broken()).contains(ONE_OBJECT);
  }

  /** A wrong twin may break its neighbour's promises too, so here more may be reported. */
  @Test
  void wrongTwinsAreCaughtToo() throws IOException {
    Map<Promise, List<UnaryOperator<GenericRecord>>> changes =
        Map.of(
            ONE_ALERT, List.of(a -> with(a, "detection", nudged(a.get("detection")))),
            ONE_OBJECT,
                List.of(
                    a -> with(a, "objectId", (Long) a.get("objectId") + 1),
                    a -> with(a, "isPrimary", !(Boolean) a.get("isPrimary"))),
            HISTORY, List.of(a -> with(a, "history", history(a).subList(1, history(a).size()))));
    for (var promise : changes.entrySet()) {
      for (UnaryOperator<GenericRecord> change : promise.getValue()) {
        for (int twin = 0; twin < 2; twin++) {
          Story story = new Story(1);
          int at = story.deepTwins() + twin;
          story.alerts.set(at, change.apply(story.alerts.get(at)));
          Findings findings = story.audit(Files.createTempDirectory(dir, "twin")).findings();
          assertThat(findings.broken()).as("%s", findings).contains(promise.getKey());
        }
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> answersToUploadsAreHeldAgainstWhatIsSaved() {
    Consumer<Story> unsaveTheLast =
        s -> {
          s.register.removeLast();
          s.alerts.removeIf(a -> exposure(a) == Story.EXPOSURES);
        };
    return Stream.of(
        tale("acknowledged and lost", unsaveTheLast, SAVED),
        tale("unknown and not saved", unsaveTheLast.andThen(lastAnswer(503))),
        tale("refused and not saved", unsaveTheLast.andThen(lastAnswer(429))),
        tale("unknown and saved", lastAnswer(0)),
        tale("refused and saved", lastAnswer(429), SAVED, ONE_ALERT),
        tale("unknown, then refused, and saved", lastAnswer(0).andThen(again(409, 0))),
        tale(
            "alerts of an exposure that is not saved",
            lastAnswer(0).andThen(s -> s.register.removeLast()),
            ONE_ALERT),
        tale("a year later", leap(365.9, false)),
        tale("over a year later", leap(366.1, false), SAVED),
        tale("over a year later, with jump", leap(366.1, true)),
        tale("earlier", leap(-0.1, false), SAVED),
        tale("repeated", again(200, 0)),
        tale("saved anew twice", again(201, 0), SAVED),
        tale("other content refused", again(409, 1)),
        tale(
            "other content acknowledged too",
            again(200, 1).andThen(s -> s.streams.clear()),
            SAVED));
  }

  @TestFactory
  Stream<DynamicTest> narrowerStreamsAreOwedOnlyWhatTheyAskedFor() {
    Predicate<GenericRecord> even = alert -> (Long) alert.get("objectId") % 2 == 0;
    Subscription live = Subscription.live();
    Consumer<Story> firstPart = stream(live.with("part", "0/2"), even);
    return Stream.of(
        tale("a filter", stream(live.with("where", "objectId % 2 = 0"), even)),
        tale(
            "a range", stream(Subscription.range(3, 5), a -> exposure(a) >= 3 && exposure(a) <= 5)),
        tale(
            "a range cut short",
            stream(Subscription.range(3, 5), a -> exposure(a) >= 3 && exposure(a) < 5),
            ONE_ALERT),
        tale("a range begun early", stream(Subscription.range(3, 5), a -> exposure(a) <= 5), ORDER),
        tale("parts", firstPart.andThen(stream(live.with("part", "1/2"), even.negate()))),
        tale(
            "parts that overlap",
            firstPart.andThen(stream(live.with("part", "1/2"), even)),
            ONE_ALERT),
        tale(
            "light",
            s ->
                s.streams.add(
                    new Story.Stream(
                        live.with("history", false),
                        s.alerts.stream().map(a -> with(a, "history", List.of())).toList()))),
        tale("light with histories", stream(live.with("history", false), _ -> true), HISTORY));
  }

  private DynamicTest tale(String name, Consumer<Story> change, Promise... broken) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          Story story = new Story(1);
          change.accept(story);
          Findings findings = story.audit(dir.resolve(name)).findings();
          assertThat(findings.broken())
              .as("%s: %s", name, findings)
              .containsExactlyInAnyOrder(broken);
        });
  }

  private DynamicTest edit(String name, UnaryOperator<GenericRecord> change, Promise broken) {
    return tale(
        name, s -> s.alerts.set(s.deepAlert(), change.apply(s.alerts.get(s.deepAlert()))), broken);
  }

  private DynamicTest editLimit(String name, String field, @Nullable Object value) {
    return tale(
        name,
        s ->
            s.alerts.stream()
                .filter(alert -> alert.get(field) != null)
                .findFirst()
                .orElseThrow()
                .put(field, value),
        LAST_LIMIT);
  }

  private DynamicTest editLookUp(String name, Consumer<ArrayNode> change) {
    return tale(
        name,
        s ->
            change.accept(
                s.alerts.stream()
                    .map(alert -> s.lookUp((Long) alert.get("objectId"), Story.EXPOSURES))
                    .filter(limits -> !limits.isEmpty())
                    .findFirst()
                    .orElseThrow()),
        LAST_LIMIT);
  }

  private DynamicTest editHistory(String name, BiConsumer<GenericRecord, List<Object>> change) {
    return edit(
        name,
        alert -> {
          List<Object> history = new ArrayList<>(history(alert));
          change.accept(alert, history);
          return with(alert, "history", history);
        },
        HISTORY);
  }

  private static Consumer<Story> lastAnswer(int status) {
    return s -> s.attempts.add(new Story.Attempt(s.attempts.removeLast().upload(), status));
  }

  /** Saves one more exposure, which is empty. */
  private static Consumer<Story> leap(double days, boolean jump) {
    return s -> {
      long id = Story.EXPOSURES + 1;
      double mjd = s.register.getLast().mjd() + days;
      Upload upload = new Upload(id, mjd, "r", Upload.CSV, "ra,dec,flux,fluxErr\n".getBytes(UTF_8));
      s.attempts.add(new Story.Attempt(upload.with("jump", jump), 201));
      s.register.add(new SavedExposure(id, mjd, "r", 0));
    };
  }

  private static Consumer<Story> again(int status, double laterDays) {
    return s -> {
      Upload last = s.attempts.getLast().upload();
      Upload other =
          new Upload(
              last.exposureId(),
              last.mjd() + laterDays,
              last.band(),
              last.contentType(),
              last.body());
      s.attempts.add(new Story.Attempt(other, status));
    };
  }

  private static Consumer<Story> stream(Subscription asked, Predicate<GenericRecord> got) {
    return s -> s.streams.add(new Story.Stream(asked, s.alerts.stream().filter(got).toList()));
  }

  private static GenericRecord lessConfident(GenericRecord alert) {
    return with(alert, "matchConfidence", (Float) alert.get("matchConfidence") - 1 / 255f);
  }

  private static GenericRecord nudged(Object detection) {
    GenericRecord record = (GenericRecord) detection;
    return with(record, "ra", Math.nextUp((Double) record.get("ra")));
  }

  private static long exposure(GenericRecord alert) {
    return (Long) alert.get("exposureId");
  }
}
