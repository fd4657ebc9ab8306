package skytile.store.replica;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skytile.exposure.ContentHash;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;

/**
 * Puts some exposures together again from the shards' light curves, to hold them against the
 * register's hashes. One thread at a time may use it.
 */
final class RebuiltExposures {
  private static final class Rows {
    final ExposureRecord registered;
    final Exposure exposure;
    int found;
    boolean hasStranger;

    Rows(ExposureRecord registered) {
      this.registered = registered;
      exposure =
          Exposure.blank(
              registered.id(), registered.mjd(), registered.band(), registered.detections());
    }

    void add(DetectionCodec.Reader record) {
      if (found == exposure.size()
          || record.mjd() != exposure.mjd()
          || record.bandCode() != exposure.band().code()) {
        hasStranger = true;
        return;
      }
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
          && ContentHash.of(byKey(exposure)).equals(registered.hash());
    }
  }

  private final Map<Long, Rows> byId = new TreeMap<>();

  /** It leaves out those whose hash includes coverage, which format 1 did not have. */
  RebuiltExposures(List<ExposureRecord> register) {
    register.stream()
        .filter(it -> it.covered().isEmpty())
        .forEach(it -> byId.put(it.id(), new Rows(it)));
  }

  void add(LightCurves curves) {
    var record =
        new DetectionCodec.Reader(curves.bytes(), 0, curves.start(curves.objectIds().length));
    while (record.next()) {
      Rows rows = byId.get(Ids.exposureOf(record.id()));
      if (rows != null) {
        rows.add(record);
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

  private static Exposure byKey(Exposure rows) {
    int[] order = IntStream.range(0, rows.size()).toArray();
    IntArrays.radixSortIndirect(order, rows.keys(), false);
    Exposure sorted = Exposure.blank(rows.id(), rows.mjd(), rows.band(), rows.size());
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
}
