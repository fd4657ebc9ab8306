package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.client.StreamEvent;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.Rider;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.stream.Subscriber;
import skytile.survey.ForVerifier;
import skytile.verify.Orders;
import skytile.verify.Verifier;

/**
 * Reads alerts from any node, live and in replays, through all that befalls a survey. No alert may
 * ever have two sets of bytes.
 */
final class AlertWitness {
  private final Site site;
  private final Map<Long, byte[]> firstBytes = new HashMap<>();
  private boolean isWatching = true;

  AlertWitness(Site site) {
    this.site = site;
    watch();
  }

  private void watch() {
    if (isWatching) {
      long newest = Ids.exposureOf(firstBytes.keySet().stream().reduce(0L, Math::max));
      long from =
          1
              + (site.timeline.random.nextBoolean()
                  ? newest
                  : site.timeline.random.nextLong(newest + 1));
      var _ = read(Listener.Server.of(site.any()), from, Long.MAX_VALUE);
      site.timeline.after(2 * Timeline.SECOND, this::watch);
    }
  }

  /** Holds a server's alerts against the verifier, and counts those that list a withdrawn id. */
  long verify(Supplier<Listener.Server> server, List<Exposure> sent, List<ExposureRecord> rows) {
    isWatching = false;
    List<Orders.Withdrawn> withdrawn = new ArrayList<>();
    for (ExposureRecord row : rows) {
      for (Rider rider : row.riders()) {
        if (rider instanceof Rider.Withdrawal it) {
          withdrawn.add(new Orders.Withdrawn(it.exposureId(), it.chips(), row.id()));
        }
      }
    }
    Verifier verifier = new Verifier(site.first.charter().matchRadiusArcsec(), withdrawn);
    Verifier.Subscriber reader = verifier.subscriber("the witness", false);
    long marked = 0;
    for (int at = 0; at < sent.size(); at++) {
      long id = sent.get(at).id();
      verifier.saved(ForVerifier.sent(sent.get(at)), rows.get(at).recipe());
      Reading reading;
      int tries = 0;
      do {
        assertThat(++tries).as("tries to read exposure " + id).isLessThan(30);
        Reading next = read(server.get(), id, id);
        reading = next;
        site.timeline.runUntil(() -> next.isWhole, Duration.ofSeconds(4));
      } while (!reading.isWhole);
      marked +=
          reader.got(reading.alerts).stream().filter(it -> it.additions().nWithdrawn() > 0).count();
      verifier.expectAll(List.of(reader), id, id);
    }
    assertThat(verifier.findings().broken()).as("%s", verifier.findings()).isEmpty();
    return marked;
  }

  /** For three seconds at most. */
  private Reading read(Listener.Server server, long from, long until) {
    Reading reading = new Reading();
    Life life = server.machine().life;
    var selection =
        new Selection(
            Selection.Bounds.between(from, until), StreamPart.WHOLE, Optional.empty(), true);
    site.ask(
        server.machine(),
        _ -> server.streams().open(selection),
        stream -> {
          life.execute(() -> stream.deliverTo(reading, life));
          site.timeline.after(3 * Timeline.SECOND, () -> life.execute(stream::close));
        },
        _ -> {});
    return reading;
  }

  /** What arrives is checked outside the node, where a failed check cannot be caught. */
  private final class Reading implements Subscriber {
    final List<StreamEvent.Alert> alerts = new ArrayList<>();
    boolean isWhole;

    @Override
    public CompletableFuture<?> room() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public int take(ChunkBytes chunk, int from, int to) {
      long id = chunk.alertId(from);
      byte[] bytes = chunk.bytes(from);
      alerts.add(new StreamEvent.Alert(id, chunk.schema().avro(), bytes));
      site.timeline.after(
          0,
          () ->
              assertThat(firstBytes.computeIfAbsent(id, _ -> bytes))
                  .as("the bytes of alert " + id)
                  .isEqualTo(bytes));
      return from + 1;
    }

    @Override
    public void completed(long exposureId) {}

    @Override
    public void ended() {
      site.timeline.after(0, () -> isWhole = true);
    }

    @Override
    public void failed(Throwable why) {}
  }
}
