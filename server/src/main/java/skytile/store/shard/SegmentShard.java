package skytile.store.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.exposure.CurveSource;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.world.BoundedCache;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * One shard: runs on disk, then batches in memory. Locks are taken in the order {@code merges},
 * {@code manifestLock}, {@code this}. Reads and appends take only the last, which is never held
 * over a disk call.
 */
final class SegmentShard implements ShardStore {
  private final ShardFiles files;
  private final Scrub scrub = new Scrub();
  private final BoundedCache<Record, Object> summaries = LongCurve.newCache();

  /** Merges under way, the newest first. Each covers runs that are newer than the next one's. */
  private final Deque<Merge> merges = new ArrayDeque<>();

  private final Object manifestLock = new Object();

  // Guarded by this. The runs and the synced position also change only under manifestLock.
  private List<MemoryLayer> batches = new ArrayList<>();
  private List<Run> runs;
  private long flushingThrough;
  private Lineage applied;
  private Lineage synced;
  private boolean hasWrittenManifest;
  private boolean closed;

  /** Takes over the runs, which the manifest names with this position. */
  SegmentShard(ShardFiles files, List<Run> runs, Lineage position, boolean justWritten) {
    this.files = files;
    this.runs = runs;
    applied = position;
    synced = position;
    hasWrittenManifest = justWritten;
  }

  @Override
  public synchronized Lineage appliedLineage() {
    checkOpen();
    return applied;
  }

  @Override
  public synchronized Lineage syncedLineage() {
    checkOpen();
    return synced;
  }

  @Override
  public synchronized boolean hasWrittenManifest() {
    return hasWrittenManifest;
  }

  @Override
  public synchronized boolean isFlushed() {
    checkOpen();
    return applied.equals(synced) && (hasWrittenManifest || applied.equals(Lineage.NONE));
  }

  @Override
  public synchronized long unflushedBytes() {
    checkOpen();
    long bytes = 0;
    for (MemoryLayer batch : batches) {
      bytes += batch.memoryBytes();
    }
    return bytes;
  }

  @Override
  public long diskBytes() {
    return runs().stream().mapToLong(Run::bytes).sum();
  }

  @Override
  public synchronized void append(List<Slice> slices, Lineage through) {
    checkOpen();
    long last = applied.exposureId();
    for (Slice slice : slices) {
      Invariants.check(slice.visit().exposureId() > last, "a slice is appended once, in order");
      last = slice.visit().exposureId();
    }
    Invariants.check(
        through.exposureId() >= last, "a shard's position covers its slices, and never goes back");
    // On a copy, so that running out of memory half-way changes nothing.
    List<MemoryLayer> next = new ArrayList<>(batches);
    slices.forEach(slice -> MemoryLayer.push(next, flushingThrough, MemoryLayer.of(slice)));
    batches = next;
    applied = through;
  }

  @Override
  public void flush(Runnable first) {
    synchronized (manifestLock) {
      List<MemoryLayer> flushing;
      Lineage position;
      synchronized (this) {
        if (isFlushed()) {
          return;
        }
        flushing = List.copyOf(batches);
        flushingThrough = applied.exposureId();
        position = applied;
      }
      first.run();
      if (flushing.isEmpty()) {
        commit(runs(), position, 0);
        return;
      }
      try (Merge merge = new Merge(flushing, files)) {
        merge.step(Long.MAX_VALUE);
        install(merge.finish(), List.of(), position, flushing.size());
      }
    }
  }

  @Override
  public boolean merge() {
    synchronized (merges) {
      List<Run> all = runs();
      int busy = merges.isEmpty() ? 0 : all.indexOf(merges.getFirst().inputs().getLast()) + 1;
      List<Run> due = Merge.due(all.subList(busy, all.size()), files.room());
      if (!due.isEmpty()) {
        merges.push(new Merge(due, files));
      }
      if (merges.isEmpty()) {
        return false;
      }
      Merge merge = merges.pop();
      boolean goesOn = false;
      try {
        goesOn = !merge.step(files.tuning().mergeStepBytes());
        if (!goesOn) {
          List<Run> merged = merge.finish();
          synchronized (manifestLock) {
            install(merged, merge.inputs(), position(), 0);
          }
        }
      } finally {
        if (goesOn) {
          merges.push(merge);
        } else {
          merge.close();
        }
      }
      return true;
    }
  }

  @Override
  public Optional<Region> damage() {
    return runs().stream()
        .filter(run -> run instanceof PackedRun && run.file.isDamaged())
        .map(Run::region)
        .findFirst();
  }

  @Override
  public Store.Replacement patch(Region region) {
    boolean extendsShard = region.after() == applied();
    if (extendsShard) {
      flush();
    }
    return new CopyWriter(
        new RegionWriter(files, region),
        (written, through) -> {
          synchronized (merges) {
            synchronized (manifestLock) {
              installPatch(written, region, extendsShard ? through : position());
            }
          }
          return this;
        });
  }

  private void installPatch(List<Run> written, Region region, Lineage position) {
    List<Run> replaced;
    try {
      replaced = runs().stream().filter(run -> run.region().equals(region)).toList();
      if (replaced.isEmpty() && !(isFlushed() && region.after() == applied())) {
        throw new Unavailable("shard " + files.shard() + " changed while a part was copied");
      }
      // A merge needs its inputs to stay.
      while (!replaced.isEmpty() && !merges.isEmpty()) {
        merges.pop().close();
      }
    } catch (RuntimeException e) {
      written.forEach(Run::release);
      throw e;
    }
    install(written, replaced, position, 0);
  }

  /** Puts new runs in the place of their inputs, or last if there are none. Holds manifestLock. */
  private void install(List<Run> written, List<Run> inputs, Lineage position, int flushed) {
    try {
      List<Run> next = new ArrayList<>(runs());
      next.addAll(inputs.isEmpty() ? next.size() : next.indexOf(inputs.getFirst()), written);
      next.removeAll(inputs);
      commit(List.copyOf(next), position, flushed);
    } catch (RuntimeException e) {
      written.forEach(Run::release);
      throw e;
    }
    inputs.forEach(Run::release);
  }

  private void commit(List<Run> next, Lineage position, int flushed) {
    Manifest manifest = Manifest.of(position, next);
    files.commit(manifest);
    synchronized (this) {
      runs = next;
      synced = position;
      applied = position.exposureId() > applied.exposureId() ? position : applied;
      hasWrittenManifest = true;
      batches.subList(0, flushed).clear();
    }
    files.sweep(manifest);
  }

  @Override
  public void scrub(long bytes) {
    synchronized (manifestLock) {
      // What is held open or in memory would hide damage until the next start.
      List<Run> current = runs();
      if (files.readManifest().isEmpty() && position().exposureId() > 0) {
        throw new CorruptData("the manifest of shard " + files.shard() + " is missing");
      }
      current.forEach(run -> files.open(run.label()).release());
    }
    try (Layers layers = snapshot()) {
      scrub.advance(layers.runs(), bytes);
    }
  }

  @Override
  public long[] anchors(long[] ranges, int limit) {
    try (Layers layers = snapshot()) {
      return layers.anchors(ranges, limit);
    }
  }

  @Override
  public int[] lightCurveBytes(long[] objectIds, long through) {
    try (Layers layers = snapshot()) {
      return layers.lightCurveBytes(objectIds, through);
    }
  }

  @Override
  public LightCurves lightCurves(long[] objectIds, long through) {
    try (Layers layers = snapshot()) {
      return layers.lightCurves(objectIds, through);
    }
  }

  @Override
  public KnownObjects objects(SearchArea area, long through) {
    try (Layers layers = snapshot()) {
      return layers.objects(area, through);
    }
  }

  @Override
  public <T> Optional<T> readCurves(
      long[] objectIds, long through, boolean onlyIfCached, Function<CurveSource, T> use) {
    try (Layers layers = snapshot()) {
      return Optional.of(layers.find(objectIds, through, HELD_CURVE_BYTES))
          .filter(reader -> !onlyIfCached || reader.isCached())
          .map(reader -> reader.lend(id -> new LongCurve(layers, id, summaries), use));
    }
  }

  @Override
  public LightCurves detections(long objectId, long afterId, long through, int count) {
    try (Layers layers = snapshot()) {
      return layers.detections(objectId, afterId, through, count);
    }
  }

  @Override
  public long readAhead(long[] ranges, long fromObjectId) {
    try (Layers layers = snapshot()) {
      return layers.readAhead(ranges, fromObjectId);
    }
  }

  @Override
  public Page page(Region region, CurvePosition from, int objects) {
    try (Layers layers = snapshot()) {
      Layers.Selection page = layers.select(region, from, objects, Layers.PAGE_BYTES);
      return new Page(page.reader().read(false), page.next());
    }
  }

  @Override
  public List<Visit> visits(long first, long last, int detections) {
    try (Layers layers = snapshot()) {
      return layers.visits(first, last, detections);
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
    }
    // Waits for a flush or a step of a merge, so that neither writes under a later store's feet.
    synchronized (merges) {
      synchronized (manifestLock) {
        runs.forEach(Run::release);
        merges.forEach(Merge::close);
      }
    }
  }

  @Override
  public ShardStore dropUnflushed() {
    synchronized (this) {
      checkOpen();
      closed = true;
    }
    synchronized (merges) {
      synchronized (manifestLock) {
        merges.forEach(Merge::close);
        return new SegmentShard(files, runs, position(), hasWrittenManifest());
      }
    }
  }

  private synchronized List<Run> runs() {
    checkOpen();
    return runs;
  }

  private synchronized Lineage position() {
    return synced;
  }

  private synchronized Layers snapshot() {
    List<Layer> layers = new ArrayList<>(runs());
    layers.addAll(batches);
    runs.forEach(Run::hold);
    return new Layers(layers);
  }

  private void checkOpen() {
    if (closed) {
      throw new Unavailable("shard " + files.shard() + " is closed");
    }
  }
}
