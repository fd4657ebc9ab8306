package skytile.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.wire.Wire;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * The version of the messages between nodes, and whether this node has just met another. Releases
 * with different versions refuse each other's every request. Any thread may use it.
 */
public final class Protocol {
  private record Meeting(String words, long nanos) {}

  public static final String REMEDY =
      "A rolling upgrade starts from release 4.1. From an earlier one, stop all nodes, and then"
          + " start them all on this release";

  static final byte VERSION = 5;

  /** How releases 1 and 2 end their refusal of another version. */
  private static final String EARLIER_REFUSAL = "speaks another protocol";

  private static final Logger LOG = LoggerFactory.getLogger(Protocol.class);

  private final int self;
  private final Scheduler clock;
  private volatile @Nullable Meeting last;
  private volatile boolean isMapTooOld;

  Protocol(int self, Scheduler clock) {
    this.self = self;
    this.clock = clock;
  }

  /** What an operator should know, if another release has just called or refused a call. */
  public Optional<String> mismatch() {
    return Optional.ofNullable(last)
        .filter(meeting -> !clock.hasPassed(Timeouts.SLOW, meeting.nanos()))
        .map(Meeting::words);
  }

  /** Hears whether the cluster's map is below {@link FeatureLevel#OLDEST_SERVED}. */
  public void noteMap(boolean isTooOld) {
    isMapTooOld = isTooOld;
  }

  /** What an operator should know while it is. */
  public Optional<String> whyNotServing() {
    return Optional.of("most voters have yet to run release 4.1 or later. " + REMEDY)
        .filter(_ -> isMapTooOld);
  }

  /** The answer to a request that begins with another version. */
  Unavailable refuse(int version) {
    return meet(
        switch (version) {
          case 3 -> "a node of release 1";
          case 4 -> "a node of release 2";
          default -> "a node of another release";
        });
  }

  /** A peer's refusal. Each earlier release encodes that of a version in its own way. */
  Unavailable explain(int node, byte[] reply) {
    return new String(reply, ISO_8859_1).endsWith(EARLIER_REFUSAL)
        ? meet("node " + node + ", which runs release 2 or earlier")
        : new Unavailable((String) Wire.decode(String.class, reply, 1));
  }

  private Unavailable meet(String other) {
    String words = "node %s cannot share a cluster with %s. %s".formatted(self, other, REMEDY);
    if (mismatch().isEmpty()) {
      LOG.warn("{}", words);
    }
    last = new Meeting(words, clock.nanoTime());
    return new Unavailable(words);
  }
}
