package skytile.exposure;

import java.util.function.Supplier;

/** A light curve that is too long to hold, and is read a page at a time. */
public interface PagedCurve {
  /** So many detections past an id, or as many as there are up to an exposure. */
  LightCurves page(long afterId, long throughExposure, int detections);

  /** The same for a caller that needs none of their extras. */
  default LightCurves corePage(long afterId, long throughExposure, int detections) {
    return page(afterId, throughExposure, detections);
  }

  /** A small value that takes a reading of the curve, unless one with this key was kept. */
  <T> T remembered(Record key, Supplier<T> reading);
}
