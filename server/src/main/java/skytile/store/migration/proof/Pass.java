package skytile.store.migration.proof;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.cluster.Charter;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.world.Bisection;
import skytile.world.Disk;

/**
 * One reading of all shards. It takes their light curves, deals the detections out on disk into
 * batches of exposures, and then checks a batch at a time. For one thread at a time.
 */
final class Pass implements AutoCloseable {
  /** The exposures past one id and up to another, which are few enough to hold. */
  record Batch(long after, long through, long detections) {
    /** The most that it takes on disk, if each detection founds an object. */
    long scratchBytes() {
      return BLOCK_BYTES
          + detections * (Long.BYTES + DetectionCodec.MAX_BYTES + Founders.ENTRY_BYTES);
    }
  }

  private static final int BLOCK_BYTES = 32 << 10;

  private final Charter charter;
  private final List<Batch> batches;
  private final ScratchLists detections;
  private final Founders founders;
  private long lastObjectId = -1;

  Pass(Charter charter, List<Batch> batches, Disk scratch) {
    this.charter = charter;
    this.batches = batches;
    detections = new ScratchLists(scratch, "migration-detections", batches.size(), BLOCK_BYTES);
    try {
      founders = new Founders(charter, scratch);
    } catch (RuntimeException e) {
      detections.close();
      throw e;
    }
  }

  long through() {
    return batches.getLast().through();
  }

  private int batchOf(long exposureId) {
    return Bisection.first(batches.size(), it -> batches.get(it).through() >= exposureId);
  }

  /** Takes a shard's next curves, from their start up to the last batch, and says what is amiss. */
  Optional<String> add(int shard, LightCurves curves) {
    for (int object = 0; object < curves.objectIds().length; object++) {
      long objectId = curves.objectIds()[object];
      if (charter.shardOf(objectId) != shard) {
        return Optional.of(
            "shard %s holds object %s, which this cluster's tiles put in shard %s"
                .formatted(shard, objectId, charter.shardOf(objectId)));
      }
      for (DetectionCodec.Reader record = curves.reader(object); record.next(); ) {
        long exposureId = Ids.exposureOf(record.id());
        if (objectId != lastObjectId) {
          founders.add(shard, objectId, exposureId);
          lastObjectId = objectId;
        }
        if (exposureId > batches.getFirst().after()) {
          int batch = batchOf(exposureId);
          int length = record.end() - record.start();
          detections
              .room(batch, Long.BYTES + length)
              .putLong(objectId)
              .put(curves.bytes(), record.start(), length);
        }
      }
    }
    return Optional.empty();
  }

  /** Once every shard has been added. */
  void finish() {
    detections.finish();
    founders.finish();
  }

  /** Describes the first exposure of a batch that is not as the register and the rule have it. */
  Optional<String> check(Batch exposures, List<ExposureRecord> register) {
    int batch = batchOf(exposures.through());
    Map<Long, StoredExposure> byId = new LinkedHashMap<>();
    register.forEach(row -> byId.put(row.id(), new StoredExposure(row)));
    for (int index = 0; index < detections.blocks(batch); index++) {
      byte[] bytes = detections.read(batch, index);
      for (ByteBuffer block = ByteBuffer.wrap(bytes); block.hasRemaining(); ) {
        long objectId = block.getLong();
        var record = new DetectionCodec.Reader(bytes, block.position(), block.limit());
        record.next();
        block.position(record.end());
        long exposureId = Ids.exposureOf(record.id());
        StoredExposure exposure = byId.get(exposureId);
        if (exposure == null) {
          return Optional.of(
              "exposure " + exposureId + " is in the shards, and not in the register");
        }
        exposure.add(objectId, record);
      }
    }
    for (StoredExposure exposure : byId.values()) {
      Optional<String> mismatch = exposure.mismatch(founders, charter.matchRadiusArcsec());
      if (mismatch.isPresent()) {
        return mismatch;
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    try (detections) {
      founders.close();
    }
  }
}
