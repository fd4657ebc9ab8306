package skytile.store.read;

import java.util.ArrayList;
import java.util.List;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.store.Region;
import skytile.store.index.SeekHints;
import skytile.store.layer.CurveBuffer;
import skytile.store.layer.Fetch;
import skytile.store.layer.Layer;

/**
 * One read of light curves, by rising object id. It first finds their pieces in the indices, so
 * that each run is then asked once for all of them.
 */
public final class CurveReader {
  /** What {@link #take} gives for a curve that it took to its end. No detection has this id. */
  static final long WHOLE = 0;

  private record Taken(long objectId, long afterId, int piecesEnd) {}

  private final PlaceCursor places;
  private final Fetch fetch = new Fetch();
  private final long floorId;
  private final long throughId;
  private final long maxBytes;
  private final ExtrasWanted extras;
  private final List<Taken> taken = new ArrayList<>();
  private final List<Layer.Piece> pieces = new ArrayList<>();
  private long bytes;
  private long extraBytes;

  /**
   * Prepares to read from a region.
   *
   * @param maxBytes when the read is full, and when a single curve is cut short
   */
  CurveReader(
      List<? extends Layer> layers,
      Region region,
      SeekHints wanted,
      ExtrasWanted extras,
      long maxBytes) {
    places = new PlaceCursor(layers, region, wanted);
    floorId = region.after() == 0 ? 0 : Ids.lastOf(region.after());
    throughId = Ids.lastOf(region.through());
    this.extras = extras;
    this.maxBytes = maxBytes;
  }

  /** The first object at or past this id, or {@link Region#END}. */
  long nextObject(long from) {
    return places.nextObject(from);
  }

  /**
   * Takes an object's detections past an id, and gives {@link #WHOLE}, or else the id to go on
   * after in another read.
   */
  long take(long objectId, long after) {
    return take(objectId, after, true);
  }

  /** Takes as many as the limit has room for as records, whatever their extras weigh. */
  void takeRecords(long objectId, long after) {
    take(objectId, after, false);
  }

  private long take(long objectId, long after, boolean countsExtras) {
    long afterId = Math.max(after, floorId);
    long resumeAfter = takePieces(objectId, afterId, countsExtras);
    taken.add(new Taken(objectId, afterId, pieces.size()));
    return resumeAfter;
  }

  private long takePieces(long objectId, long afterId, boolean countsExtras) {
    long lastId = Layer.UNKNOWN_ID;
    // Until a piece is known to end past the id, the next one may start before it.
    boolean isPast = afterId == 0;
    long wantedBytes = 0;
    places.start(objectId, afterId);
    for (Layer.Place place = places.next(); place != null; place = places.next()) {
      if (wantedBytes >= maxBytes && lastId < throughId) {
        return lastId;
      }
      Layer.Piece piece = place.ask(fetch, extras);
      int itsExtras = piece.extraBytes();
      lastId = place.lastId();
      extraBytes += itsExtras;
      bytes += place.recordBytes();
      wantedBytes += isPast ? place.recordBytes() + (countsExtras ? itsExtras : 0) : 0;
      isPast |= lastId != Layer.UNKNOWN_ID;
      pieces.add(piece);
    }
    return WHOLE;
  }

  boolean isFull() {
    return bytes + extraBytes >= maxBytes;
  }

  /** Reads and checks the pieces that were taken, and gives their length unpacked. */
  long fetch() {
    fetch.read(new byte[0]);
    return bytes + extraBytes;
  }

  /** Fetches the pieces, and puts them together. */
  public LightCurves read(boolean withEmptyCurves) {
    fetch();
    CurveBuffer buffer = new CurveBuffer(Math.toIntExact(bytes), throughId, extras);
    int piece = 0;
    for (Taken object : taken) {
      buffer.startObject(object.afterId());
      while (piece < object.piecesEnd()) {
        pieces.get(piece++).appendTo(buffer);
      }
      buffer.endObject(object.objectId(), withEmptyCurves);
    }
    return buffer.build();
  }
}
