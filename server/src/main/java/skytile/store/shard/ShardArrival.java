package skytile.store.shard;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import skytile.save.ledger.Lineage;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.index.RunFile;
import skytile.store.layer.Run;
import skytile.store.manifest.Manifest;
import skytile.store.manifest.RegionWriter;
import skytile.store.manifest.ShardFiles;
import skytile.world.Disk;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * One shard's part of a {@link Consignment}: the runs that have come, and the files that they are
 * in.
 */
final class ShardArrival implements AutoCloseable {
  /** A run of this share of the largest is worth the syncs that let a later copy keep it. */
  private static final int RECORDED_SHARE = 16;

  final ShardFiles files;
  final Offer.Lot lot;
  private final Optional<SegmentShard> base;
  private final long after;
  private final Lineage through;
  private final List<Run.Label> labels = new ArrayList<>();
  private final List<Run.Label> recorded = new ArrayList<>();
  private final List<Long> kept = new ArrayList<>();
  private final List<Long> created = new ArrayList<>();
  private final List<RegionWriter> paged = new ArrayList<>();
  private boolean isPaging;
  private boolean mends;
  private boolean offered;

  /** With no base, the shard is replaced whole. */
  ShardArrival(
      ShardFiles files, Optional<SegmentShard> base, Offer.Lot lot, long after, Lineage through) {
    Invariants.check(base.isPresent() || after == 0, "only all of a shard replaces it");
    this.files = files;
    this.base = base;
    this.lot = lot;
    this.after = after;
    this.through = through;
  }

  /** Keeps the offered runs that an earlier copy has left whole, and gives the others. */
  List<Offer.OfferedRun> resume() {
    if (base.isEmpty()) {
      files.survey();
    }
    mends = base.isPresent() ? after > 0 : files.isHeld();
    List<Run.Label> earlier = files.progress().map(Manifest::runs).orElse(List.of());
    List<Offer.OfferedRun> lacking = new ArrayList<>();
    for (Offer.OfferedRun run : lot.runs()) {
      if (earlier.stream()
          .noneMatch(it -> it.equals(run.label().numbered(it.number())) && keep(it))) {
        lacking.add(run);
      }
    }
    if (earlier.size() > recorded.size()) {
      record();
    }
    // What else earlier copies have left may take the room that this one needs.
    synchronized (files.manifests()) {
      base.ifPresent(
          it ->
              files.clearLeftovers(Manifest.of(it.syncedLineage(), it.runsWith(Optional.empty()))));
    }
    return lacking;
  }

  private boolean keep(Run.Label label) {
    synchronized (files.manifests()) { // so that no sweep is under way
      files.keep(label.number());
    }
    kept.add(label.number());
    try {
      check(label, files.read(label.number()));
    } catch (CorruptData | UncheckedIOException _) {
      files.doneWriting(kept.removeLast(), true);
      return false;
    }
    labels.add(label);
    recorded.add(label);
    return true;
  }

  private void record() {
    files.record(new Manifest(through, List.copyOf(recorded)));
  }

  void requireRoom(long bytes) {
    files.room().requireForCopy(bytes, mends);
  }

  /** Closes the input. */
  void check(Run.Label label, Optional<Disk.Input> input) {
    RunFile file =
        new RunFile(
            "a copied run of shard " + lot.shard(),
            () -> input,
            new AtomicBoolean(),
            files.caches());
    try {
      RunCheck.require(file, label);
      input.ifPresent(Disk.Input::evict);
    } finally {
      file.close();
    }
  }

  /** The number of a new file, which is deleted unless a manifest or a later copy may need it. */
  long newFile() {
    created.add(files.reserveNumber());
    return created.getLast();
  }

  /** Takes the newest file, which is synced, or deletes it if it is not that run. */
  void addFile(Run.Label label) {
    try {
      check(label, files.read(label.number()));
    } catch (CorruptData e) {
      files.doneWriting(created.removeLast(), false);
      throw e;
    }
    labels.add(label);
    if (label.bytes() >= files.tuning().runBytes() / RECORDED_SHARE) {
      recorded.add(label);
      record();
    }
  }

  void addSection(Run.Label checked) {
    labels.add(checked);
  }

  Store.PageSink pages(Region region) {
    endPages();
    paged.add(new RegionWriter(files, region));
    isPaging = true;
    return new PageWriter(paged.getLast(), files.room(), mends);
  }

  void endPages() {
    if (isPaging) {
      labels.addAll(paged.getLast().end(paged.getLast().unwritten().through()));
      isPaging = false;
    }
  }

  /** An entry in the list would not open a shard whose own manifest cannot be read. */
  boolean needsOwnManifest() {
    try {
      var _ = files.readOwnManifest();
      return base.isEmpty();
    } catch (CorruptData | UncheckedIOException _) {
      return true;
    }
  }

  /** The new runs, whose names are durable, in order. From now on a manifest may name them. */
  List<Run> open() {
    labels.sort(
        Comparator.comparing(
            Run.Label::region,
            Comparator.comparingLong(Region::after).thenComparingLong(Region::fromKey)));
    List<Run> runs = files.open(labels);
    offered = true;
    paged.forEach(RegionWriter::offer);
    return runs;
  }

  /** The shard's manifest with those runs. It and {@link #adopt} are under one hold of the lock. */
  Manifest manifest(List<Run> arrived) {
    if (base.filter(it -> it.applied() != after || it.unflushedBytes() > 0).isPresent()) {
      throw new Unavailable("shard " + lot.shard() + " changed while a part was copied");
    }
    return Manifest.of(through, all(arrived));
  }

  private List<Run> all(List<Run> arrived) {
    return Stream.concat(
            base.stream().flatMap(it -> it.runsWith(Optional.empty()).stream()), arrived.stream())
        .toList();
  }

  /** Takes over the runs, once that manifest is durable. */
  ShardStore adopt(List<Run> arrived) {
    SegmentShard shard =
        base.orElseGet(() -> new SegmentShard(files, List.of(), Lineage.NONE, true));
    shard.adopt(all(arrived), through);
    return shard;
  }

  @Override
  public void close() {
    kept.forEach(number -> files.doneWriting(number, true));
    created.forEach(number -> files.doneWriting(number, offered));
    paged.forEach(RegionWriter::close);
  }
}
