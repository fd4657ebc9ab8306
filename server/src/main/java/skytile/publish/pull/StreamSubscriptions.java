package skytile.publish.pull;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.filter.Filter;
import skytile.limit.Holder;
import skytile.owner.AlertKeys;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.publish.stream.KeySubscriber;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Streams;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Serves subscriptions with the streams that HTTP has, so that both share all their work. */
public final class StreamSubscriptions implements Subscriptions {
  private final Streams streams;
  private final PullMemory ahead;
  private final Rereads rereads;

  /** Past so many bytes in all of them together, each pull holds only a few KiB. */
  public StreamSubscriptions(Streams streams, long aheadBytes) {
    ahead = new PullMemory(aheadBytes);
    this.streams = streams;
    rereads = new Rereads(streams.loop()::nanoTime);
  }

  @Override
  public CompletableFuture<Pull<PulledAlert>> alerts(
      WantedAlerts subscription, long exposureId, int skipped, Holder client) {
    Rereads.Link link =
        rereads.open(client.origin(), subscription, exposureId, streams.lastPublished());
    // The first stream holds the client's place among the replays for the second.
    CompletableFuture<Void> reopened = new CompletableFuture<>();
    CompletableFuture<Bounds> start =
        skipped == 0
            ? CompletableFuture.completedFuture(Bounds.between(exposureId, Long.MAX_VALUE))
            : open(
                    new WantedAlerts(subscription.filter(), subscription.part(), false),
                    Bounds.between(exposureId, exposureId),
                    client)
                .thenCompose(stream -> new Skipping(stream, skipped, reopened).lastAlertId)
                .thenApply(Bounds::after);
    CompletableFuture<OpenStream> opened =
        start.thenCompose(bounds -> open(subscription, bounds, client));
    Futures.whenDone(opened, () -> reopened.complete(null));
    return opened.thenApply(stream -> pull(stream, link));
  }

  private Pull<PulledAlert> pull(OpenStream stream, Rereads.Link link) {
    if (link.givesWayBefore() > 0) {
      stream.giveWay(Rereads.WITHIN, link.givesWayBefore());
    }
    var pull = new AlertPull(stream, ahead);
    Futures.whenDone(stream.closed(), () -> rereads.close(link, pull.takenThrough()));
    return pull.start();
  }

  @Override
  public CompletableFuture<Pull<PartCounts>> counts(
      Optional<Filter> filter, int parts, long exposureId, Holder client) {
    var light = new WantedAlerts(filter, StreamPart.WHOLE, false);
    StreamPart first = new StreamPart(0, parts);
    return open(light, Bounds.between(exposureId, Long.MAX_VALUE), client)
        .thenApply(stream -> new CountPull(stream, first, ahead).start());
  }

  private CompletableFuture<OpenStream> open(WantedAlerts of, Bounds bounds, Holder client) {
    return streams.openTrusted(new Selection(bounds, of.part(), of.filter(), of.history()), client);
  }

  /** Finds the last of so many alerts at the start of a stream. */
  private static final class Skipping implements KeySubscriber {
    final CompletableFuture<Long> lastAlertId = new CompletableFuture<>();
    private final int skipped;
    private int seen;

    Skipping(OpenStream stream, int skipped, CompletableFuture<?> keptUntil) {
      this.skipped = skipped;
      stream.keepUntil(keptUntil);
      Futures.whenDone(stream.closed(), () -> failed(new Unavailable("this node is stopping")));
      stream.deliverTo(this, stream.newExecutor(() -> false, this::failed));
    }

    @Override
    public CompletableFuture<?> room() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void take(AlertKeys alerts, int from, int to) {
      if (seen < skipped && skipped - seen <= to - from) {
        lastAlertId.complete(alerts.alertIds()[from + skipped - seen - 1]);
      }
      seen += to - from;
    }

    @Override
    public void completed(long exposureId) {}

    @Override
    public void ended() {
      failed(
          new BadInput(
              "%s alerts cannot be skipped in an exposure that has %s".formatted(skipped, seen)));
    }

    @Override
    public void failed(Throwable why) {
      lastAlertId.completeExceptionally(why);
    }
  }
}
