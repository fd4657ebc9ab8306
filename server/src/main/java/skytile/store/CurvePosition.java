package skytile.store;

/**
 * A place in a shard's light curves, which means the same on every replica.
 *
 * @param afterId the object's detections up to this id lie before the place; 0 for none
 */
public record CurvePosition(long objectId, long afterId) {
  public static final CurvePosition END = at(Region.END);

  public static CurvePosition at(long objectId) {
    return new CurvePosition(objectId, 0);
  }
}
