package skytile.publish.send;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges;
import skytile.buffer.SlabRanges.Range;
import skytile.world.Futures;
import skytile.world.Invariants;

/**
 * Compresses blocks or turns them into JSON or Arrow, once for all streams that have the same
 * alerts in a block. A line of JSON is also shared among different blocks. Any thread may use it.
 */
final class Renderer {
  /** Twice what a cached block takes of the heap, so that short lines cannot fill that. */
  private static final long BLOCK_BYTES = 2048;

  private static final long LINE_BYTES = 336;

  private record BlockKey(StreamFormat format, boolean history, LongList alertIds) {}

  private record LineKey(long alertId, boolean history) {}

  /** A block's bytes, and the lines that were rendered for it. */
  private record Rendered(int alerts, SlabRanges bytes, List<LineKey> ownLines) {}

  private static final class Cached {
    final CompletableFuture<Rendered> block = new CompletableFuture<>();

    /** Those who have yet to take their share of it. */
    int waiters;
  }

  /** One alert's JSON, which the first who asks renders while any others wait. */
  private static final class Line {
    private @Nullable List<Range> text;

    synchronized List<Range> text(IntFunction<List<Range>> render, int index) {
      if (text == null) {
        text = render.apply(index);
      }
      return text;
    }
  }

  private final Semaphore places;
  private final long cacheBytes;
  private final HistoryTexts histories;

  /** Oldest first, since streams pass through them in order. */
  private final Map<BlockKey, Cached> blocks = new LinkedHashMap<>();

  private final Map<Slab, Integer> slabUses = new HashMap<>();
  private long cachedBytes;
  private final Map<LineKey, Line> lines = new ConcurrentHashMap<>();
  private final Counter jsonBytes =
      Counter.builder("skytile.stream.json.bytes")
          .description("Bytes of JSON lines that were rendered for this node's streams")
          .register(Metrics.globalRegistry);

  Renderer(int atOnce, long cacheBytes, HistoryTexts histories) {
    this.histories = histories;
    places = new Semaphore(2 * atOnce);
    this.cacheBytes = cacheBytes;
  }

  /**
   * Takes a finished block, and gives its bytes for the caller to release. If many blocks wait
   * already, this thread renders it. So a lone stream uses several cores, and a crowd queues no
   * alerts.
   */
  CompletableFuture<SlabRanges> render(
      StreamFormat format, boolean history, Executor helpers, OpenBlock block) {
    if (format.hasMatches()) {
      return start(format, history, helpers, block).thenApply(Rendered::bytes);
    }
    Cached fresh = new Cached();
    BlockKey key = new BlockKey(format, history, block.alertIds());
    Cached cached = await(key, fresh);
    if (cached.equals(fresh)) {
      Futures.listen(
          start(format, history, helpers, block),
          made -> fresh.block.complete(count(made)),
          failure -> {
            forget(key);
            fresh.block.completeExceptionally(failure);
          });
    } else {
      block.bytes().release();
    }
    return cached.block.thenApply(made -> share(cached, made));
  }

  private synchronized Cached await(BlockKey key, Cached fresh) {
    Cached cached = blocks.computeIfAbsent(key, _ -> fresh);
    cached.waiters++;
    return cached;
  }

  private synchronized void forget(BlockKey key) {
    blocks.remove(key);
  }

  private synchronized Rendered count(Rendered made) {
    weigh(made, 1);
    trimTo(cacheBytes);
    return made;
  }

  /** Drops about so much of what it keeps, since others need the memory. */
  void giveUp(long bytes) {
    if (bytes > 0) {
      long lacking = histories.giveUp(bytes);
      synchronized (this) {
        trimTo(cachedBytes - lacking);
      }
    }
  }

  private synchronized void trimTo(long keptBytes) {
    for (var oldest = blocks.values().iterator(); cachedBytes > keptBytes && oldest.hasNext(); ) {
      Cached cached = oldest.next();
      if (cached.waiters == 0) {
        oldest.remove();
        weigh(cached.block.resultNow(), -1);
        free(cached.block.resultNow());
      }
    }
  }

  private synchronized SlabRanges share(Cached cached, Rendered made) {
    SlabRanges shared = new SlabRanges();
    shared.share(made.bytes);
    cached.waiters--;
    return shared;
  }

  /** An error too must end the future, or all who come for this block would wait for ever. */
  private CompletableFuture<Rendered> start(
      StreamFormat format, boolean history, Executor helpers, OpenBlock block) {
    CompletableFuture<Rendered> rendered =
        completedFuture(block).thenCompose(_ -> hereOrByHelpers(format, history, helpers, block));
    return rendered.whenComplete((_, _) -> block.bytes().release());
  }

  private CompletableFuture<Rendered> hereOrByHelpers(
      StreamFormat format, boolean history, Executor helpers, OpenBlock block) {
    Optional<LoneAlert> lone = block.asLoneAlert(format);
    if (lone.isPresent() && lone.get().isKeptIn(histories)) {
      return completedFuture(new Rendered(1, lone.get().compress(histories), List.of()));
    }
    boolean isSmall = lone.isEmpty() && block.length() < format.blockBytes();
    if (isSmall || !places.tryAcquire()) {
      return completedFuture(make(format, history, block));
    }
    var rendered = CompletableFuture.supplyAsync(() -> make(format, history, block), helpers);
    Futures.whenDone(rendered, places::release);
    return rendered;
  }

  private Rendered make(StreamFormat format, boolean history, OpenBlock block) {
    if (format instanceof JsonLines json) {
      return asJson(json, history, block, block.toArray());
    }
    SlabRanges body =
        block
            .asLoneAlert(format)
            .map(lone -> lone.compress(histories))
            .orElseGet(() -> SlabRanges.copyOf(format.render(block.toArray(), block.length())));
    return new Rendered(block.count(), body, List.of());
  }

  private Rendered asJson(JsonLines format, boolean history, OpenBlock block, byte[] avro) {
    Rendered made = new Rendered(block.count(), new SlabRanges(), new ArrayList<>());
    SlabRanges own = new SlabRanges();
    try {
      if (format.hasMatches()) {
        format.render(avro, 0, block.length(), histories, made.bytes);
      } else {
        addLines(format, history, block, avro, own, made);
      }
      return made;
    } catch (RuntimeException | OutOfMemoryError failure) {
      free(made);
      throw failure;
    } finally {
      own.release();
    }
  }

  private void addLines(
      JsonLines format,
      boolean history,
      OpenBlock block,
      byte[] avro,
      SlabRanges own,
      Rendered made) {
    IntFunction<List<Range>> render =
        at -> {
          int start = own.length();
          format.render(avro, block.start(at), block.start(at + 1), histories, own);
          return own.last(own.length() - start);
        };
    // A crowd comes to the same lines at the same moment. Each first renders those that nobody has
    // begun, so that they work side by side.
    Line[] all = new Line[block.count()];
    for (int at = 0; at < all.length; at++) {
      LineKey key = new LineKey(block.alertIds().getLong(at), history);
      Line fresh = new Line();
      all[at] = Objects.requireNonNullElse(lines.putIfAbsent(key, fresh), fresh);
      if (all[at].equals(fresh)) {
        made.ownLines.add(key);
        var _ = fresh.text(render, at);
      }
    }
    for (int at = 0; at < all.length; at++) {
      // Another block's line may have left the cache meanwhile.
      boolean isShared =
          made.bytes.tryShare(all[at].text(render, at)) || made.bytes.tryShare(render.apply(at));
      Invariants.check(isShared, "a block's own lines are alive");
    }
    jsonBytes.increment(own.length());
  }

  /** Counts a block in, or with -1 out. A slab that holds lines of several counts once. */
  private void weigh(Rendered block, int sign) {
    cachedBytes +=
        sign
            * (BLOCK_BYTES
                + LINE_BYTES * (block.ownLines.size() + block.bytes.ranges().size())
                + (long) Long.BYTES * block.alerts);
    for (Slab slab : block.bytes.slabs()) {
      boolean wasUsed = slabUses.containsKey(slab);
      slabUses.merge(slab, sign, Integer::sum);
      cachedBytes += slabUses.remove(slab, 0) || !wasUsed ? (long) sign * slab.capacity() : 0;
    }
  }

  private void free(Rendered block) {
    block.ownLines.forEach(lines::remove);
    block.bytes.release();
  }
}
