package skytile.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import skytile.alert.Recipe;
import skytile.world.Unavailable;

/** A cluster's public HTTP interface, on whichever node answers. Safe for any number of threads. */
public final class Client implements AutoCloseable {
  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration READ_PATIENCE = Duration.ofSeconds(30);
  private static final int SLOW_UPLOAD_BYTES_PER_MILLI = 10_000;

  /** The marks of {@code /v1/status}, and the whole of its answer. */
  public record Status(long lastSaved, long lastPublished, long backlog, JsonNode json) {}

  /** One entry of {@code /v1/exposures}. */
  public record SavedExposure(
      long exposureId,
      double mjd,
      String band,
      int alerts,
      List<Integer> missingChips,
      int recipe) {
    public SavedExposure(long exposureId, double mjd, String band, int alerts) {
      this(exposureId, mjd, band, alerts, List.of(), Recipe.NEWEST);
    }
  }

  private final Endpoints endpoints;
  private final HttpClient http;
  private final UntrustedNodes untrusted;
  private final Failover failover;

  public Client(Endpoints endpoints) {
    this.endpoints = endpoints;
    this.http = NodeRequests.client(endpoints.ca());
    this.untrusted = new UntrustedNodes(endpoints.nodes());
    this.failover = new Failover(http, endpoints.nodes(), untrusted);
  }

  public Endpoints endpoints() {
    return endpoints;
  }

  /**
   * Sends an exposure, again and to other nodes while its fate is unknown, and waits out a full
   * backlog. So the outcome is {@code Unknown} or {@code Backlogged} only once patience runs out.
   * Chips also wait for their turn, and for the rest of their exposure.
   */
  public Outcome save(Upload upload, Duration patience) throws InterruptedException {
    return save(upload, patience, _ -> {});
  }

  /** The same, telling a witness how each single request ended. */
  public Outcome save(Upload upload, Duration patience, Consumer<Reply> witness)
      throws InterruptedException {

    long deadlineNanos = System.nanoTime() + patience.toNanos();
    // A node that holds a chip is silent until the other chips come, so it is left only if unfit.
    Duration silence =
        upload.chips().isPresent()
            ? patience
            : SILENCE.plusMillis(upload.body().length / SLOW_UPLOAD_BYTES_PER_MILLI);
    Function<URI, HttpRequest> put =
        node ->
            authorized(request(node, upload.target()))
                .timeout(REQUEST_TIMEOUT.plus(silence))
                .header("Content-Type", upload.contentType())
                .PUT(HttpRequest.BodyPublishers.ofByteArray(upload.body()))
                .build();
    while (true) {
      Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
      Outcome outcome =
          Outcome.of(failover.ask(put, silence, left, upload::isAcknowledgment, witness));
      Optional<Duration> pause =
          switch (outcome) {
            case Outcome.Backlogged(Duration retryAfter) -> Optional.of(retryAfter);
            case Outcome.TooEarly _ -> upload.chips().map(_ -> Failover.PAUSE_AFTER_A_ROUND);
            default -> Optional.empty();
          };
      if (pause.filter(it -> it.toNanos() < deadlineNanos - System.nanoTime()).isEmpty()) {
        return outcome;
      }
      Thread.sleep(pause.orElseThrow());
    }
  }

  /**
   * Says over and over that more of an exposure's chips are coming, so that no deadline gives them
   * up, until the thread is interrupted.
   */
  public void keepComing(long exposureId) throws InterruptedException {
    while (true) {
      Reply _ = post("/v1/exposures/" + exposureId + "/coming", SILENCE);
      Thread.sleep(SILENCE.dividedBy(5));
    }
  }

  /** The first final reply to a GET of a path with its query, or the last 503 or silence. */
  public Reply get(String target, String accept, Duration patience) throws InterruptedException {
    return get(target, accept, patience, _ -> true);
  }

  /** The same for JSON, where only a success with this field is a node's. */
  public Reply get(String target, String field) throws InterruptedException {
    return get(target, "application/json", READ_PATIENCE, reply -> reply.json().has(field));
  }

  private Reply get(String target, String accept, Duration patience, Predicate<Reply> isGenuine)
      throws InterruptedException {
    return failover.ask(
        node -> request(node, target).header("Accept", accept).build(),
        SILENCE,
        patience,
        isGenuine,
        _ -> {});
  }

  /** The same with the token, for JSON. */
  public Reply getWithToken(String target, Duration patience) throws InterruptedException {
    return failover.ask(
        node -> authorized(request(node, target)).build(), SILENCE, patience, _ -> true, _ -> {});
  }

  /** The same for a POST with the token and no body, which must be safe to repeat. */
  public Reply post(String target, Duration patience) throws InterruptedException {
    return send("POST", target, Optional.empty(), patience);
  }

  /** The same for any method, with the token and perhaps a body. */
  public Reply send(
      String method, String target, Optional<Subscription.Body> body, Duration patience)
      throws InterruptedException {
    return failover.ask(
        node -> {
          HttpRequest.Builder request = authorized(request(node, target));
          body.ifPresent(it -> request.header("Content-Type", it.contentType()));
          byte[] bytes = body.map(Subscription.Body::bytes).orElse(new byte[0]);
          return request.method(method, HttpRequest.BodyPublishers.ofByteArray(bytes)).build();
        },
        SILENCE,
        patience,
        reply -> reply.status() != 200 || !reply.hasType("text/"),
        _ -> {});
  }

  /**
   * A POST that must not be carried out twice at once. It goes to one node at a time, and to the
   * next only if that node has answered that it cannot serve now, or is too old to know a
   * parameter. A reply with the status 0 is from a node that took the request, and may yet carry it
   * out.
   *
   * @param search how long to look for a node that serves
   */
  public Reply postToOne(String target, Duration search, Duration patience)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + search.toNanos();
    List<URI> nodes = endpoints.nodes();
    String last = "";
    Optional<Reply> tooOld = Optional.empty();
    boolean mayServeLater = false;
    for (int turn = 0; turn < nodes.size() || System.nanoTime() - deadlineNanos < 0; turn++) {
      URI node = nodes.get(turn % nodes.size());
      Reply reply = failover.askOnce(node, request(node, "/healthz").timeout(SILENCE).build());
      if (reply.status() != 0) {
        reply =
            failover.askOnce(
                node,
                authorized(request(node, target))
                    .timeout(patience)
                    .POST(HttpRequest.BodyPublishers.noBody())
                    .build());
        if (reply.isOfUnknownParameter()) {
          tooOld = Optional.of(reply);
        } else if (reply.status() == 503) {
          mayServeLater = true;
        } else {
          return reply;
        }
      }
      if (turn + 1 >= nodes.size() && tooOld.isPresent() && !mayServeLater) {
        return tooOld.get();
      }
      last = reply.status() != 0 || last.isEmpty() ? reply.toString() : last;
      Thread.sleep(Failover.PAUSE_AFTER_A_ROUND);
    }
    throw new Unavailable("no node can answer; the last was " + last);
  }

  /** Says where the telescope looks next. It is only a hint, so it is soon given up. */
  public Reply announce(double raDeg, double decDeg, double radiusDeg) throws InterruptedException {
    return post(
        "/v1/pointings?ra=%s&dec=%s&radiusDeg=%s".formatted(raDeg, decDeg, radiusDeg),
        Duration.ofSeconds(5));
  }

  /** The answer to a GET that is expected to succeed. */
  public JsonNode json(String target) throws InterruptedException {
    return get(target, "application/json", READ_PATIENCE).succeeded().json();
  }

  /** The same, where only an answer with this field is a node's. */
  public JsonNode json(String target, String field) throws InterruptedException {
    return get(target, field).succeeded().json();
  }

  public Status status() throws InterruptedException {
    JsonNode json = json("/v1/status", "lastSaved");
    return new Status(
        json.required("lastSaved").asLong(),
        json.required("lastPublished").asLong(),
        json.required("backlog").asLong(),
        json);
  }

  /** Every saved exposure at or past this id, in order. */
  public List<SavedExposure> exposures(long fromId) throws InterruptedException {
    return exposures(fromId, Long.MAX_VALUE);
  }

  /** The same, up to another id. */
  public List<SavedExposure> exposures(long fromId, long untilId) throws InterruptedException {
    return exposures(fromId, untilId, "");
  }

  /** Those whose times are in this range, by rising id. */
  public List<SavedExposure> exposuresBetween(double fromMjd, double untilMjd)
      throws InterruptedException {
    return exposures(1, Long.MAX_VALUE, "&fromMjd=" + fromMjd + "&untilMjd=" + untilMjd);
  }

  private List<SavedExposure> exposures(long fromId, long untilId, String times)
      throws InterruptedException {
    List<SavedExposure> all = new ArrayList<>();
    for (long from = fromId; ; from = all.getLast().exposureId() + 1) {
      long limit = Math.min(1000, untilId - from + 1);
      JsonNode page = json("/v1/exposures?limit=" + limit + "&from=" + from + times, "exposures");
      for (JsonNode each : page.required("exposures")) {
        all.add(
            new SavedExposure(
                each.required("exposureId").asLong(),
                each.required("mjd").asDouble(),
                each.required("band").asText(),
                each.required("alerts").asInt(),
                each.path("missingChips").valueStream().map(JsonNode::asInt).toList(),
                each.path("recipe").asInt(1)));
      }
      if (!page.hasNonNull("next") || all.getLast().exposureId() >= untilId) {
        all.removeIf(each -> each.exposureId() > untilId);
        return all;
      }
    }
  }

  /** Opens nothing until the first event is asked for. */
  public AlertStream alerts(Subscription subscription) {
    return new AlertStream(http, endpoints, untrusted, subscription);
  }

  private HttpRequest.Builder request(URI node, String target) {
    return NodeRequests.to(http, node, target).timeout(REQUEST_TIMEOUT);
  }

  private HttpRequest.Builder authorized(HttpRequest.Builder request) {
    endpoints.token().ifPresent(token -> request.header("Authorization", "Bearer " + token));
    return request;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
