package skytile.verify;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An exposure's content, after defaults.
 *
 * @param keys {@code chip << 20 | source}, rising
 * @param coverage by rising chip
 * @param columns absent if they are not to be checked
 */
public record SentExposure(
    long exposureId,
    double mjd,
    String band,
    int[] keys,
    double[] ra,
    double[] dec,
    float[] flux,
    float[] fluxErr,
    int[] flags,
    List<SentChip> coverage,
    Optional<SentColumns> columns) {
  public SentExposure(
      long exposureId,
      double mjd,
      String band,
      int[] keys,
      double[] ra,
      double[] dec,
      float[] flux,
      float[] fluxErr,
      int[] flags,
      List<SentChip> coverage) {
    this(exposureId, mjd, band, keys, ra, dec, flux, fluxErr, flags, coverage, Optional.empty());
  }

  long id(int row) {
    return exposureId << 28 | keys[row];
  }

  public int size() {
    return keys.length;
  }

  IntStream rows() {
    return range(size());
  }

  /** A parallel stream, unless it is short. */
  static IntStream range(int size) {
    IntStream all = IntStream.range(0, size);
    return size > 5000 ? all.parallel() : all;
  }

  int chip(int row) {
    return keys[row] >>> 20;
  }

  Comparator<Integer> strongestFirst() {
    return Comparator.<Integer>comparingDouble(this::strength).reversed().thenComparing(row -> row);
  }

  double strength(int row) {
    return strength(flux[row], fluxErr[row]);
  }

  static double strength(float flux, float fluxErr) {
    double ratio = Math.abs((double) flux) / (double) fluxErr;
    return Double.isFinite(ratio) && ratio != 0 ? ratio : 0;
  }

  long digest(int row) {
    return DetectionDigest.ofDetection(
        id(row), mjd, band, ra[row], dec[row], flux[row], fluxErr[row], flags[row]);
  }

  long digest() {
    long all = DetectionDigest.ofDetection(exposureId, mjd, band, 0, 0, 0, 0, 0);
    for (int row = 0; row < size(); row++) {
      all = DetectionDigest.append(all, digest(row));
    }
    all += columns.map(it -> LongStream.of(it.values()).sum()).orElse(0L);
    return DetectionDigest.append(all, coverage.hashCode());
  }
}
