package skytile.exposure;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A text of fixed size that picks a set of riders out of a larger one, however many others that
 * has.
 *
 * <p>Each rider has a bucket and 256 bits, by hashes of its label. The key is the XOR of the set's
 * bits in each bucket. So a bucket gives 256 linear equations in whether each of its riders is in
 * the set, and they have one solution while it holds well under 256. That is so for up to 6,000
 * riders in all.
 */
public record SubsetKey(String text) {
  private static final int BUCKETS = 32;
  private static final int BUCKET_BYTES = 32;
  static final String TEXT = "[-\\w]{" + Math.ceilDiv(BUCKETS * BUCKET_BYTES * 4, 3) + "}";

  /** The XOR of some riders' bits, and which of the bucket's riders those are. */
  private record Sum(BigInteger bits, BigInteger riders) {
    Sum plus(Sum other) {
      return new Sum(bits.xor(other.bits), riders.xor(other.riders));
    }
  }

  static SubsetKey of(List<Rider> riders) {
    byte[] sums = new byte[BUCKETS * BUCKET_BYTES];
    for (Rider rider : riders) {
      byte[] bits = hash("bits", rider);
      int start = bucketOf(rider) * BUCKET_BYTES;
      for (int at = 0; at < BUCKET_BYTES; at++) {
        sums[start + at] ^= bits[at];
      }
    }
    return new SubsetKey(Base64.getUrlEncoder().withoutPadding().encodeToString(sums));
  }

  /** Empty if some are not here. Among too many, the answer may be wrong, so it must be checked. */
  public Optional<List<Rider>> pick(List<Rider> riders) {
    byte[] sums = Base64.getUrlDecoder().decode(text);
    Map<Integer, List<Rider>> buckets =
        riders.stream().collect(Collectors.groupingBy(SubsetKey::bucketOf));
    List<Rider> picked = new ArrayList<>();
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      List<Rider> own = buckets.getOrDefault(bucket, List.of());
      Sum rest = solve(own, new BigInteger(1, sums, bucket * BUCKET_BYTES, BUCKET_BYTES));
      if (rest.bits.signum() != 0) {
        return Optional.empty();
      }
      IntStream.range(0, own.size())
          .filter(rest.riders::testBit)
          .mapToObj(own::get)
          .forEach(picked::add);
    }
    return Optional.of(picked);
  }

  /** By Gauss's elimination. It leaves no bits if those riders add up to the target. */
  private static Sum solve(List<Rider> riders, BigInteger target) {
    Map<Integer, Sum> byTopBit = new TreeMap<>();
    for (int at = 0; at < Math.min(riders.size(), BUCKET_BYTES * Byte.SIZE); at++) {
      BigInteger bits = new BigInteger(1, hash("bits", riders.get(at)));
      Sum next = reduce(new Sum(bits, BigInteger.ONE.shiftLeft(at)), byTopBit);
      if (next.bits.signum() != 0) {
        byTopBit.put(next.bits.bitLength(), next);
      }
    }
    return reduce(new Sum(target, BigInteger.ZERO), byTopBit);
  }

  private static Sum reduce(Sum start, Map<Integer, Sum> byTopBit) {
    Sum sum = start;
    for (Sum pivot; (pivot = byTopBit.get(sum.bits.bitLength())) != null; ) {
      sum = sum.plus(pivot);
    }
    return sum;
  }

  private static int bucketOf(Rider rider) {
    return Byte.toUnsignedInt(hash("bucket", rider)[0]) % BUCKETS;
  }

  private static byte[] hash(String purpose, Rider rider) {
    return ContentHash.sha256().digest((purpose + " " + rider.label()).getBytes(US_ASCII));
  }
}
