package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.alert.Recipe;
import skytile.client.StreamEvent;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.node.Services;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.lookup.Lookups;
import skytile.publish.range.Selection;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Streams;
import skytile.publish.stream.Subscriber;
import skytile.save.access.LedgerClient;
import skytile.verify.ReceivedAlert;
import skytile.verify.Verifier;

/** A subscriber that resumes on any node, and looks some of its alerts up on another. */
final class Listener {
  /**
   * A node's or a mirror's present process.
   *
   * @param gate is passed before each request
   */
  record Server(
      Site.Machine machine,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Streams streams,
      Supplier<CompletableFuture<?>> gate) {
    static Server of(Site.Machine node) {
      Services services = node.services;
      return new Server(
          node,
          services.ledger(),
          services.replicas(),
          services.streams(),
          () -> CompletableFuture.completedFuture(null));
    }

    Lookups lookups() {
      return new Lookups(ledger, replicas, streams, Runnable::run);
    }
  }

  private static final long SILENCE = 12 * Timeline.SECOND;

  final Verifier.Subscriber checked;
  private final Site site;
  private final Supplier<Server> servers;
  private final Map<Long, byte[]> firstBytes;
  private final Optional<Filter> filter;
  private long lastAlert;
  private long completeThrough;

  /**
   * Starts to listen.
   *
   * @param firstBytes each alert as any subscriber first got it
   */
  Listener(
      Site site,
      Verifier.Subscriber checked,
      Map<Long, byte[]> firstBytes,
      Optional<Filter> filter) {
    this(site, () -> Server.of(site.any()), checked, firstBytes, filter);
  }

  /** The same with other servers than the cluster's nodes. */
  Listener(
      Site site,
      Supplier<Server> servers,
      Verifier.Subscriber checked,
      Map<Long, byte[]> firstBytes,
      Optional<Filter> filter) {
    this.servers = servers;
    this.filter = filter;
    this.site = site;
    this.checked = checked;
    this.firstBytes = firstBytes;
    connect();
  }

  long completeThrough() {
    return completeThrough;
  }

  private void connect() {
    Selection.Bounds bounds =
        Ids.exposureOf(lastAlert) > completeThrough
            ? Selection.Bounds.after(lastAlert)
            : Selection.Bounds.between(completeThrough + 1, Long.MAX_VALUE);
    Selection selection = new Selection(bounds, StreamPart.WHOLE, filter, true);
    Server server = servers.get();
    Life life = server.machine().life;
    site.ask(
        server.machine(),
        _ -> server.gate().get().thenCompose(_ -> server.streams().open(selection)),
        stream -> new Connection(stream, life).begin(),
        failure -> {
          Site.expectPassing(failure);
          connect();
        });
  }

  private void got(byte[] bytes, long alertId) {
    assertThat(firstBytes.computeIfAbsent(alertId, _ -> bytes))
        .as("a redelivery is byte-identical")
        .isEqualTo(bytes);
    ReceivedAlert seen =
        checked
            .got(
                List.of(
                    new StreamEvent.Alert(
                        alertId, Recipe.of(Recipe.NEWEST).schema().avro(), bytes)))
            .getFirst();
    lastAlert = alertId;
    if (site.timeline.random.nextInt(40) == 0) {
      lookUp(
          lookups -> lookups.alert(alertId),
          found -> assertThat(found.orElseThrow().bytes()).isEqualTo(bytes));
      lookUp(
          lookups -> lookups.lightCurve(seen.objectId()),
          curve ->
              assertThat(curve.orElseThrow().asOf())
                  .as("no look-up lacks what was published")
                  .isGreaterThanOrEqualTo(seen.exposureId()));
    }
  }

  private <T> void lookUp(Function<Lookups, CompletableFuture<T>> request, Consumer<T> onAnswer) {
    Server server = servers.get();
    site.ask(
        server.machine(),
        _ -> server.gate().get().thenCompose(_ -> request.apply(server.lookups())),
        onAnswer,
        failure -> {
          Site.expectPassing(failure);
          lookUp(request, onAnswer);
        });
  }

  private final class Connection implements Subscriber {
    private final OpenStream stream;
    private final Life life;
    private long heardAt;
    private boolean open = true;

    Connection(OpenStream stream, Life life) {
      this.stream = stream;
      this.life = life;
    }

    void begin() {
      heartbeat();
      life.execute(() -> stream.deliverTo(this, life));
      watchForSilence();
    }

    private void watchForSilence() {
      if (life.isDead() || site.timeline.now() - heardAt > SILENCE) {
        leave();
      } else if (open) {
        site.timeline.after(Timeline.SECOND, this::watchForSilence);
      }
    }

    private void leave() {
      if (open) {
        open = false;
        life.execute(stream::close);
        connect();
      }
    }

    /** What arrives is checked outside the node, where a failed check cannot be caught. */
    private void arrive(Runnable event) {
      heartbeat();
      site.timeline.after(
          0,
          () -> {
            if (open) {
              event.run();
            }
          });
    }

    @Override
    public CompletableFuture<?> room() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public int take(ChunkBytes alerts, int from, int to) {
      byte[] bytes = alerts.bytes(from);
      long alertId = alerts.alertId(from);
      arrive(() -> got(bytes, alertId));
      if (site.timeline.random.nextInt(100) == 0) {
        arrive(this::leave);
      }
      return from + 1;
    }

    @Override
    public void completed(long exposureId) {
      arrive(
          () -> {
            checked.got(new StreamEvent.Progress(exposureId));
            completeThrough = exposureId;
          });
    }

    @Override
    public void heartbeat() {
      heardAt = site.timeline.now();
    }

    @Override
    public void ended() {
      failed(new IllegalStateException("an endless stream ended"));
    }

    @Override
    public void failed(Throwable why) {
      arrive(
          () -> {
            Site.expectPassing(why);
            leave();
          });
    }
  }
}
