package skytile.publish.topic;

import java.util.List;
import java.util.Optional;

/**
 * A record at its offset.
 *
 * @param leastBytes it is past any limit that is lower
 * @param mostBytes a bound on the length of its value, so that room can be made before that is
 */
public record NumberedRecord(long offset, long key, long leastBytes, long mostBytes, Value value) {
  /** It may be asked once, and blocks while an alert that is not at hand is read. */
  public interface Value {
    /** Its pieces; or nothing if they would pass a limit, beyond which it makes none. */
    Optional<List<byte[]>> within(long limitBytes);
  }

  /** One whose value is made already. */
  public static NumberedRecord of(long offset, long key, byte[] value) {
    return new NumberedRecord(
        offset, key, value.length, value.length, _ -> Optional.of(List.of(value)));
  }

  /** The most that {@link #valueWithin} makes. */
  public long roomWithin(long limitBytes) {
    return leastBytes > limitBytes ? 0 : Math.min(mostBytes, limitBytes);
  }

  public Optional<List<byte[]>> valueWithin(long limitBytes) {
    return leastBytes > limitBytes ? Optional.empty() : value.within(limitBytes);
  }
}
