package skytile.publish.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skytile.cluster.Timeouts;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.feed.ExposureFiles.Stored;
import skytile.save.access.DecidedExposures;
import skytile.world.BoundedCache;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Watch;

/**
 * Finds the file that a request names, waits for it if it does not exist yet, and reads it once for
 * all mirrors. The control thread owns this.
 */
final class FeedFiles {
  private record RowsKey(long exposureId, ContentHash hash) {}

  /** An exposure that is saved, and comes next after the last decided one. */
  private record Coming(long after, ExposureRecord exposure) {}

  private static final int ENTRIES = 8 * DecidedExposures.PAGE;

  private final Scheduler loop;
  private final DecidedExposures decided;
  private final ExposureFiles files;
  private final Watch watch;
  private final BoundedCache<Long, DecidedExposure> nextAfter = new BoundedCache<>(ENTRIES);
  private final BoundedCache<Record, CompletableFuture<Stored>> cache =
      new BoundedCache<>(MemoryShare.FEED_CACHE.bytes());
  private final Limiter reads =
      new Limiter("bytes of the feed that are being read", MemoryShare.FEED_READS.bytes());
  private Optional<Coming> coming = Optional.empty();
  private int waitingForRows;
  private boolean isLookingAhead;

  FeedFiles(Scheduler loop, DecidedExposures decided, ExposureFiles files) {
    this.loop = loop;
    this.decided = decided;
    this.files = files;
    watch = new Watch(loop);
    decided.onAdvance(this::changed);
  }

  /** Rows that set out as soon as they are saved cross the link while they are being decided. */
  CompletableFuture<Feed.Answer> savedRows(long after, BooleanSupplier hasLeft) {
    waitingForRows++;
    lookAhead();
    return watch
        .until(
            () ->
                decided.last() > after || comingAfter(after).isPresent() || hasLeft.getAsBoolean(),
            SliceRange.Kind.ROWS.hold())
        .thenCompose(
            _ -> {
              waitingForRows--;
              return comingAfter(after)
                  .map(this::rows)
                  .orElseGet(() -> ifDecided(after, SliceRange.Kind.ROWS));
            });
  }

  CompletableFuture<Feed.Answer> decided(
      long after, SliceRange.Kind kind, BooleanSupplier hasLeft) {
    return watch
        .until(() -> decided.last() > after || hasLeft.getAsBoolean(), kind.hold())
        .thenCompose(_ -> ifDecided(after, kind));
  }

  private Optional<ExposureRecord> comingAfter(long after) {
    return coming
        .filter(it -> it.after() == after && after == decided.last())
        .map(Coming::exposure);
  }

  private void changed() {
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
        _ -> loop.schedule(Timeouts.BEAT, again));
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
        () -> cached(key, exposure, Feed.rowsBytes(exposure), () -> files.rows(exposure)));
  }

  private CompletableFuture<Feed.Answer> decision(DecidedExposure entry) {
    ExposureRecord exposure = entry.exposure();
    return answer(
        exposure,
        () ->
            cached(
                entry.digest(),
                exposure,
                Feed.decisionBytes(exposure),
                () -> files.decision(entry)));
  }

  private static CompletableFuture<Feed.Answer> answer(
      ExposureRecord exposure, Supplier<CompletableFuture<Stored>> file) {
    return file.get()
        .thenApply(
            stored ->
                switch (stored) {
                  case Stored.Gone(long through) -> new Feed.Answer.Gone(through);
                  case Stored.Held(byte[] bytes) -> {
                    FileHead head = FileHead.of(exposure, bytes);
                    yield new Feed.Answer.Found(
                        head, () -> file.get().thenCompose(again -> stillIs(head, again)));
                  }
                });
  }

  private static CompletableFuture<byte[]> stillIs(FileHead head, Stored file) {
    return file instanceof Stored.Held(byte[] bytes)
            && head.isSameFile(FileHead.of(head.exposure(), bytes))
        ? completedFuture(bytes)
        : Futures.unavailable("the file has gone");
  }

  /**
   * Any thread may call. The newest exposure is read first, so that mirrors that catch up delay no
   * live one.
   */
  private CompletableFuture<Stored> cached(
      Record key, ExposureRecord exposure, long bytes, Supplier<CompletableFuture<Stored>> read) {
    return held(key)
        .orElseGet(
            () ->
                Futures.on(
                    loop,
                    () ->
                        held(key)
                            .orElseGet(
                                () -> {
                                  var file = reads.run(bytes, -exposure.id(), loop, read);
                                  cache.put(key, file, bytes);
                                  return file;
                                })));
  }

  private Optional<CompletableFuture<Stored>> held(Record key) {
    return Optional.ofNullable(cache.get(key))
        .filter(
            file ->
                !file.isDone()
                    || (!file.isCompletedExceptionally() && file.join() instanceof Stored.Held));
  }
}
