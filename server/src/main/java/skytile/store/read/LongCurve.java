package skytile.store.read;

import java.util.function.Supplier;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.LightCurves;
import skytile.exposure.PagedCurve;
import skytile.world.BoundedCache;

/**
 * One object's curve, while its layers are held.
 *
 * @param kept its shard's. What a shard holds up to an exposure never changes
 */
public record LongCurve(
    Layers layers, long objectId, ExtrasWanted extras, BoundedCache<Record, Object> kept)
    implements PagedCurve {
  private static final int VALUE_BYTES = 512;

  public static BoundedCache<Record, Object> newCache() {
    return new BoundedCache<>(64L * VALUE_BYTES);
  }

  @Override
  public LightCurves page(long afterId, long throughExposure, int detections) {
    return layers.detections(objectId, afterId, throughExposure, detections, extras);
  }

  @Override
  public LightCurves corePage(long afterId, long throughExposure, int detections) {
    return layers.detections(objectId, afterId, throughExposure, detections, ExtrasWanted.NONE);
  }

  @Override
  @SuppressWarnings("unchecked") // A kind of key goes with one kind of value.
  public <T> T remembered(Record key, Supplier<T> reading) {
    Object value = kept.get(key);
    if (value == null) {
      value = reading.get();
      kept.put(key, value, VALUE_BYTES);
    }
    return (T) value;
  }
}
