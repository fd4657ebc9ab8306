package skytile.publish.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skytile.cluster.Timeouts;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.DecisionOffsets;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Stripe;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.feed.ExposureFiles.Stored;
import skytile.save.access.DecidedExposures;
import skytile.world.BoundedCache;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Watch;
import skytile.world.World;

/**
 * Finds the file that a request names, waits for it if it does not exist yet, and reads it once for
 * all mirrors. The control thread owns this.
 */
final class FeedFiles {
  private record RowsKey(long exposureId, ContentHash hash) {}

  /** An exposure that is saved, and comes next after the last decided one. */
  private record Coming(long after, ExposureRecord exposure) {}

  private static final int ENTRIES = 8 * DecidedExposures.PAGE;

  /** A read stays queued when its client leaves, so the limit on requests does not bound them. */
  private static final int MAX_OLDER_READS = 1024;

  private final World world;
  private final Scheduler loop;
  private final DecidedExposures decided;
  private final ExposureFiles files;
  private final Watch watch;
  private final BoundedCache<Long, DecidedExposure> nextAfter = new BoundedCache<>(ENTRIES);
  private final BoundedCache<Record, CompletableFuture<Stored>> cache =
      new BoundedCache<>(MemoryShare.FEED_CACHE.bytes());
  private final Limiter olderReads = new Limiter("older files of the feed read at once", 1);
  private Optional<Coming> coming = Optional.empty();
  private long last;
  private long advancedNanos;
  private int waitingForRows;
  private int olderQueued;
  private boolean isLookingAhead;

  FeedFiles(World world, DecidedExposures decided, ExposureFiles files) {
    loop = world.loop();
    this.world = world;
    this.decided = decided;
    this.files = files;
    watch = new Watch(loop);
    advancedNanos = loop.nanoTime();
    decided.onAdvance(this::changed);
  }

  /** Rows that set out as soon as they are saved cross the link while they are being decided. */
  CompletableFuture<Feed.Answer> savedRows(long after, Duration hold, BooleanSupplier hasLeft) {
    waitingForRows++;
    lookAhead();
    return watch
        .until(
            () ->
                decided.last() > after || comingAfter(after).isPresent() || hasLeft.getAsBoolean(),
            hold)
        .thenCompose(
            _ -> {
              waitingForRows--;
              return comingAfter(after)
                  .map(this::rows)
                  .orElseGet(() -> ifDecided(after, SliceRange.Kind.ROWS));
            });
  }

  CompletableFuture<Feed.Answer> decided(
      long after, SliceRange.Kind kind, Duration hold, BooleanSupplier hasLeft) {
    return watch
        .until(() -> decided.last() > after || hasLeft.getAsBoolean(), hold)
        .thenCompose(_ -> ifDecided(after, kind));
  }

  private Optional<ExposureRecord> comingAfter(long after) {
    return coming
        .filter(it -> it.after() == after && after == decided.last())
        .map(Coming::exposure);
  }

  boolean hasAdvancedWithin(Duration time) {
    return !loop.hasPassed(time, advancedNanos);
  }

  private void changed() {
    if (decided.last() > last) {
      last = decided.last();
      advancedNanos = loop.nanoTime();
    }
    watch.signal();
    lookAhead();
  }

  /** One long poll serves all who wait. */
  private void lookAhead() {
    long after = decided.last();
    if (isLookingAhead
        || waitingForRows == 0
        || !decided.isKnown()
        || comingAfter(after).isPresent()) {
      return;
    }
    isLookingAhead = true;
    Runnable again =
        () -> {
          isLookingAhead = false;
          changed();
        };
    Futures.listen(
        loop,
        files.awaitSaved(after),
        saved -> {
          coming = saved.map(exposure -> new Coming(after, exposure));
          again.run();
        },
        _ -> loop.schedule(Timeouts.HEARTBEAT, again));
  }

  private CompletableFuture<Feed.Answer> ifDecided(long after, SliceRange.Kind kind) {
    if (decided.last() <= after) {
      return completedFuture(new Feed.Answer.NotYet());
    }
    return entryAfter(after)
        .thenCompose(
            entry ->
                switch (kind) {
                  case ROWS -> rows(entry.exposure());
                  case DECISION -> decision(entry);
                });
  }

  private CompletableFuture<DecidedExposure> entryAfter(long after) {
    DecidedExposure known = nextAfter.get(after);
    return known != null
        ? completedFuture(known)
        : decided.await(after).thenCompose(page -> remember(after, page));
  }

  private CompletableFuture<DecidedExposure> remember(long after, List<DecidedExposure> page) {
    long before = after;
    for (DecidedExposure entry : page) {
      nextAfter.put(before, entry, 1);
      before = entry.id();
    }
    return page.isEmpty()
        ? Futures.unavailable("the register cannot be read")
        : completedFuture(page.getFirst());
  }

  private CompletableFuture<Feed.Answer> rows(ExposureRecord exposure) {
    RowsKey key = new RowsKey(exposure.id(), exposure.hash());
    return answer(
        exposure,
        () ->
            cached(
                key, Feed.rowsBytes(exposure), () -> inTurn(exposure, () -> files.rows(exposure))));
  }

  private CompletableFuture<Feed.Answer> decision(DecidedExposure entry) {
    ExposureRecord exposure = entry.exposure();
    return answer(
        exposure,
        () ->
            cached(
                entry.digest(),
                Feed.decisionBytes(exposure),
                () -> inTurn(exposure, () -> codedDecision(entry))));
  }

  void keepDecision(DecidedExposure entry, byte[] coded) {
    cache.put(entry.digest(), completedFuture(new Stored.Held(coded)), coded.length);
  }

  /** Rows that are not cached are read outside their own turn, which would wait for this one. */
  private CompletableFuture<Stored> codedDecision(DecidedExposure entry) {
    ExposureRecord exposure = entry.exposure();
    boolean isLive = isLive(exposure);
    return held(new RowsKey(exposure.id(), exposure.hash()))
        .filter(CompletableFuture::isDone)
        .orElseGet(() -> files.rows(exposure))
        .thenCombineAsync(
            files.decision(entry),
            (rows, decision) ->
                isLive ? coded(rows, decision) : Stripe.serially(() -> coded(rows, decision)),
            isLive ? world.delivery() : world.queries());
  }

  private static Stored coded(Stored rows, Stored decision) {
    if (rows instanceof Stored.Held(byte[] rowsFile)
        && decision instanceof Stored.Held(byte[] file)) {
      return new Stored.Held(
          DecisionOffsets.encode(
              ExposureFile.decodeRows(rowsFile), ExposureFile.decodeDecision(file)));
    }
    return rows instanceof Stored.Gone ? rows : decision;
  }

  private static CompletableFuture<Feed.Answer> answer(
      ExposureRecord exposure, Supplier<CompletableFuture<Stored>> file) {
    return file.get()
        .thenApply(
            stored ->
                switch (stored) {
                  case Stored.Gone(long through) -> new Feed.Answer.Gone(through);
                  case Stored.Held(byte[] bytes) ->
                      found(FileHead.of(exposure, bytes), bytes, file);
                });
  }

  /** An answer keeps its file past the cache, but only while the heap has room for it. */
  private static Feed.Answer found(
      FileHead head, byte[] bytes, Supplier<CompletableFuture<Stored>> file) {
    SoftReference<byte[]> kept = new SoftReference<>(bytes);
    return new Feed.Answer.Found(
        head,
        () ->
            Optional.ofNullable(kept.get())
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> file.get().thenCompose(again -> stillIs(head, again))));
  }

  private static CompletableFuture<byte[]> stillIs(FileHead head, Stored file) {
    return file instanceof Stored.Held(byte[] bytes)
            && head.isSameFile(FileHead.of(head.exposure(), bytes))
        ? completedFuture(bytes)
        : Futures.unavailable("the file has gone");
  }

  /** Older files are read one at a time, so that mirrors that catch up delay nothing live. */
  private CompletableFuture<Stored> inTurn(
      ExposureRecord exposure, Supplier<CompletableFuture<Stored>> read) {
    if (isLive(exposure)) {
      return read.get();
    }
    if (olderQueued == MAX_OLDER_READS) {
      return Futures.unavailable("too many older files of the feed are wanted here; try later");
    }
    olderQueued++;
    return olderReads.run(1, 0, loop, read).whenCompleteAsync((_, _) -> olderQueued--, loop);
  }

  private boolean isLive(ExposureRecord exposure) {
    return exposure.id() >= decided.last();
  }

  /** Any thread may call. */
  private CompletableFuture<Stored> cached(
      Record key, long bytes, Supplier<CompletableFuture<Stored>> read) {
    Supplier<CompletableFuture<Stored>> fill =
        () -> {
          CompletableFuture<Stored> file = read.get();
          cache.put(key, file, bytes);
          return file;
        };
    return held(key).orElseGet(() -> Futures.on(loop, () -> held(key).orElseGet(fill)));
  }

  private Optional<CompletableFuture<Stored>> held(Record key) {
    return Optional.ofNullable(cache.get(key))
        .filter(
            file ->
                !file.isDone()
                    || (!file.isCompletedExceptionally() && file.join() instanceof Stored.Held));
  }
}
