package skytile.survey;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Random numbers as a function of keys, so that any part of a survey can be made without the rest.
 */
public final class Seeds {
  private Seeds() {}

  /** An unrelated seed for each key. */
  public static long of(long seed, long name) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + name * 0x9e3779b97f4a7c15L + 1);
  }

  /** A number in [0, 1). */
  public static double uniform(long seed, long name) {
    return (of(seed, name) >>> 11) * 0x1p-53;
  }
}
