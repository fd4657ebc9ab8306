package skytile.store.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;

/** Finds the pieces of light curves in all layers' indices: by rising object, the oldest first. */
final class PlaceCursor {
  private final Region[] regions;
  private final Layer.Cursor[] cursors;
  private final long throughId;

  private long objectId;
  private long afterId;
  private int layer;

  /** The piece at which that layer's cursor stands, once it has found the object. */
  private Layer.@Nullable Place place;

  PlaceCursor(List<? extends Layer> layers, Region region, SeekHints wanted) {
    // A stream makes a cursor for every tile, and pipelines here were a twentieth of its cost.
    List<Layer> some = new ArrayList<>(layers);
    some.removeIf(it -> !it.meets(region));
    regions = new Region[some.size()];
    cursors = new Layer.Cursor[some.size()];
    for (int at = 0; at < cursors.length; at++) {
      regions[at] = some.get(at).region();
      cursors[at] = some.get(at).objects(wanted);
    }
    throughId = Ids.lastOf(region.through());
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

  /** Turns to those of an object's pieces that may have a detection past an id. */
  void start(long objectId, long afterId) {
    this.objectId = objectId;
    this.afterId = afterId;
    layer = 0;
    place = null;
  }

  /** Null after the last. */
  Layer.@Nullable Place next() {
    while (layer < cursors.length) {
      Layer.Cursor cursor = cursors[layer];
      if (!advance(cursor)) {
        layer++;
        place = null;
        continue;
      }
      place = cursor.place();
      if (place.lastId() > afterId) {
        return place;
      }
    }
    return null;
  }

  private boolean advance(Layer.Cursor cursor) {
    if (place == null) {
      return regions[layer].holds(objectId)
          && Ids.lastOf(regions[layer].through()) > afterId
          && cursor.seek(objectId)
          && cursor.key() == objectId;
    }
    long lastId = place.lastId();
    return lastId < throughId && (lastId > afterId ? cursor.nextPiece() : cursor.skipTo(afterId));
  }
}
