package skytile.publish.feed;

import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.save.access.DecidedExposures;
import skytile.save.access.LedgerClient;
import skytile.sky.Pointing;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Sends one stripe of the feed to one reader, an exposure at a time and as fast as it reads. The
 * next exposure's rows go out as soon as they are saved, so they cross the link while it is being
 * decided. The control thread owns this.
 */
final class FeedSession {
  /** Rows that have been started. The future says where the files begin, if these are gone. */
  private record SentRows(ExposureRecord exposure, CompletableFuture<OptionalLong> goneThrough) {
    boolean areOf(ExposureRecord other) {
      return exposure.id() == other.id() && exposure.hash().equals(other.hash());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FeedSession.class);
  private static final Duration WAITS_PERIOD = Duration.ofSeconds(1);

  /** An exposure that has no wait by the time that this many follow it will never have one. */
  private static final int WAITS_AWAITED = 64;

  /** Small, since an exposure that comes meanwhile waits behind it. */
  private static final FeedMessage.Padding PADDING = new FeedMessage.Padding(new byte[64 << 10]);

  private final World world;
  private final Feed feed;
  private final LedgerClient ledger;
  private final FeedRequest request;
  private final FeedSink sink;
  private final Deque<DecidedExposure> pending = new ArrayDeque<>();
  private long sentThrough;
  private long waitsThrough;
  private long waitsAskedNanos;
  private Optional<SentRows> rows = Optional.empty();
  private Optional<ClusterMap> greeted = Optional.empty();
  private CompletableFuture<?> beating = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> sendingWaits = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> announcing = CompletableFuture.completedFuture(null);
  private int paddingLeft;
  private boolean isPadding;
  private boolean isWatching;
  private boolean isClosed;

  FeedSession(World world, Feed feed, LedgerClient ledger, FeedRequest request, FeedSink sink) {
    this.world = world;
    this.feed = feed;
    this.ledger = ledger;
    this.request = request;
    this.sink = sink;
    sentThrough = request.after();
    waitsThrough = request.waitsAfter();
    paddingLeft = request.padding() / request.stripes();
    waitsAskedNanos = world.loop().nanoTime();
  }

  void start() {
    if (ledger.map().isEmpty()) {
      close(new Unavailable("the survey is not known here yet"));
      return;
    }
    greet();
    beat(new FeedMessage.Beat(ledger.lastWord()));
    next();
  }

  void beat(FeedMessage.Beat beat) {
    if (beating.isDone()) {
      greet();
      beating = watched(sink.send(beat));
    }
    if (isFirstStripe()
        && waitsThrough < sentThrough
        && sendingWaits.isDone()
        && world.loop().hasPassed(WAITS_PERIOD, waitsAskedNanos)) {
      waitsAskedNanos = world.loop().nanoTime();
      sendingWaits =
          ledger
              .exposures(waitsThrough + 1, 0, DecidedExposures.PAGE)
              .thenComposeAsync(this::sendWaits, world.loop());
    }
  }

  /** A reader that has not taken the last pointing does without this one. */
  void announce(Pointing pointing) {
    if (isFirstStripe() && announcing.isDone()) {
      announcing = watched(sink.send(new FeedMessage.Pointed(pointing)));
    }
  }

  private void greet() {
    Optional<ClusterMap> map = ledger.map();
    if (isFirstStripe() && !map.map(ClusterMap::members).equals(greeted.map(ClusterMap::members))) {
      greeted = map;
      List<String> addresses =
          map.orElseThrow().members().stream()
              .filter(member -> !member.host().isEmpty())
              .map(member -> NetUtil.toSocketAddressString(member.host(), member.port()))
              .toList();
      var _ = watched(sink.send(new FeedMessage.Hello(map.orElseThrow().charter(), addresses)));
    }
  }

  private CompletableFuture<Void> sendWaits(List<ExposureRecord> register) {
    List<ExposureRecord> sent = register.stream().filter(row -> row.id() <= sentThrough).toList();
    List<FeedMessage.Wait> waits = new ArrayList<>();
    for (int i = 0; i < sent.size(); i++) {
      ExposureRecord row = sent.get(i);
      row.waitSeconds().ifPresent(seconds -> waits.add(new FeedMessage.Wait(row.id(), seconds)));
      if (row.waitSeconds().isPresent() || i < sent.size() - WAITS_AWAITED) {
        waitsThrough = Math.max(waitsThrough, row.id());
      }
    }
    return waits.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : sink.send(new FeedMessage.Waits(waits));
  }

  private void next() {
    sink.sentThrough(sentThrough);
    if (!pending.isEmpty()) {
      send(pending.getFirst());
      return;
    }
    watchForRows();
    then(
        ledger.awaitDecided(sentThrough + 1),
        decided -> {
          pending.addAll(decided);
          next();
        });
  }

  private void watchForRows() {
    if (isWatching || !needsRows()) {
      return;
    }
    isWatching = true;
    long after = sentThrough;
    then(
        feed.awaitSaved(after),
        saved -> {
          isWatching = false;
          if (sentThrough == after && needsRows()) {
            rows = saved.map(this::sendRows);
            pad();
          }
          watchForRows();
        });
  }

  /** Only after a long poll has found nothing to send, and after all other readers' files. */
  private void pad() {
    if (paddingLeft > 0 && !isPadding && needsRows()) {
      isPadding = true;
      paddingLeft -= PADDING.zeros().length;
      then(
          sink.withRoom(PADDING.zeros().length, Long.MAX_VALUE, () -> sink.send(PADDING))
              .exceptionally(_ -> null),
          _ -> {
            isPadding = false;
            pad();
          });
    }
  }

  private boolean needsRows() {
    return pending.isEmpty() && rows.isEmpty();
  }

  private void send(DecidedExposure decided) {
    SentRows sent = rows.orElseGet(() -> sendRows(decided.exposure()));
    rows = Optional.of(sent);
    then(
        sent.goneThrough(),
        gone -> {
          rows = Optional.empty();
          if (!sent.areOf(decided.exposure())) {
            send(decided); // the log gave up the exposure that it had saved
          } else if (gone.isPresent()) {
            list(gone.getAsLong());
          } else {
            sendDecision(decided);
          }
        });
  }

  private SentRows sendRows(ExposureRecord exposure) {
    return new SentRows(
        exposure,
        sendShare(
            exposure,
            Feed.rowsBytes(exposure),
            () -> feed.rows(exposure),
            share -> new FeedMessage.Rows(exposure, share)));
  }

  private void sendDecision(DecidedExposure decided) {
    then(
        sendShare(
            decided.exposure(),
            Feed.decisionBytes(decided.exposure()),
            () -> feed.decision(decided),
            share -> new FeedMessage.Decided(decided, share)),
        gone -> {
          if (gone.isPresent()) {
            list(gone.getAsLong());
          } else {
            sentThrough = pending.removeFirst().id();
            next();
          }
        });
  }

  /** The newest exposure goes first, so that readers who catch up delay no live one. */
  private CompletableFuture<OptionalLong> sendShare(
      ExposureRecord exposure,
      long fileBytes,
      Supplier<CompletableFuture<ExposureFiles.Stored>> file,
      Function<byte[], FeedMessage> message) {
    return sink.withRoom(
        Math.ceilDiv(fileBytes, request.stripes()),
        -exposure.id(),
        () ->
            file.get()
                .thenComposeAsync(
                    stored ->
                        switch (stored) {
                          case ExposureFiles.Stored.Gone(long through) ->
                              CompletableFuture.completedFuture(OptionalLong.of(through));
                          case ExposureFiles.Stored.Held(byte[] bytes) ->
                              sink.send(message.apply(request.shareOf(bytes)))
                                  .thenApply(_ -> OptionalLong.empty());
                        },
                    world.delivery()));
  }

  private void list(long through) {
    long end = Math.max(through, pending.getFirst().id());
    List<DecidedExposure> listed = pending.stream().takeWhile(next -> next.id() <= end).toList();
    DecidedExposure last = listed.getLast();
    then(
        isFirstStripe()
            ? sink.send(new FeedMessage.Listed(listed))
            : CompletableFuture.completedFuture(null),
        _ -> {
          if (waitsThrough == sentThrough && last.exposure().waitSeconds().isPresent()) {
            waitsThrough = last.id();
          }
          listed.forEach(_ -> pending.removeFirst());
          sentThrough = last.id();
          next();
        });
  }

  private boolean isFirstStripe() {
    return request.stripe() == 0;
  }

  private <T> CompletableFuture<T> watched(CompletableFuture<T> step) {
    Futures.listen(step, _ -> {}, why -> world.loop().execute(() -> close(why)));
    return step;
  }

  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    Futures.listen(
        world.loop(),
        step,
        value -> {
          if (!isClosed) {
            next.accept(value);
          }
        },
        this::close);
  }

  private void close(Throwable why) {
    if (!(why instanceof Unavailable)) {
      LOG.error("a feed failed", why);
    }
    isClosed = true;
    feed.closed(this);
    sink.abort();
  }
}
