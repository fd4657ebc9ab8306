package skytile.store.shard;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.index.Caches;
import skytile.store.layer.Run;
import skytile.store.manifest.FirstListing;
import skytile.store.manifest.Manifest;
import skytile.store.manifest.Manifests;
import skytile.store.manifest.RegionWriter;
import skytile.store.manifest.Sections;
import skytile.store.manifest.ShardFiles;
import skytile.store.manifest.UpkeepSpace;
import skytile.store.write.Tuning;
import skytile.world.Disk;
import skytile.world.Invariants;

/** Shards as immutable, checksummed runs and a manifest each, in one folder. */
public final class SegmentStore implements Store {

  private final Disk disk;
  private final Tuning tuning;
  private final UpkeepSpace room;
  private final Manifests manifests;
  private final Sections sections;
  private final Caches caches;
  private final FirstListing firstListing;
  private final Map<Integer, ShardFiles> shards = new ConcurrentHashMap<>();

  public SegmentStore(Disk disk) {
    this(disk, 0);
  }

  /** Its merges and copies leave so much of the disk free. */
  public SegmentStore(Disk disk, long reserveBytes) {
    this(disk, Tuning.DEFAULT, reserveBytes);
  }

  SegmentStore(Disk disk, Tuning tuning) {
    this(disk, tuning, 0);
  }

  SegmentStore(Disk disk, Tuning tuning, long reserveBytes) {
    this(disk, tuning, reserveBytes, new Caches());
  }

  SegmentStore(Disk disk, Tuning tuning, long reserveBytes, Caches caches) {
    this.caches = caches;
    this.disk = disk;
    this.tuning = tuning;
    this.manifests = new Manifests(disk);
    this.sections = new Sections(disk);
    this.firstListing = new FirstListing(disk);
    this.room = new UpkeepSpace(disk, reserveBytes, manifests, sections);
  }

  @Override
  public List<Integer> shards() {
    Set<Integer> all = new TreeSet<>(ShardFiles.shardsAmong(disk.list()));
    manifests.shards().ifPresent(all::addAll);
    return List.copyOf(all);
  }

  @Override
  public void expect(List<Integer> shards) {
    manifests.expect(shards);
  }

  @Override
  public ShardStore open(int shard) {
    ShardFiles files = files(shard);
    Manifest manifest = files.recover();
    List<Run> runs = files.open(manifest.runs());
    try {
      files.tidy(manifest);
    } catch (RuntimeException e) {
      runs.forEach(Run::release);
      throw e;
    }
    return new SegmentShard(files, runs, manifest.position(), false);
  }

  @Override
  public int flush(List<ShardStore> open, Runnable first, LongUnaryOperator pace) {
    Optional<Long> number = manifests.beginFlush();
    List<SegmentShard> alone = new ArrayList<>();
    int taken = 0;
    try (FlushFile file = new FlushFile(disk, tuning, number.orElse(0L))) {
      long bytes = 0;
      for (long step = Math.max(1, pace.applyAsLong(0)); step > 0 && taken < open.size(); ) {
        SegmentShard shard = (SegmentShard) open.get(taken++);
        for (SegmentShard.Unflushed part : shard.unflushed().stream().toList()) {
          // A large part would take too much memory to pack, and is worth its own syncs.
          if (number.isEmpty() || part.bytes() > FlushFile.GROUP_BYTES) {
            alone.add(shard);
            step = 0;
          } else {
            file.add(part);
            bytes += part.bytes();
            step -= part.bytes();
          }
        }
        if (step <= 0 && alone.isEmpty()) {
          file.sync();
          step = pace.applyAsLong(bytes);
        }
      }
      Map<SegmentShard.Unflushed, Optional<Run.Label>> written = file.finish();
      first.run();
      commit(written);
    } finally {
      number.ifPresent(manifests::doneWriting);
    }
    alone.forEach(shard -> shard.flush(first));
    return taken;
  }

  private void commit(Map<SegmentShard.Unflushed, Optional<Run.Label>> written) {
    synchronized (manifests) {
      Map<SegmentShard.Unflushed, List<Run>> next = new LinkedHashMap<>();
      Map<Integer, Manifest> flushed = new TreeMap<>();
      List<Run> opened = new ArrayList<>();
      try {
        written.forEach(
            (part, section) -> {
              if (part.shard().isAt(part.from())) {
                List<Run> runs = part.shard().runsWith(section);
                section.ifPresent(_ -> opened.add(runs.getLast()));
                next.put(part, runs);
                flushed.put(part.shard().shard(), Manifest.of(part.to(), runs));
              }
            });
        if (!flushed.isEmpty()) {
          manifests.commit(flushed);
        }
      } catch (RuntimeException e) {
        opened.forEach(Run::release);
        throw e;
      }
      next.forEach((part, runs) -> part.shard().adopt(runs, part.to()));
    }
  }

  @Override
  public void scrub() {
    manifests.scrub();
  }

  @Override
  public Replacement replace(int shard) {
    ShardFiles files = files(shard);
    files.survey();
    return whole(files, new RegionWriter(files, Region.ofExposures(0, Long.MAX_VALUE)));
  }

  @Override
  public Replacement resume(int shard, Lineage asOf) {
    ShardFiles files = files(shard);
    files.survey();
    return whole(files, RegionWriter.resuming(files, asOf));
  }

  @Override
  public void cut(int shard, Lineage to, Consumer<PageSink> refill) {
    ShardFiles files = files(shard);
    Manifest old = files.recover();
    long seam = old.lastSeamUpTo(to.exposureId());
    List<Run.Label> kept = old.runs().stream().filter(it -> it.region().through() <= seam).toList();
    if (seam == to.exposureId()) {
      install(files, kept, List.of(), to).close();
      return;
    }
    RegionWriter writer = new RegionWriter(files, Region.ofExposures(seam, to.exposureId()));
    try (Replacement rest =
        new CopyWriter(writer, room, true, (runs, _) -> install(files, kept, runs, to))) {
      refill.accept(rest);
      rest.commit(to).close();
    }
  }

  @Override
  public Optional<Lineage> unfinished(int shard) {
    ShardFiles files = files(shard);
    files.survey();
    return files.progress().map(Manifest::position);
  }

  private static Replacement whole(ShardFiles files, RegionWriter writer) {
    return new CopyWriter(
        writer,
        files.room(),
        files.isHeld(),
        (runs, through) -> install(files, List.of(), runs, through));
  }

  /**
   * Makes these a closed shard's only runs. It takes over those that are open, even if it fails.
   */
  private static ShardStore install(
      ShardFiles files, List<Run.Label> kept, List<Run> written, Lineage through) {
    List<Run> runs = new ArrayList<>(written);
    Manifest manifest;
    try {
      runs.addAll(0, files.open(kept));
      manifest = Manifest.of(through, runs);
      files.commit(manifest);
    } catch (RuntimeException e) {
      runs.forEach(Run::release);
      throw e;
    }
    files.sweep(manifest);
    return new SegmentShard(files, List.copyOf(runs), through, true);
  }

  @Override
  public Consignment receive(Offer offer, Lineage through, Map<Integer, ShardStore> open) {
    Invariants.check(offer.through() == through.exposureId(), "an offer ends where it is asked to");
    List<ShardArrival> arrivals = new ArrayList<>();
    List<ShardStore> unflushed = new ArrayList<>();
    for (Offer.Lot lot : offer.lots()) {
      Optional<SegmentShard> base = Optional.ofNullable((SegmentShard) open.get(lot.shard()));
      base.filter(it -> it.unflushedBytes() > 0).ifPresent(unflushed::add);
      arrivals.add(new ShardArrival(files(lot.shard()), base, lot, offer.after(), through));
    }
    flush(unflushed);
    return new Consignment(disk, tuning, manifests, arrivals);
  }

  @Override
  public long spareBytes() {
    return room.spareBytes();
  }

  /**
   * A shard that is only read, with the runs of all these stores, each of which has the exposures
   * that follow those of the one before. It changes nothing on disk.
   *
   * @param ends where each store must have the shard, though perhaps unstamped. A shard whose files
   *     are all gone would otherwise pass for an empty one
   */
  public static ShardStore openChain(List<SegmentStore> stores, List<Lineage> ends, int shard) {
    List<Run> runs = new ArrayList<>();
    Lineage position = Lineage.NONE;
    try {
      for (int at = 0; at < stores.size(); at++) {
        ShardFiles files = stores.get(at).newFiles(shard);
        Manifest manifest = files.readManifest().orElse(Manifest.EMPTY);
        position = manifest.position();
        if (!List.of(ends.get(at), Lineage.unstamped(ends.get(at).exposureId()))
            .contains(position)) {
          throw new CorruptData("shard " + shard + " is missing, or is another backup's");
        }
        runs.addAll(files.open(manifest.runs()));
      }
    } catch (RuntimeException e) {
      runs.forEach(Run::release);
      throw e;
    }
    return new SegmentShard(stores.getFirst().files(shard), runs, position, true);
  }

  @Override
  public void delete(int shard) {
    files(shard).deleteAll();
  }

  @Override
  public StoredHistory history() {
    boolean hasList = manifests.shards().isPresent();
    List<Optional<Lineage>> positions = shards().stream().map(this::readPosition).toList();
    return new StoredHistory(
        positions.stream().flatMap(Optional::stream).distinct().toList(),
        positions.contains(Optional.<Lineage>empty()) || !hasList);
  }

  private Optional<Lineage> readPosition(int shard) {
    try {
      return files(shard).readManifest().map(Manifest::position);
    } catch (CorruptData | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  @Override
  public Disk scratch() {
    return disk;
  }

  private ShardFiles files(int shard) {
    return shards.computeIfAbsent(shard, this::newFiles);
  }

  private ShardFiles newFiles(int shard) {
    return new ShardFiles(disk, shard, tuning, room, manifests, sections, caches, firstListing);
  }
}
