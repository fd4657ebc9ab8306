package skytile.store.migration.proof;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.association.Association;
import skytile.exposure.ContentHash;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;

/** One exposure, put together again from the detections that the shards hold of it. */
final class StoredExposure {
  private final ExposureRecord registered;
  private final Exposure rows;
  private final long[] objectIds;
  private int found;
  private boolean hasStranger;

  StoredExposure(ExposureRecord registered) {
    this.registered = registered;
    rows = blank();
    objectIds = new long[rows.size()];
  }

  void add(long objectId, DetectionCodec.Reader record) {
    if (found == rows.size()
        || record.mjd() != rows.mjd()
        || record.bandCode() != rows.band().code()) {
      hasStranger = true;
      return;
    }
    objectIds[found] = objectId;
    rows.keys()[found] = Ids.keyOf(record.id());
    rows.ra()[found] = record.ra();
    rows.dec()[found] = record.dec();
    rows.flux()[found] = record.flux();
    rows.fluxErr()[found] = record.fluxErr();
    rows.flags()[found++] = record.flags();
  }

  /** Says how it differs from the register's, or from what the rule makes of that. */
  Optional<String> mismatch(Founders founders, double radiusArcsec) {
    if (registered.recipe() != 1) {
      return differs("was not decided by release 1, whose shards these are");
    }
    int[] order = IntStream.range(0, rows.size()).toArray();
    IntArrays.radixSortIndirect(order, rows.keys(), false);
    Exposure byKey = inOrder(order);
    if (hasStranger || found < rows.size() || !ContentHash.of(byKey).equals(registered.hash())) {
      return differs("has other detections in the shards than in the register");
    }
    long[] anchors = founders.in(Association.prepare(byKey, radiusArcsec, 1).area(), rows.id());
    long[] stored = Arrays.stream(order).mapToLong(row -> objectIds[row]).toArray();
    return Arrays.equals(stored, FirstRule.decide(byKey, anchors, radiusArcsec))
        ? Optional.empty()
        : differs(
            "has other objects in the shards than a match radius of %s arcsec gives"
                .formatted(radiusArcsec));
  }

  private Optional<String> differs(String how) {
    return Optional.of("exposure " + registered.id() + " " + how);
  }

  private Exposure inOrder(int[] order) {
    Exposure sorted = blank();
    for (int row = 0; row < order.length; row++) {
      sorted.keys()[row] = rows.keys()[order[row]];
      sorted.ra()[row] = rows.ra()[order[row]];
      sorted.dec()[row] = rows.dec()[order[row]];
      sorted.flux()[row] = rows.flux()[order[row]];
      sorted.fluxErr()[row] = rows.fluxErr()[order[row]];
      sorted.flags()[row] = rows.flags()[order[row]];
    }
    return sorted;
  }

  private Exposure blank() {
    return Exposure.blank(
        registered.id(), registered.mjd(), registered.band(), registered.detections());
  }
}
