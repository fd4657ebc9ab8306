package skytile.exposure;

/**
 * An alert's id, which is also its detection's: 35 bits of exposure, 8 of chip and 20 of source.
 * Chip and source together are the detection's <em>key</em> within its exposure.
 */
public final class Ids {
  public static final long MAX_EXPOSURE = (1L << 35) - 1;
  public static final int MAX_CHIP = 255;
  public static final int MAX_SOURCE = (1 << 20) - 1;

  /** How far an exposure id may be past the previous one, unless the sender asks for a jump. */
  public static final long MAX_STEP = 1_000_000;

  private Ids() {}

  public static int key(int chip, int source) {
    return chip << 20 | source;
  }

  public static int chipOf(int key) {
    return key >>> 20;
  }

  public static int sourceOf(int key) {
    return key & MAX_SOURCE;
  }

  public static long alertId(long exposureId, int key) {
    return exposureId << 28 | key;
  }

  /** The highest id up to an exposure, which may be past the last one possible. */
  public static long lastOf(long exposureId) {
    return alertId(Math.min(exposureId, MAX_EXPOSURE), key(MAX_CHIP, MAX_SOURCE));
  }

  public static long exposureOf(long alertId) {
    return alertId >>> 28;
  }

  /** Compares two alerts in the stream's order: by exposure, object and id. */
  public static int compareInStream(long objectId, long alertId, long otherObject, long otherId) {
    boolean objectsDecide = exposureOf(alertId) == exposureOf(otherId) && objectId != otherObject;
    return objectsDecide ? Long.compare(objectId, otherObject) : Long.compare(alertId, otherId);
  }

  public static int keyOf(long alertId) {
    return (int) (alertId & ((1 << 28) - 1));
  }
}
