package skytile.store.shard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.PagedCurve;

/**
 * One read of light curves, by rising object id. It first finds their pieces in the indices, so
 * that each run is then asked once for all of them.
 */
final class CurveReader {
  /** What {@link #take} gives for a curve that it took to its end. No detection has this id. */
  static final long WHOLE = 0;

  private record Taken(long objectId, long afterId, int piecesEnd, boolean isWhole) {}

  private final Region[] regions;
  private final Layer.Cursor[] cursors;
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
    // A stream makes a reader for every tile, and pipelines here were a twentieth of its cost.
    List<Layer> some = new ArrayList<>(layers);
    some.removeIf(it -> !it.meets(region));
    regions = new Region[some.size()];
    cursors = new Layer.Cursor[some.size()];
    for (int layer = 0; layer < cursors.length; layer++) {
      regions[layer] = some.get(layer).region();
      cursors[layer] = some.get(layer).objects(wanted);
    }
    floorId = region.after() == 0 ? 0 : Ids.lastOf(region.after());
    throughId = Ids.lastOf(region.through());
    this.extras = extras;
    this.maxBytes = maxBytes;
  }

  /** The first object at or past this id, or {@link Region#END}. */
  long nextObject(long from) {
    long next = Region.END;
    for (Layer.Cursor cursor : cursors) {
      if (cursor.seek(from)) {
        next = Math.min(next, cursor.key());
      }
    }
    return next;
  }

  /** The length of the pieces that {@link #take} would read. */
  long measure(long objectId) {
    long length = 0;
    for (int layer = 0; layer < cursors.length; layer++) {
      for (boolean found = find(layer, objectId); found; found = hasMore(cursors[layer])) {
        length += cursors[layer].recordBytes();
      }
    }
    return length;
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
    taken.add(new Taken(objectId, afterId, pieces.size(), resumeAfter == WHOLE));
    return resumeAfter;
  }

  private long takePieces(long objectId, long afterId, boolean countsExtras) {
    long lastId = Layer.UNKNOWN_ID;
    // Until a piece is known to end past the id, the next one may start before it.
    boolean isPast = afterId == 0;
    long wantedBytes = 0;
    for (int layer = 0; layer < cursors.length; layer++) {
      Layer.Cursor cursor = cursors[layer];
      for (boolean found = find(layer, objectId); found; ) {
        if (wantedBytes >= maxBytes && lastId < throughId) {
          return lastId;
        }
        long itsLastId = cursor.lastId();
        if (itsLastId > afterId) {
          int length = cursor.recordBytes();
          Layer.Piece piece = cursor.piece(extras);
          int itsExtras = piece.extraBytes();
          lastId = itsLastId;
          extraBytes += itsExtras;
          bytes += length;
          wantedBytes += isPast ? length + (countsExtras ? itsExtras : 0) : 0;
          isPast |= lastId != Layer.UNKNOWN_ID;
          pieces.add(piece);
        }
        found = itsLastId < throughId && (isPast ? cursor.nextPiece() : cursor.skipTo(afterId));
      }
    }
    return WHOLE;
  }

  private boolean find(int layer, long objectId) {
    return regions[layer].holds(objectId)
        && cursors[layer].seek(objectId)
        && cursors[layer].key() == objectId;
  }

  private boolean hasMore(Layer.Cursor cursor) {
    return cursor.lastId() < throughId && cursor.nextPiece();
  }

  boolean isFull() {
    return bytes + extraBytes >= maxBytes;
  }

  /** Reads and checks the pieces that were taken, and gives their length unpacked. */
  long fetch() {
    batches().forEach(ReadBatch::read);
    return bytes + extraBytes;
  }

  void fetchUncached() {
    batches().stream().filter(batch -> !batch.isCached()).forEach(ReadBatch::read);
  }

  /** Whether the run that has most of the pieces' bytes has them in the page cache. */
  boolean isCached() {
    List<ReadBatch> batches = batches();
    return batches.isEmpty()
        || Collections.max(batches, Comparator.comparingInt(ReadBatch::length)).isCached();
  }

  private List<ReadBatch> batches() {
    List<ReadBatch> batches = new ArrayList<>(cursors.length);
    for (Layer.Cursor cursor : cursors) {
      batches.addAll(cursor.batches());
    }
    return batches;
  }

  /**
   * Fetches the pieces, and lends them to a function that unpacks them an object at a time.
   *
   * @param inPages for an object whose curve was cut short
   */
  <T> T lend(LongFunction<PagedCurve> inPages, Function<CurveSource, T> use) {
    try (Scratch scratch = Scratch.take()) {
      int used = 0;
      for (ReadBatch batch : batches()) {
        used = batch.read(scratch.bytes, used);
      }
      return use.apply(source(inPages, scratch.decoder));
    }
  }

  private CurveSource source(LongFunction<PagedCurve> inPages, BlockDecoder decoder) {
    int recordBytes = Math.toIntExact(bytes);
    return new CurveSource() {
      @Override
      public int recordBytes() {
        return recordBytes;
      }

      @Override
      public Optional<PagedCurve> read(int object, Curve into) {
        Taken curve = taken.get(object);
        if (!curve.isWhole()) {
          return Optional.of(inPages.apply(curve.objectId()));
        }
        int first = object == 0 ? 0 : taken.get(object - 1).piecesEnd();
        for (int piece = first; piece < curve.piecesEnd(); piece++) {
          pieces.get(piece).appendTo(into, decoder);
        }
        return Optional.empty();
      }
    };
  }

  /** Fetches the pieces, and puts them together. */
  LightCurves read(boolean withEmptyCurves) {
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
