package skytile.store.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;
import skytile.store.Region;
import skytile.store.index.LeafRoom;
import skytile.store.index.SeekHints;
import skytile.store.layer.Layer;

/** Finds the pieces of light curves in all layers' indices: by rising object, the oldest first. */
final class PlaceCursor {
  private final Region[] regions;
  private final Layer.Cursor[] cursors;

  /** For each layer, an id below which it has no further object. */
  private final long[] floors;

  private final long throughId;

  private long objectId;
  private long afterId;
  private int layer;

  /** The piece at which that layer's cursor stands, once it has found the object. */
  private Layer.@Nullable Place place;

  PlaceCursor(List<? extends Layer> layers, Region region, SeekHints wanted) {
    List<? extends Layer> some = layers.stream().filter(it -> it.meets(region)).toList();
    regions = new Region[some.size()];
    cursors = new Layer.Cursor[some.size()];
    floors = new long[some.size()];
    for (int at = 0; at < cursors.length; at++) {
      regions[at] = some.get(at).region();
      cursors[at] = some.get(at).objects(wanted, new LeafRoom());
      floors[at] = regions[at].fromKey();
    }
    throughId = Ids.lastOf(region.through());
  }

  /** The first object at or past this id, or {@link Region#END}. */
  long nextObject(long from) {
    long next = Region.END;
    for (Layer.Cursor cursor : cursors) {
      next = Math.min(next, cursor.seek(from));
    }
    return next;
  }

  /** Turns to those of an object's pieces that may have a detection past an id. */
  void start(long objectId, long afterId) {
    this.objectId = objectId;
    this.afterId = afterId;
    layer = -1;
    place = null;
  }

  /** Null after the last. */
  Layer.@Nullable Place next() {
    place = place == null ? null : cursors[layer].placeAfter(place, afterId, throughId);
    while (place == null && findLayer()) {
      place = cursors[layer].placeAfter(null, afterId, throughId);
    }
    return place;
  }

  /** Moves to the next layer that has the object. */
  private boolean findLayer() {
    for (int at = layer + 1; at < floors.length; at++) {
      if (floors[at] <= objectId
          && objectId < regions[at].toKey()
          && Ids.lastOf(regions[at].through()) > afterId) {
        floors[at] = cursors[at].seekExactly(objectId);
        if (floors[at] == objectId) {
          layer = at;
          return true;
        }
      }
    }
    return false;
  }
}
