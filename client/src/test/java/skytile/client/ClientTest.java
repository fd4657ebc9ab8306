package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.client.FakeNode.alert;
import static skytile.client.FakeNode.last;
import static skytile.client.FakeNode.progress;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.BadInput;
import skytile.world.Unavailable;

@Execution(ExecutionMode.CONCURRENT)
class ClientTest {
  private static final Upload UPLOAD = new Upload(5, 61_000.5, "r", Upload.CSV, new byte[10]);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final HttpHandler SILENT = _ -> {};
  private static final long FIRST = 7L << 28;

  private final List<FakeNode> nodes = new ArrayList<>();
  private Client client;

  @AfterEach
  void stop() {
    if (client != null) {
      client.close();
    }
    nodes.forEach(FakeNode::close);
  }

  @Test
  void anUploadGetsPastASilentNodeAndOneWithoutAMajorityAndThenGoesStraightOn() throws Exception {
    cluster(SILENT, json(503, "{}"), FakeNode::acknowledge);
    List<Integer> statuses = new ArrayList<>();
    assertThat(client.save(UPLOAD, PATIENCE, reply -> statuses.add(reply.status())))
        .isInstanceOf(Outcome.Saved.class);
    assertThat(statuses).containsExactlyInAnyOrder(0, 503, 201);
    client.save(UPLOAD.with("previous", 0), PATIENCE);
    assertThat(nodes.get(0).queries).hasSize(1);
    assertThat(nodes.get(2).queries).endsWith("band=r&mjd=61000.5&previous=0");
  }

  @Test
  void onlyANodesReceiptForThatExposureMeansSaved() throws Exception {
    cluster(
        FakeNode.answering(200, Map.of("Content-Type", "text/plain"), "back soon".getBytes(UTF_8)),
        json(200, "{\"status\": \"maintenance\"}"),
        json(201, "{\"exposureId\": 4, \"detections\": 1}"),
        json(200, ""),
        json(202, "{}"),
        FakeNode::acknowledge);
    assertThat(client.save(UPLOAD, PATIENCE))
        .isInstanceOfSatisfying(
            Outcome.Saved.class,
            it -> assertThat(it.answer().path("exposureId").asInt()).isEqualTo(5));
  }

  @Test
  void aProxysSuccessIsNoStatus() throws Exception {
    cluster(json(200, "{}"), json(200, "{\"lastSaved\": 3, \"lastPublished\": 2, \"backlog\": 1}"));
    assertThat(client.status().lastSaved()).isEqualTo(3);
  }

  @Test
  void aFullBacklogIsWaitedOutAndOtherRefusalsAreNot() throws Exception {
    AtomicInteger turn = new AtomicInteger();
    List<HttpHandler> turns =
        List.of(
            FakeNode.answering(429, Map.of("Retry-After", "0"), new byte[0]),
            json(425, "{\"lastSaved\": 3}"),
            json(409, "{\"error\": \"other content\"}"));
    cluster(exchange -> turns.get(turn.getAndIncrement()).handle(exchange));
    assertThat(client.save(UPLOAD, PATIENCE)).isEqualTo(new Outcome.TooEarly(3));
    assertThat(client.save(UPLOAD, PATIENCE)).isEqualTo(new Outcome.Refused(409, "other content"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Fri, 31 Dec 2999 23:59:59 GMT", "0.5", "-1", "999999999999999999"})
  void aProxysRetryAfterInAnyFormIsWaitedOut(String value) throws Exception {
    AtomicInteger turn = new AtomicInteger();
    List<HttpHandler> turns =
        List.of(
            FakeNode.answering(429, Map.of("Retry-After", value), new byte[0]),
            FakeNode::acknowledge);
    cluster(exchange -> turns.get(turn.getAndIncrement()).handle(exchange));
    assertThat(client.save(UPLOAD, Duration.ofSeconds(60))).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void withoutAnyAnswerTheOutcomeIsUnknown() throws Exception {
    cluster(SILENT);
    assertThat(client.save(UPLOAD, Duration.ofMillis(200))).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aStreamResumesAfterCutsAndSilenceFromWhereItGot() throws Exception {
    HttpHandler cutAtOnce =
        exchange -> {
          FakeNode.begin(exchange, 200, Map.of("Skytile-From", "7"), new byte[1]);
          throw new IOException("cut");
        };
    // The later marks are heartbeats inside exposure 7.
    byte[] stalls = stream(progress(6), alert(FIRST), alert(FIRST + 1), progress(6), progress(6));
    clusterByArrival(
        cutAtOnce,
        exchange -> FakeNode.begin(exchange, 200, Map.of(), stalls),
        FakeNode.answering(200, Map.of(), stream(alert(FIRST + 2), last(7))));
    Subscription live =
        new Subscription(
            Map.of("where", "a", "until", "7"),
            Optional.empty(),
            0,
            Duration.ofSeconds(2),
            PATIENCE);
    try (AlertStream stream = client.alerts(live)) {
      assertThat(stream.nextAlerts())
          .extracting(each -> each.decode().get("rest").toString())
          .containsExactly("about " + FIRST, "about " + (FIRST + 1), "about " + (FIRST + 2));
    }
    assertThat(nodes)
        .map(node -> node.queries)
        .allMatch(queries -> queries.size() == 1)
        .containsOnlyOnce(List.of("after=" + (FIRST + 1) + "&checkpoints=true&until=7&where=a"));
  }

  @Test
  void aStreamPassesAMirrorThatIsTooOldForItsDigestButNotAWrongDigest() throws Exception {
    String refusal = "{\"error\": \"digest '%s' is not one that a Progress record gave\"}";
    clusterByArrival(
        json(400, refusal.formatted("6-" + "a".repeat(32) + "." + "b".repeat(16))),
        json(400, refusal.formatted("6-a")));
    assertThatThrownBy(() -> client.alerts(ofExposureSeven(PATIENCE)).nextAlerts())
        .hasMessageContaining("'6-a'");
  }

  /** As behind a proxy that ends its own answer properly when the node's is cut. */
  @Test
  void aStreamWithAnEndLosesAndRepeatsNothingWhereverItsBytesStop() throws Exception {
    // A block of this alert takes two bytes to state its size.
    GenericRecord wide = alert(FIRST + 1);
    wide.put("rest", "x".repeat(100));
    byte[] whole = stream(alert(FIRST), wide, last(7));
    Map<String, byte[]> rests =
        Map.of(
            "from=7",
            whole,
            "after=" + FIRST,
            stream(wide, last(7)),
            "after=" + (FIRST + 1),
            stream(last(7)));
    AtomicInteger stopAt = new AtomicInteger();
    HttpHandler node =
        exchange -> {
          byte[] rest =
              rests.get(
                  exchange.getRequestURI().getQuery().replaceAll("checkpoints=true|until=7|&", ""));
          int length = Math.min(rest.length, stopAt.getAndSet(Integer.MAX_VALUE));
          FakeNode.answering(200, Map.of(), Arrays.copyOf(rest, length)).handle(exchange);
        };
    cluster(node, node);

    for (int bytes = stream().length - 2; bytes < whole.length - 8192; bytes++) {
      stopAt.set(bytes);
      try (AlertStream stream = client.alerts(Subscription.range(7, 7))) {
        assertThat(stream.nextAlerts())
            .as("stopped after %d bytes", bytes)
            .extracting(StreamEvent.Alert::alertId)
            .containsExactly(FIRST, FIRST + 1);
      }
    }
  }

  @Test
  void anEndIsBelievedOnlyAfterTheLastMark() throws Exception {
    turns(stream(alert(FIRST), progress(7)), stream(progress(7)), stream(progress(7), last(7)));

    try (AlertStream stream = client.alerts(Subscription.range(7, 9))) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
    assertThat(nodes.getFirst().queries).hasSize(3).endsWith("checkpoints=true&from=8&until=9");
  }

  @Test
  void aStreamThatDoesNotFollowKeepsItsFirstEnd() throws Exception {
    cluster(
        FakeNode.answering(200, Map.of("Skytile-Until", "8"), stream(alert(FIRST))),
        FakeNode.answering(200, Map.of(), stream(last(8))));

    try (AlertStream stream = client.alerts(Subscription.live().with("follow", false))) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
    assertThat(nodes.get(1).queries)
        .containsExactly("after=" + FIRST + "&checkpoints=true&until=8");
  }

  @Test
  void aStreamThatFailsOverShowsTheDigestOfItsHalfReadExposureAndTakesNoForAnAnswer()
      throws Exception {
    byte[] half = stream(progress(6, "6-a", false), progress(6, "7-b", false), alert(FIRST));
    cluster(FakeNode.answering(200, Map.of(), half), json(409, "{\"error\": \"another survey\"}"));

    try (AlertStream stream = client.alerts(Subscription.live())) {
      assertThat(stream.nextAlerts()).extracting(StreamEvent.Alert::alertId).containsExactly(FIRST);
      for (int again = 0; again < 2; again++) {
        assertThatThrownBy(stream::nextAlerts)
            .isInstanceOf(BadInput.class)
            .hasMessage("another survey");
      }
      assertThat(stream.position()).isEqualTo(Map.of("after", "" + FIRST, "digest", "7-b"));
    }
    assertThat(nodes.get(1).queries)
        .containsExactly("after=" + FIRST + "&checkpoints=true&digest=7-b");
  }

  @Test
  void anUploadMayTakeLongerThanASilenceButNotOnANodeThatIsSilentAlready() throws Exception {
    HttpHandler slowToReach =
        exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
          }
          FakeNode.answering(200, Map.of(), stream(alert(FIRST), last(7))).handle(exchange);
        };
    cluster(SILENT, slowToReach);
    Subscription.Body watchlist =
        Subscription.Body.multipart(Map.of("watchlist", new byte[5 << 20]));

    try (AlertStream stream =
        client.alerts(ofExposureSeven(Duration.ofSeconds(1)).narrowedBy(watchlist))) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
    assertThat(nodes.getFirst().queries).as("only probes").containsOnly("null");
  }

  @Test
  void aStreamThatAProxyEndsWhileItWaitsGoesOnWaiting() throws Exception {
    byte[] waiting = stream(progress(6), progress(6));
    turns(waiting, waiting, waiting, stream(progress(6), alert(FIRST), last(7)));

    try (AlertStream stream = client.alerts(Subscription.range(7, 7))) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
  }

  @Test
  void aStreamFromATimeGoesOnWhenAProxyEndsItBetweenRareAlerts() throws Exception {
    byte[] waiting = stream(progress(4), progress(5), progress(6), progress(6));
    turns(
        stream(progress(4), progress(5)),
        stream(progress(4), progress(5), progress(6)),
        waiting,
        waiting,
        stream(progress(4), progress(5), progress(6), alert(FIRST), last(7)));

    try (AlertStream stream =
        client.alerts(Subscription.live().with("fromMjd", 61_000).with("until", 7))) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
  }

  @Test
  void aRangeOfTimeWithoutAlertsEnds() throws Exception {
    cluster(FakeNode.answering(200, Map.of(), stream(progress(4), progress(5), last(6))));

    try (AlertStream stream =
        client.alerts(Subscription.live().with("fromMjd", 61_000).with("untilMjd", 61_001))) {
      assertThat(stream.nextAlerts()).isEmpty();
    }
    assertThat(nodes.getFirst().queries).hasSize(1);
  }

  @Test
  void aStreamGetsPastANodeThatNeverAnswers() throws Exception {
    cluster(SILENT, FakeNode.answering(200, Map.of(), stream(alert(FIRST), last(7))));
    Subscription hasty =
        new Subscription(
            Map.of("from", "7", "until", "7"),
            Optional.empty(),
            0,
            Duration.ofSeconds(1),
            PATIENCE);

    try (AlertStream stream = client.alerts(hasty)) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
  }

  @Test
  void aStreamLeavesANodeThatTricklesAndGoesOnFromItsLastAlert() throws Exception {
    cluster(trickling(), FakeNode.answering(200, Map.of(), stream(last(7))));
    try (AlertStream stream = client.alerts(ofExposureSeven(Duration.ofSeconds(2)))) {
      List<StreamEvent.Alert> got = stream.nextAlerts();
      assertThat(got).hasSizeLessThan(50);
      assertThat(nodes.get(1).queries.getFirst()).contains("after=" + got.getLast().alertId());
    }
  }

  @Test
  void aStreamLeavesANodeThatTricklesInsideAnExposuresOnlyBlock() throws Exception {
    GenericRecord large = alert(FIRST);
    large.put("rest", "x".repeat(100_000));
    int marks = stream(progress(6, "6-a", false), progress(6, "7-b", false)).length;
    byte[] whole = stream(progress(6, "6-a", false), progress(6, "7-b", false), large);
    HttpHandler slow =
        exchange -> {
          FakeNode.begin(exchange, 200, Map.of(), Arrays.copyOf(whole, marks));
          for (int at = marks; at < marks + 600; at++) {
            exchange.getResponseBody().write(whole[at]);
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
          }
          exchange.getResponseBody().write(whole, marks + 600, whole.length - marks - 600);
          exchange.close();
        };
    cluster(slow, FakeNode.answering(200, Map.of(), stream(alert(FIRST), last(7))));
    try (AlertStream stream = client.alerts(ofExposureSeven(Duration.ofSeconds(2)))) {
      assertThat(stream.nextAlerts())
          .extracting(each -> each.decode().get("rest").toString())
          .containsExactly("about " + FIRST);
    }
  }

  @Test
  void theAlertsThatWereGatheredBeforeAnOutageAreHandedOut() throws Exception {
    turns(stream(alert(FIRST), alert(FIRST + 1)), stream(alert(FIRST + 2), last(7)));
    try (AlertStream stream =
        client.alerts(Subscription.range(7, 7).givingUpAfter(Duration.ZERO))) {
      assertThat(stream.nextAlerts()).hasSize(2);
      assertThatThrownBy(stream::nextAlerts).isInstanceOf(Unavailable.class);
      assertThat(stream.position()).containsEntry("after", "" + (FIRST + 1));
      assertThat(stream.nextAlerts()).hasSize(1);
      assertThat(stream.nextAlerts()).isEmpty();
    }
  }

  @Test
  void theAlertsThatWereGatheredBeforeAnInterruptAreHandedOut() throws Exception {
    Thread reader = Thread.currentThread();
    cluster(FakeNode.answering(200, Map.of(), stream(alert(FIRST))), _ -> reader.interrupt());
    try (AlertStream stream = client.alerts(Subscription.range(7, 7))) {
      assertThat(stream.nextAlerts()).hasSize(1);
      assertThatThrownBy(stream::nextAlerts).isInstanceOf(InterruptedException.class);
    }
  }

  @Test
  void closingEndsTheWaitForASilentNode() throws Exception {
    CountDownLatch asked = new CountDownLatch(1);
    cluster(_ -> asked.countDown());
    AlertStream stream = client.alerts(ofExposureSeven(Duration.ofHours(1)));
    FutureTask<Optional<StreamEvent>> next = new FutureTask<>(stream::next);
    Thread.ofVirtual().start(next);
    asked.await();
    stream.close();
    try {
      assertThat(next).succeedsWithin(PATIENCE).isEqualTo(Optional.empty());
    } finally {
      next.cancel(true);
    }
  }

  /** The trickle lasts about ten seconds, which the usual allowance would bear. */
  @Test
  void afterAFailureItLeavesSooner() throws Exception {
    clusterByArrival(
        json(503, "{}"), trickling(), FakeNode.answering(200, Map.of(), stream(last(7))));
    try (AlertStream stream = client.alerts(ofExposureSeven(Duration.ofSeconds(15)))) {
      assertThat(stream.nextAlerts()).hasSizeBetween(1, 90);
    }
  }

  private static Subscription ofExposureSeven(Duration silence) {
    return new Subscription(
        Map.of("from", "7", "until", "7"), Optional.empty(), 0, silence, PATIENCE);
  }

  private static HttpHandler trickling() throws IOException {
    byte[] whole =
        FakeNode.container(
            FakeNode.EITHER, LongStream.range(0, 100).mapToObj(i -> alert(FIRST + i)).toList(), 1);
    return exchange -> {
      FakeNode.begin(exchange, 200, Map.of(), new byte[0]);
      for (int at = 0; at < whole.length; at += 20) {
        exchange.getResponseBody().write(whole, at, Math.min(20, whole.length - at));
        exchange.getResponseBody().flush();
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    };
  }

  @Test
  void aStreamThatKeepsUpStaysAndOneThatIsSlowEverywhereMovesEverLessOften() {
    SlowStreamDetector detector = new SlowStreamDetector(Duration.ofNanos(15));
    for (int exposure = 0; exposure < 100; exposure++) {
      detector.waited(14, true);
      assertThat(detector.callsForAMove()).isFalse();
      detector.waited(16, false);
    }
    List<Integer> moves = new ArrayList<>();
    for (int time = 1; time <= 120; time++) {
      detector.waited(1, true);
      if (detector.callsForAMove()) {
        moves.add(time);
        detector.moved();
      }
    }
    assertThat(moves).containsExactly(16, 27, 48, 89);
    detector.waited(40, false);
    detector.waited(16, true);
    assertThat(detector.callsForAMove()).isTrue();
  }

  @Test
  void aNodeIsOnTrialAfterACutUntilTheStreamHasCaughtUpThere() {
    SlowStreamDetector detector = new SlowStreamDetector(Duration.ofNanos(15));
    detector.moved();
    detector.waited(30, false);
    detector.waited(5, true);
    assertThat(detector.callsForAMove()).isFalse();
    detector.waited(1, true);
    assertThat(detector.callsForAMove()).isTrue();

    detector.waited(6, false);
    detector.waited(15, true);
    assertThat(detector.callsForAMove()).isFalse();
  }

  @Test
  void aPositionOnlyMovesForward() {
    StreamPosition live = new StreamPosition(Subscription.live());
    live.startsAt(7);
    assertThat(live.target()).isEqualTo("/v1/alerts?checkpoints=true&from=7");
    live.pass(new StreamEvent.Alert(FIRST, FakeNode.ALERT, new byte[0]));
    live.pass(new StreamEvent.Progress(7));
    assertThat(live.target()).isEqualTo("/v1/alerts?checkpoints=true&from=8");

    live.pass(new StreamEvent.Progress(7, "8-b", false));
    live.pass(new StreamEvent.Progress(6, "6-a", false));
    assertThat(live.target()).isEqualTo("/v1/alerts?checkpoints=true&digest=8-b&from=8");
  }

  @Test
  void ofSeveralStartsNoneThatMayBeTheLatestIsDropped() {
    Subscription after = Subscription.live().with("after", FIRST);
    assertThat(new StreamPosition(after.with("from", 7)).target())
        .contains("?after=" + FIRST + "&c");
    assertThat(new StreamPosition(after.with("from", 8)).target())
        .endsWith("?checkpoints=true&from=8");

    StreamPosition timed =
        new StreamPosition(Subscription.live().with("from", 2).with("fromMjd", 62_000));
    timed.pass(new StreamEvent.Progress(5));
    assertThat(timed.target()).isEqualTo("/v1/alerts?checkpoints=true&from=6&fromMjd=62000");
    timed.pass(new StreamEvent.Alert(FIRST, FakeNode.ALERT, new byte[0]));
    assertThat(timed.target()).endsWith("?after=" + FIRST + "&checkpoints=true&fromMjd=62000");
  }

  @Test
  void aProxysPageIsNoAcknowledgment() throws Exception {
    cluster(
        FakeNode.answering(200, Map.of("Content-Type", "text/html"), "<p>Sign in".getBytes(UTF_8)));
    assertThat(
            client.save(new Upload(1, 61_000, "r", Upload.CSV, new byte[0]), Duration.ofSeconds(5)))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, it -> assertThat(it.cause()).contains("a proxy"));
  }

  @Test
  void aMistakeEndsAStreamAtOnceAndAnOutageWhenPatienceRunsOut() throws Exception {
    cluster(json(400, "{\"error\": \"no field snrr\"}"), json(503, "{\"error\": \"no majority\"}"));
    assertThatThrownBy(client.alerts(Subscription.live())::next)
        .isInstanceOf(BadInput.class)
        .hasMessage("no field snrr");
    assertThatThrownBy(
            client.alerts(Subscription.live().startingOn(1).givingUpAfter(Duration.ZERO))::next)
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("no majority");
  }

  private void cluster(HttpHandler... handlers) throws IOException {
    for (HttpHandler handler : handlers) {
      nodes.add(new FakeNode(handler));
    }
    client =
        new Client(
            new Endpoints(
                nodes.stream().map(FakeNode::url).toList(),
                Optional.of("secret"),
                Optional.empty()));
  }

  /**
   * A stream draws its order of the nodes, so each plays the part that is due when it is reached.
   */
  private void clusterByArrival(HttpHandler... parts) throws IOException {
    Queue<HttpHandler> due = new ConcurrentLinkedQueue<>(List.of(parts));
    Map<Integer, HttpHandler> byPort = new ConcurrentHashMap<>();
    HttpHandler any =
        exchange ->
            byPort
                .computeIfAbsent(exchange.getLocalAddress().getPort(), _ -> due.remove())
                .handle(exchange);
    cluster(Collections.nCopies(parts.length, any).toArray(HttpHandler[]::new));
  }

  /** One node, which gives these answers in turn. */
  private void turns(byte[]... answers) throws IOException {
    AtomicInteger turn = new AtomicInteger();
    cluster(
        exchange ->
            FakeNode.answering(200, Map.of(), answers[turn.getAndIncrement()]).handle(exchange));
  }

  private static HttpHandler json(int status, String body) {
    return FakeNode.answering(status, Map.of(), body.getBytes(UTF_8));
  }

  private static byte[] stream(GenericRecord... records) throws IOException {
    return FakeNode.container(FakeNode.EITHER, List.of(records), 1);
  }
}
