package skytile.serve.kafka;

import org.apache.kafka.common.network.ClientInformation;
import skytile.exposure.Ids;

/**
 * Offsets that stand in for the commits of a group that a restore may have forgotten. They start it
 * where it skips nothing by either policy: at the beginning for {@code earliest}, and for {@code
 * latest} where the survey was when its commits were copied.
 *
 * <p>A client tells its policy only by asking a partition's leader for an end, with no word of its
 * group. A stand-in lies past every end, so its fetch is refused, and that leader then knows which
 * end to name.
 */
final class StandIns {
  /** Release 5.0 would give out such offsets in the year 2094. */
  private static final long FIRST = Long.MAX_VALUE - (1L << 48) + 1;

  /** So that a client that rounds one to a double keeps its meaning. */
  private static final int SPARE_BITS = 12;

  private StandIns() {}

  /** For a group that began after this exposure was decided. */
  static long after(long exposureId) {
    return FIRST + (exposureId << SPARE_BITS) + (1 << (SPARE_BITS - 1));
  }

  /**
   * The same, or the beginning for any but Kafka's own client. librdkafka commits no offset below
   * the one that it was told, and its bindings go by many names.
   */
  static long forClient(ClientInformation software, long exposureId) {
    return software.softwareName().equals("apache-kafka-java") ? after(exposureId) : 0;
  }

  static boolean include(long offset) {
    return offset >= FIRST && exposureOf(offset) <= Ids.MAX_EXPOSURE;
  }

  static long exposureOf(long standIn) {
    return (standIn - FIRST) >> SPARE_BITS;
  }
}
