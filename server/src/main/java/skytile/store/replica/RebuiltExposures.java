package skytile.store.replica;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skytile.exposure.ContentHash;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionRows;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;

/**
 * Puts some exposures together again from the shards' light curves, to hold them against the
 * register's hashes. One thread at a time may use it.
 */
final class RebuiltExposures {
  private static final class Found {
    final ExposureRecord registered;
    final Exposure exposure;
    final ExtrasBuffer extras = new ExtrasBuffer();
    int found;
    boolean hasStranger;

    Found(ExposureRecord registered) {
      this.registered = registered;
      exposure =
          Exposure.blank(
              registered.id(), registered.mjd(), registered.band(), registered.detections());
    }

    void add(DetectionCodec.Reader record, Extras all, int row) {
      if (found == exposure.size()
          || record.mjd() != exposure.mjd()
          || record.bandCode() != exposure.band().code()) {
        hasStranger = true;
        return;
      }
      extras.add(found, all, row);
      exposure.keys()[found] = Ids.keyOf(record.id());
      exposure.ra()[found] = record.ra();
      exposure.dec()[found] = record.dec();
      exposure.flux()[found] = record.flux();
      exposure.fluxErr()[found] = record.fluxErr();
      exposure.flags()[found++] = record.flags();
    }

    boolean isAsRegistered() {
      return !hasStranger
          && found == exposure.size()
          && ContentHash.of(byKey()).equals(registered.hash());
    }

    private Exposure byKey() {
      int[] order = IntStream.range(0, found).toArray();
      IntArrays.radixSortIndirect(order, exposure.keys(), false);
      DetectionRows rows = exposure.rows().with(extras.build()).select(order);
      return new Exposure(exposure.id(), exposure.mjd(), exposure.band(), rows)
          .withMissing(registered.missingChips());
    }
  }

  private final Map<Long, Found> byId = new TreeMap<>();

  /** It leaves out those whose hash includes coverage, which format 1 did not have. */
  RebuiltExposures(List<ExposureRecord> register) {
    register.stream()
        .filter(it -> it.covered().isEmpty())
        .forEach(it -> byId.put(it.id(), new Found(it)));
  }

  void add(LightCurves curves) {
    var record =
        new DetectionCodec.Reader(curves.bytes(), 0, curves.start(curves.objectIds().length));
    for (int row = 0; record.next(); row++) {
      Found rows = byId.get(Ids.exposureOf(record.id()));
      if (rows != null) {
        rows.add(record, curves.extras(), row);
      }
    }
  }

  /** Describes the first exposure that is not the register's. */
  Optional<String> mismatch() {
    return byId.values().stream()
        .filter(rows -> !rows.isAsRegistered())
        .findFirst()
        .map(
            rows ->
                "exposure %s has other detections in the shards than in the register"
                    .formatted(rows.registered.id()));
  }
}
