package skytile.store.layer;

import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Visit;
import skytile.store.Region;
import skytile.store.index.LeafRoom;
import skytile.store.index.SeekHints;
import skytile.wire.ByteSink;

/**
 * One {@link Region} of a shard, in memory or on disk. A light curve is its pieces in all the
 * layers, oldest first. Layers never change.
 */
public interface Layer {
  /** The last id of a piece whose layer does not record it. */
  long UNKNOWN_ID = Long.MAX_VALUE;

  Region region();

  /** False only if it has no object from the one id up to, but not including, the other. */
  default boolean mayHold(long fromKey, long toKey) {
    return true;
  }

  /** Whether a read of this region's light curves must look here. */
  default boolean meets(Region wanted) {
    return region().overlaps(wanted) && mayHold(wanted.fromKey(), wanted.toKey());
  }

  /** A cursor over the objects that have a piece here. */
  Cursor objects(SeekHints wanted, LeafRoom room);

  /** Offers the visits in the range until one is refused, and says whether none was. */
  boolean visits(long first, long last, Predicate<Visit> taker);

  interface Cursor {
    /**
     * Moves forward to the first object at or past this id, and gives it, or {@link Region#END}.
     */
    long seek(long key);

    /** The same if it has this object. If not, it may give any later id up to the next object's. */
    default long seekExactly(long key) {
      return seek(key);
    }

    /**
     * Moves to each of a range of rising ids that it has, and shows its place among them. The taker
     * may move through that object's pieces.
     */
    default void find(long[] objectIds, int from, int to, IntConsumer found) {
      long floor = 0;
      for (int object = from; object < to; object++) {
        floor = floor <= objectIds[object] ? seekExactly(objectIds[object]) : floor;
        if (floor == objectIds[object]) {
          found.accept(object);
        }
      }
    }

    /** Moves to the same object's next piece, if it has one. */
    default boolean nextPiece() {
      return false;
    }

    /** The same, but it may pass over pieces that end at or before this id. */
    default boolean skipTo(long afterId) {
      return nextPiece();
    }

    Place place();

    /**
     * The object's next piece that may have a detection past the one id and up to the other.
     *
     * @param last what the call before gave, or null for the object's first call
     */
    default @Nullable Place placeAfter(@Nullable Place last, long afterId, long throughId) {
      Place place = last == null || (last.lastId() < throughId && nextPiece()) ? place() : null;
      while (place != null && place.lastId() <= afterId) {
        place = place.lastId() < throughId && skipTo(afterId) ? place() : null;
      }
      return place;
    }
  }

  /**
   * Where a piece of a light curve lies, and what the index says of it. Any thread may use it while
   * its layer is held. Here and below, {@code after} and {@code through} are exposures.
   */
  interface Place {
    /** The length of the piece as Avro records. */
    int recordBytes();

    /** No id in the piece is higher, and all in later pieces are. Or else {@link #UNKNOWN_ID}. */
    long lastId();

    /** Whether it lies in a run. */
    boolean isStored();

    boolean isCached();

    /** Counts its detections of some exposures if that needs no read, and says whether it did. */
    boolean count(long after, long through, Tally into);

    /** Asks for the piece, which can be used once the fetch is read. */
    Piece ask(Fetch fetch, ExtrasWanted extras);
  }

  interface Piece {
    /** The length of the extras that were asked for with it, unpacked, or somewhat more. */
    default int extraBytes() {
      return 0;
    }

    void appendTo(CurveBuffer buffer);

    void appendTo(Curve curve, long after, BlockDecoder decoder);

    /** Writes its detections of some exposures, as whole Avro records. */
    void write(
        long after, long through, DetectionLayout layout, BlockDecoder decoder, ByteSink out);
  }
}
