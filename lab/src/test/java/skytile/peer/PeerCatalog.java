package skytile.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.exposure.Decision;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.peer.DatabaseSession.Piece;

/** Every light curve, in memory: the past to load, and then what alerts are checked against. */
final class PeerCatalog {
  private final Long2ObjectOpenHashMap<ByteArrayOutputStream> curves =
      new Long2ObjectOpenHashMap<>();
  private KnownObjects known = KnownObjects.NONE;

  /** The objects that skytile's rule gives the rows, with the catalog as it is. */
  Decision associate(Association association) {
    return association.decide(known);
  }

  void add(Exposure exposure, Decision decision) {
    known = KnownObjects.sum(List.of(known, KnownObjects.addedBy(exposure, decision)));
    byte[] record = new byte[DetectionCodec.MAX_BYTES];
    for (int row = 0; row < exposure.size(); row++) {
      ByteArrayOutputStream curve =
          curves.computeIfAbsent(decision.objectIds()[row], _ -> new ByteArrayOutputStream());
      curve.write(record, 0, DetectionCodec.write(exposure, row, record, 0));
    }
  }

  /** Rising. */
  long[] objectIds() {
    return known.ids();
  }

  /** Empty for an unknown object. */
  byte[] curve(long objectId) {
    return curves.containsKey(objectId) ? curves.get(objectId).toByteArray() : new byte[0];
  }

  /** A light curve as the rows that appending it would have made. */
  List<Piece> pieces(long objectId, int spanBytes) {
    byte[] curve = curve(objectId);
    List<Piece> pieces = new ArrayList<>();
    DetectionCodec.Reader reader = new DetectionCodec.Reader(curve, 0, curve.length);
    for (int start = 0; reader.next(); ) {
      int end = reader.end();
      if (end == curve.length || end / spanBytes > start / spanBytes) {
        pieces.add(new Piece(objectId, start, Arrays.copyOfRange(curve, start, end)));
        start = end;
      }
    }
    return pieces;
  }
}
