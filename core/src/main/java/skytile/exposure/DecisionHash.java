package skytile.exposure;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import java.nio.ByteBuffer;

/**
 * Names an exposure's {@link Decision}, so that a copy can be checked against it.
 * docs/internals/storage.md has the layout.
 *
 * @param sum of {@link #term} over the detections, in any order, so shards' sums add up to it
 * @param shifts the first 64 bits of the SHA-256 of the shifts
 */
public record DecisionHash(long sum, long shifts) {
  /** Of a decision that has confidences, as those from recipe 2 on do. */
  public static DecisionHash of(Exposure exposure, Decision decision) {
    long sum = Stripe.of(exposure.size()).mapToLong(rows -> sum(exposure, decision, rows)).sum();
    ByteBuffer shifts = ByteBuffer.allocate(decision.shifts().length * Integer.BYTES);
    shifts.asIntBuffer().put(decision.shifts());
    return new DecisionHash(
        sum, ByteBuffer.wrap(ContentHash.sha256().digest(shifts.array())).getLong());
  }

  public boolean names(Exposure exposure, Decision decision) {
    return decision.confidences().length == exposure.size() && equals(of(exposure, decision));
  }

  private static long sum(Exposure exposure, Decision decision, Stripe rows) {
    long sum = 0;
    for (int row = rows.from(); row < rows.to(); row++) {
      int confidence = Byte.toUnsignedInt(decision.confidences()[row]);
      sum += term(decision.objectIds()[row], exposure.alertId(row), confidence);
    }
    return sum;
  }

  private static long term(long objectId, long detectionId, int confidence) {
    return murmurHash3(murmurHash3(murmurHash3(objectId) + detectionId) + confidence);
  }
}
