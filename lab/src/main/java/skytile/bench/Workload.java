package skytile.bench;

import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;

/** An endless, seeded run of exposures, numbered from 0: first a past, then those to be timed. */
interface Workload {
  int pastExposures();

  /** Whether the nodes get time to merge after this exposure of the past. */
  default boolean endsNight(int index) {
    return false;
  }

  /** Whether it only warms the nodes up, in a workload that has exposures for that. */
  default boolean isWarmUp(int index) {
    return false;
  }

  /** Days since the first exposure. */
  double day(int index);

  Exposure exposure(int index, long id, double mjd, Band band);

  Pointing pointing(int index);

  String describe();
}
