package skytile.store.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import skytile.association.KnownObjects;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.Region;
import skytile.store.block.VisitCodec;
import skytile.store.layer.Run;
import skytile.store.write.RunWriter;
import skytile.world.Invariants;

/**
 * Writes a region as runs of bounded size, whose ranges of keys follow on from each other. A light
 * curve stays in one run. After a failure it can only be closed.
 */
public final class RegionWriter implements AutoCloseable {
  private final ShardFiles files;
  private final Region region;
  private final List<Long> numbers = new ArrayList<>();
  private final List<Run.Label> finished = new ArrayList<>();
  private @Nullable RunWriter writer;
  private long fromKey;
  private long lastKey = -1;
  private long finishedBytes;
  private int adopted;
  private boolean offered;
  private Optional<Lineage> recordedAs = Optional.empty();

  public RegionWriter(ShardFiles files, Region region) {
    this.files = files;
    this.region = region;
    fromKey = region.fromKey();
  }

  /** Writes a whole shard, after the runs that an earlier writer recorded as of that position. */
  public static RegionWriter resuming(ShardFiles files, Lineage asOf) {
    RegionWriter writer = new RegionWriter(files, Region.ofExposures(0, asOf.exposureId()));
    writer.recordedAs = Optional.of(asOf);
    for (Run.Label label : files.adopt(asOf)) {
      writer.finished.add(label);
      writer.adopted++;
      writer.fromKey = label.region().toKey();
    }
    return writer;
  }

  /** What the finished runs leave of the region. */
  public Region unwritten() {
    return region.withKeys(fromKey, region.toKey());
  }

  public long bytes() {
    return finishedBytes + (writer == null ? 0 : writer.position());
  }

  /**
   * Adds a page, whose first light curve may go on from the last one.
   *
   * @param sums what to add to those of each of the page's objects
   */
  public void addLightCurves(LightCurves page, KnownObjects sums) {
    addLightCurves(page, sums, this::writerFor);
  }

  public static void addLightCurves(
      LightCurves page, KnownObjects sums, LongFunction<RunWriter> writers) {
    for (int object = 0; object < page.objectIds().length; object++) {
      if (page.ends()[object] > page.start(object)) {
        writers
            .apply(page.objectIds()[object])
            .addCurve(page, object, sums.eastSums()[object], sums.northSums()[object]);
      }
    }
  }

  public void addVisit(Visit visit) {
    writerFor(Region.VISITS + visit.exposureId())
        .addVisit(visit.exposureId(), VisitCodec.encode(visit));
  }

  /** The writer of the run that this key belongs in. Keys never fall. */
  public RunWriter writerFor(long key) {
    Invariants.check(key >= lastKey && region.holds(key), "keys rise, within their region");
    if (writer != null && key > lastKey && writer.position() >= files.tuning().runBytes()) {
      endRun(key);
      recordedAs.ifPresent(asOf -> files.record(new Manifest(asOf, List.copyOf(finished))));
    }
    lastKey = key;
    return current();
  }

  public void pause() {
    if (writer != null) {
      writer.pause();
    }
  }

  private RunWriter current() {
    if (writer == null) {
      long number = files.reserveNumber();
      numbers.add(number);
      writer = new RunWriter(number, files.tuning(), files.create(number));
    }
    return writer;
  }

  private void endRun(long toKey) {
    Run.Label label = current().finish(region.withKeys(fromKey, toKey));
    finished.add(label);
    finishedBytes += label.bytes();
    fromKey = toKey;
    closeWriter();
  }

  private void closeWriter() {
    RunWriter last = writer;
    writer = null;
    if (last != null) {
      last.close();
    }
  }

  /**
   * Syncs and opens the runs. Closing the writer after this leaves their files to the manifest.
   *
   * @param through the last exposure that they turned out to cover
   */
  public List<Run> finish(long through) {
    List<Run> runs = files.openNew(end(through));
    offer();
    return runs;
  }

  /** Syncs the runs, whose names are not durable yet. */
  public List<Run.Label> end(long through) {
    endRun(region.toKey());
    return finished.stream().map(it -> it.through(through)).toList();
  }

  /** From now on a manifest may name the runs, so closing the writer leaves them. */
  public void offer() {
    offered = true;
  }

  @Override
  public void close() {
    try {
      closeWriter();
    } finally {
      finished.subList(0, adopted).forEach(label -> files.doneWriting(label.number(), true));
      numbers.forEach(number -> files.doneWriting(number, offered));
    }
  }
}
