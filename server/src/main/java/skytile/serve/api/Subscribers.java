package skytile.serve.api;

import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import skytile.limit.Origin;
import skytile.publish.stream.OpenStream;
import skytile.serve.http.Call;
import skytile.serve.http.Caller;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * This node's HTTP subscribers, of alerts and of the feed, and an operator's routes to list, limit
 * and drop them.
 */
public final class Subscribers {
  /** What a subscriber is being sent. Any thread may call. */
  public interface Reading {
    String state();

    long completeThrough();

    Duration lag();

    void close();

    CompletableFuture<?> closed();
  }

  private record Alerts(OpenStream stream) implements Reading {
    @Override
    public String state() {
      return stream.hasStoppedReading()
          ? "stalled"
          : stream.isReplay() ? "replay" : stream.isLive() ? "live" : "behind";
    }

    @Override
    public long completeThrough() {
      return stream.completeThrough();
    }

    @Override
    public Duration lag() {
      return stream.lag();
    }

    @Override
    public void close() {
      stream.close();
    }

    @Override
    public CompletableFuture<?> closed() {
      return stream.closed();
    }
  }

  private record Entry(String id, Caller caller, String filter, Reading stream) {
    boolean isFrom(String address) {
      Origin origin = caller.origin();
      return origin.address().equals(address) || origin.forwardedFor().equals(address);
    }
  }

  record Listed(
      String id,
      String address,
      String forwardedFor,
      String filter,
      String state,
      long sentBytes,
      long completeThrough,
      double lagSeconds) {}

  record Listing(List<Listed> subscribers, Map<String, Long> limits) {}

  record Dropped(int dropped) {}

  /** Oldest first. Ids are random, so that one names a single stream in the whole cluster. */
  private final Map<String, Entry> open = new LinkedHashMap<>();

  private final Map<String, Long> limits = new TreeMap<>();

  private Optional<Long> timeline = Optional.empty();

  private final SubscriberMetrics metrics =
      new SubscriberMetrics(this::alertStreams, Metrics.globalRegistry);

  /** Called before the metrics are read. */
  public void refreshMetrics() {
    metrics.refresh();
  }

  private Map<String, OpenStream> alertStreams() {
    Map<String, OpenStream> streams = new LinkedHashMap<>();
    for (Entry entry : entries()) {
      if (entry.stream() instanceof Alerts(var stream)) {
        streams.put(entry.id(), stream);
      }
    }
    return streams;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/admin/subscribers", _ -> Response.json(200, listing()))
            .needing(Route.Access.ADMIN),
        Route.of("POST", "/v1/admin/subscribers/{id}/drop", this::drop).needing(Route.Access.ADMIN),
        Route.of("POST", "/v1/admin/subscribers/limit", this::limit)
            .taking("address", "streams")
            .needing(Route.Access.ADMIN));
  }

  /** Throws {@link Unavailable} if an operator's limit leaves the caller no further stream. */
  public void requireAllowed(Caller caller) {
    require(caller, (address, most) -> from(address).size() < most);
  }

  /** Throws {@link Unavailable} if an operator allows the caller no stream at all. */
  public void requireNotBarred(Caller caller) {
    require(caller, (_, most) -> most > 0);
  }

  private synchronized void require(Caller caller, BiPredicate<String, Long> fitsLimit) {
    for (String address : List.of(caller.origin().address(), caller.origin().forwardedFor())) {
      Long most = limits.get(address);
      if (most != null && !fitsLimit.test(address, most)) {
        throw new Unavailable(
            "the operator limits %s to %s streams on this node".formatted(address, most));
      }
    }
  }

  void add(Caller caller, String filter, OpenStream stream) {
    add(caller, filter, new Alerts(stream));
  }

  /** Lists a stream until it closes. Throws as {@link #requireAllowed} does. */
  public synchronized void add(Caller caller, String filter, Reading stream) {
    requireAllowed(caller);
    String id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong(), 12);
    open.put(id, new Entry(id, caller, filter, stream));
    Futures.whenDone(stream.closed(), () -> remove(id));
  }

  /** Cuts every stream of alerts, so that its reader resumes, if the survey has forked. */
  public synchronized void hear(Optional<Long> current) {
    if (!current.equals(timeline)) {
      timeline = current;
      cut(entries().stream().filter(entry -> entry.stream() instanceof Alerts).toList());
    }
  }

  private Listing listing() {
    List<Listed> listed = entries().stream().map(Subscribers::describe).toList();
    synchronized (this) {
      return new Listing(listed, new TreeMap<>(limits));
    }
  }

  private static Listed describe(Entry entry) {
    Reading stream = entry.stream();
    return new Listed(
        entry.id(),
        entry.caller().origin().address(),
        entry.caller().origin().forwardedFor(),
        entry.filter(),
        stream.state(),
        entry.caller().sentBytes(),
        stream.completeThrough(),
        stream.lag().toMillis() / 1e3);
  }

  private Response drop(Call call) {
    return cut(entries().stream().filter(entry -> entry.id().equals(call.pathText())).toList());
  }

  private synchronized Response limit(Call call) {
    Query query = call.query();
    String address = canonical(query.text("address").orElseThrow(() -> Query.missing("address")));
    var most = query.whole("streams", 0, Integer.MAX_VALUE);
    most.ifPresentOrElse(count -> limits.put(address, count), () -> limits.remove(address));
    return cut(from(address).stream().skip(most.orElse(Long.MAX_VALUE)).toList());
  }

  private static String canonical(String address) {
    return Caller.clientAt(address.replaceFirst("/64$", ""))
        .orElseThrow(() -> new BadInput("address '" + address + "' is not an IP address"));
  }

  private Response cut(List<Entry> entries) {
    for (Entry entry : entries) {
      entry.stream().close();
      entry.caller().evict();
    }
    return Response.json(200, new Dropped(entries.size()));
  }

  private List<Entry> from(String address) {
    return entries().stream().filter(entry -> entry.isFrom(address)).toList();
  }

  private synchronized List<Entry> entries() {
    return List.copyOf(open.values());
  }

  private synchronized void remove(String id) {
    open.remove(id);
  }
}
