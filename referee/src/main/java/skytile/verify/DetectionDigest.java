package skytile.verify;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * 64-bit digests of detections and of sequences of them. Comparing these in place of the values
 * lets the verifier keep a few words for an object, however long its history.
 */
final class DetectionDigest {
  static final long EMPTY = 0;

  private DetectionDigest() {}

  static long append(long sequence, long item) {
    return HashCommon.murmurHash3(sequence * 0x9e3779b97f4a7c15L + item + 1);
  }

  static long ofDetection(
      long id, double mjd, String band, double ra, double dec, float flux, float err, int flags) {
    long digest = append(append(EMPTY, id), Double.doubleToLongBits(mjd));
    digest = append(append(digest, Double.doubleToLongBits(ra)), Double.doubleToLongBits(dec));
    digest = append(append(digest, Float.floatToIntBits(flux)), Float.floatToIntBits(err));
    return append(append(digest, flags), band.hashCode());
  }
}
