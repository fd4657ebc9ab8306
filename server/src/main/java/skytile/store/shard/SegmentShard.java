package skytile.store.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.CorruptData;
import skytile.store.CurvePosition;
import skytile.store.Pace;
import skytile.store.Region;
import skytile.store.layer.Layer;
import skytile.store.layer.MemoryLayer;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.manifest.Manifest;
import skytile.store.manifest.RegionWriter;
import skytile.store.manifest.ShardFiles;
import skytile.store.merge.Merge;
import skytile.store.read.FoundCurves;
import skytile.store.read.Layers;
import skytile.store.read.LongCurve;
import skytile.store.read.Scrub;
import skytile.world.BoundedCache;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * One shard: runs on disk, then batches in memory. Locks are taken in the order {@code merges},
 * {@code manifestLock}, {@code this}. Reads and appends take only the last, which is never held
 * over a disk call.
 */
final class SegmentShard implements ShardStore {
  /** What a flush takes: the layers that lead from the one position to the other. */
  record Unflushed(SegmentShard shard, Lineage from, Lineage to, List<MemoryLayer> layers) {
    long bytes() {
      return memoryBytes(layers);
    }

    /** So that a flush under way keeps no memory that its shard has dropped. */
    Unflushed withoutLayers() {
      return new Unflushed(shard, from, to, List.of());
    }
  }

  private static final int APPENDS_A_SEARCH = 8;

  private final ShardFiles files;
  private final Scrub scrub = new Scrub();
  private final BoundedCache<Record, Object> summaries = LongCurve.newCache();

  /** Merges under way, the newest first. Each covers runs that are newer than the next one's. */
  private final Deque<Merge> merges = new ArrayDeque<>();

  /** Guarded by merges. */
  private long idleThrough;

  /** All of a store's shards share it. */
  private final Object manifestLock;

  // Guarded by this. The runs and the synced position also change only under manifestLock.
  private List<MemoryLayer> batches = new ArrayList<>();
  private List<Run> runs;
  private long flushingThrough;
  private Lineage applied;
  private Lineage synced;
  private boolean hasWrittenManifest;
  private boolean closed;

  // Kept, since the control thread asks every shard for them at each exposure.
  private long unflushedBytes;
  private long diskBytes;

  // Each flush halves these, so they tell of the last few.
  private long appendedRows;
  private long searchedRows;

  /** Takes over the runs, which the manifest names with this position. */
  SegmentShard(ShardFiles files, List<Run> runs, Lineage position, boolean justWritten) {
    this.files = files;
    manifestLock = files.manifests();

    this.runs = runs;
    diskBytes = bytesOf(runs);
    applied = position;
    synced = position;
    idleThrough = position.exposureId();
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
    return unflushedBytes;
  }

  @Override
  public synchronized long diskBytes() {
    checkOpen();
    return diskBytes;
  }

  private static long memoryBytes(List<MemoryLayer> layers) {
    long bytes = 0;
    for (MemoryLayer layer : layers) {
      bytes += layer.memoryBytes();
    }
    return bytes;
  }

  private static long bytesOf(List<Run> runs) {
    return runs.stream().mapToLong(Run::bytes).sum();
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
    for (Slice slice : slices) {
      appendedRows += slice.size();
    }
    unflushedBytes = memoryBytes(next);
    applied = through;
  }

  /** Nothing if it is flushed or closed. */
  synchronized Optional<Unflushed> unflushed() {
    if (closed || isFlushed()) {
      return Optional.empty();
    }
    flushingThrough = applied.exposureId();
    return Optional.of(new Unflushed(this, synced, applied, List.copyOf(batches)));
  }

  /** Whether it is open, and no other flush or patch has come since. Holds manifestLock. */
  synchronized boolean isAt(Lineage position) {
    return !closed && synced.equals(position);
  }

  @Override
  public void flush(Runnable first) {
    synchronized (merges) {
      // It goes round again only if a flush of the node's has overtaken it.
      for (boolean isDone = false; !isDone && !isFlushed(); ) {
        isDone = unflushed().filter(part -> flushAlone(part, first)).isPresent();
      }
    }
  }

  private boolean flushAlone(Unflushed part, Runnable first) {
    first.run();
    if (part.layers().isEmpty()) {
      return installFlushed(part, List.of());
    }
    try (Merge merge = new Merge(part.layers(), files)) {
      merge.step(Long.MAX_VALUE);
      return installFlushed(part, merge.finish());
    }
  }

  private boolean installFlushed(Unflushed part, List<Run> written) {
    synchronized (manifestLock) {
      if (!isAt(part.from())) {
        written.forEach(Run::release);
        return false;
      }
      install(written, List.of(), part.to());
      return true;
    }
  }

  /** Its runs and then this section, which the caller must release or {@link #adopt}. */
  List<Run> runsWith(Optional<Run.Label> section) {
    synchronized (manifestLock) {
      return Stream.concat(runs.stream(), section.map(files::open).stream()).toList();
    }
  }

  int shard() {
    return files.shard();
  }

  @Override
  public synchronized boolean isMuchRead() {
    return searchedRows * APPENDS_A_SEARCH >= appendedRows;
  }

  private synchronized void noteSearch(int rows) {
    searchedRows += rows;
  }

  @Override
  public boolean merge(Pace pace) {
    synchronized (merges) {
      List<Run> all = runs();
      int busy = merges.isEmpty() ? 0 : all.indexOf(merges.getFirst().inputs().getLast()) + 1;
      idleThrough = pace == Pace.IDLE ? position().exposureId() : idleThrough;
      List<Run> due = Merge.due(all.subList(busy, all.size()), pace, idleThrough, files);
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
            install(merged, merge.inputs(), position());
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
        files.room(),
        true,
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
    install(written, replaced, position);
  }

  /** Puts new runs in the place of their inputs, or last if there are none. Holds manifestLock. */
  private void install(List<Run> written, List<Run> inputs, Lineage position) {
    try {
      List<Run> next = new ArrayList<>(runs());
      next.addAll(inputs.isEmpty() ? next.size() : next.indexOf(inputs.getFirst()), written);
      next.removeAll(inputs);
      files.commit(Manifest.of(position, next));
      adopt(List.copyOf(next), position);
    } catch (RuntimeException e) {
      written.forEach(Run::release);
      throw e;
    }
    inputs.forEach(Run::release);
  }

  /** Takes over the runs of a manifest that is durable. Holds manifestLock. */
  void adopt(List<Run> next, Lineage position) {
    synchronized (this) {
      runs = next;
      if (!position.equals(synced)) {
        appendedRows = Math.ceilDiv(appendedRows, 2);
        searchedRows /= 2;
      }
      synced = position;
      applied = position.exposureId() > applied.exposureId() ? position : applied;
      hasWrittenManifest = true;
      batches.removeIf(batch -> batch.region().through() <= position.exposureId());
      unflushedBytes = memoryBytes(batches);
      diskBytes = bytesOf(next);
    }
    files.sweep(Manifest.of(position, next));
  }

  @Override
  public void scrub(long bytes) {
    files.readOwnManifest();
    try (Layers layers = snapshot()) {
      layers.runs().stream().filter(run -> !run.label().isSection()).forEach(this::reopen);
      scrub.advance(layers.runs(), bytes, this::reopen);
    }
  }

  /** The file of a run that was merged away meanwhile may be gone. */
  private void reopen(Run run) {
    try {
      files.reopen(run);
    } catch (CorruptData e) {
      synchronized (manifestLock) {
        if (runs().contains(run)) {
          throw e;
        }
      }
    }
  }

  @Override
  public long[] anchors(long[] ranges, long through, int limit) {
    try (Layers layers = snapshot()) {
      return layers.anchors(ranges, through, limit);
    }
  }

  @Override
  public long[] detectedAfter(long[] ranges, long after, int limit) {
    try (Layers layers = snapshot(after)) {
      return layers.detectedAfter(ranges, after, limit);
    }
  }

  @Override
  public int[] lightCurveBytes(long[] objectIds, long through) {

    noteSearch(objectIds.length);
    try (Layers layers = snapshot(0)) {
      return Arrays.stream(FoundCurves.mostBytes(layers, objectIds, through, summaries))
          .mapToInt(bytes -> Math.clamp(bytes, 0, Integer.MAX_VALUE))
          .toArray();
    }
  }

  @Override
  public LightCurves lightCurves(long[] objectIds, long through) {
    try (Layers layers = snapshot()) {
      return layers.lightCurves(objectIds, through);
    }
  }

  @Override
  public KnownObjects objects(SearchArea area, long through, int limit) {
    noteSearch(area.size());
    try (Layers layers = snapshot()) {
      return layers.objects(area, through, limit);
    }
  }

  @Override
  public FoundCurves find(long[] objectIds, long after, long through) {
    noteSearch(objectIds.length);
    Layers layers = snapshot(Math.min(after, through));
    try {
      return new FoundCurves(layers, objectIds, after, through, summaries);
    } catch (RuntimeException e) {
      layers.close();
      throw e;
    }
  }

  @Override
  public LightCurves detections(
      long objectId, long afterId, long through, int count, ExtrasWanted extras) {
    try (Layers layers = snapshot()) {
      return layers.detections(objectId, afterId, through, count, extras);
    }
  }

  @Override
  public boolean isIndexCached(long[] objectIds) {
    try (Layers layers = snapshot()) {
      return objectIds.length == 0 || layers.isIndexCached(objectIds[objectIds.length / 2]);
    }
  }

  @Override
  public long readAhead(long[] ranges, long fromObjectId, Runnable onCold) {
    try (Layers layers = snapshot()) {
      return layers.readAhead(ranges, fromObjectId, onCold);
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
    try (Layers layers = snapshot(first - 1)) {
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

  Layers snapshot() {
    return snapshot(-1);
  }

  /** The layers that end after an exposure. They are in order, so the others are never touched. */
  private synchronized Layers snapshot(long after) {
    List<Run> held = runs().subList(firstAfter(runs, after), runs.size());
    List<Layer> layers = new ArrayList<>(held);
    layers.addAll(batches.subList(firstAfter(batches, after), batches.size()));
    held.forEach(Run::hold);
    return new Layers(layers);
  }

  private static int firstAfter(List<? extends Layer> layers, long exposureId) {
    int first = layers.size();
    while (first > 0 && layers.get(first - 1).region().through() > exposureId) {
      first--;
    }
    return first;
  }

  private void checkOpen() {
    if (closed) {
      throw new Unavailable("shard " + files.shard() + " is closed");
    }
  }
}
