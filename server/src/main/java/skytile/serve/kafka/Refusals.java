package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Timeouts;
import skytile.publish.offsets.SafeEnds;
import skytile.publish.topic.FutureWaits;
import skytile.serve.kafka.SharedRefusals.Owed;
import skytile.serve.kafka.SharedRefusals.Refusal;
import skytile.serve.kafka.SharedRefusals.TellRefusals;

/**
 * One connection's fetches that were out of range. A stock consumer then asks for the end, and
 * would skip all before it. So it is told of an end at which it skips nothing, here or through the
 * {@link SharedRefusals}.
 *
 * <p>If a rebalance comes between its question and the answer, librdkafka fetches from its commit,
 * and half a second later asks again and jumps to that end. So the doubt outlasts such a fetch.
 */
final class Refusals {
  /** For the question to come. No fetch waits meanwhile, since it would hold that up. */
  static final Duration HURRY = Duration.ofSeconds(2);

  static final Duration ASKS_AGAIN_WITHIN = Duration.ofSeconds(10);

  /** The clients whose numbers of requests to a node go on rising when they connect to it again. */
  private static final Pattern COUNTS_ON =
      Pattern.compile("apache-kafka-java|librdkafka|confluent-kafka-.*");

  private sealed interface Doubt {}

  private record Refused(long earliest, Refusal told, long atNanos) implements Doubt {}

  /** It has gone on from another offset than the one that it was to be told. */
  private record Moved(long end, long atNanos) implements Doubt {}

  /** It has asked where to start, and may be the client that another connection has refused. */
  private record Inherited(Refusal refusal, boolean askedForStart) implements Doubt {}

  private final LongSupplier nanos;
  private final SharedRefusals shared;
  private final Runnable makeRoom;
  private final Map<TopicPartition, Doubt> doubts = new HashMap<>();
  private final List<Refusal> opened = new ArrayList<>();
  private final List<Refusal> settled = new ArrayList<>();
  private long client;
  private int request;
  private int lowestRequest = Integer.MAX_VALUE;

  /** It makes room before each entry, so any call that adds one may throw {@code Unavailable}. */
  Refusals(LongSupplier nanos, SharedRefusals shared, Runnable makeRoom) {
    this.nanos = nanos;
    this.shared = shared;
    this.makeRoom = makeRoom;
  }

  /** Comes before each request, with all that tells its client from others. */
  void begin(String address, RequestHeader header, ClientInformation software) {
    client = hashOf(address + " " + header.clientId());
    lowestRequest = Math.min(lowestRequest, header.correlationId());
    request =
        COUNTS_ON.matcher(software.softwareName()).matches()
            ? header.correlationId()
            : Integer.MIN_VALUE;
  }

  /** Comes before its answer, and blocks until the other nodes know of the refusals in that. */
  void share() {
    if (!opened.isEmpty() || !settled.isEmpty()) {
      var heard = shared.tell(new TellRefusals(List.copyOf(opened), List.copyOf(settled)));
      FutureWaits.forAny(List.of(heard), opened.isEmpty() ? 0 : Timeouts.LATE.toNanos());
      opened.clear();
      settled.clear();
    }
  }

  void refused(TopicPartition partition, SafeEnds ends) {
    Refusal told = shared.refusalOf(askerOf(partition), ends.latest(), request);
    settle(partition);
    put(partition, new Refused(ends.earliest(), told, nanos.getAsLong()));
    opened.add(told);
  }

  /**
   * Hears of a fetch that is in range, and gives the offset from which to serve it. One that goes
   * to the partition's start has reset by the other policy.
   */
  long fetched(TopicPartition partition, long offset, long start) {
    if (!(settle(partition) instanceof Refused doubt)) {
      return offset;
    }
    if (offset != start && offset != doubt.told.end()) {
      doubts.put(partition, new Moved(offset, nanos.getAsLong()));
    }
    return offset == start ? doubt.earliest : offset;
  }

  void askedForStart(TopicPartition partition) {
    if (doubts.get(partition) == null || doubts.get(partition) instanceof Inherited) {
      var _ = inherit(partition, true);
    }
  }

  /**
   * What it must be told in place of the true end. A client that asks for both ends only looks,
   * since a reset asks for one.
   */
  Optional<Long> endOf(TopicPartition partition) {
    doubts
        .values()
        .removeIf(it -> it instanceof Moved at && !isWithin(ASKS_AGAIN_WITHIN, at.atNanos));
    return switch (doubts.get(partition)) {
      case Refused it -> Optional.of(it.told.end());
      case Moved it -> Optional.of(it.end);
      case Inherited it when it.askedForStart -> {
        doubts.remove(partition);
        yield Optional.empty();
      }
      case null, default -> inherit(partition, false);
    };
  }

  boolean awaitsQuestion() {
    return doubts.values().stream()
        .anyMatch(it -> it instanceof Refused at && isWithin(HURRY, at.atNanos));
  }

  int size() {
    return doubts.size();
  }

  /** Those that are open stay among the shared ones. */
  void clear() {
    doubts.clear();
  }

  private Optional<Long> inherit(TopicPartition partition, boolean askedForStart) {
    Optional<Owed> owed = shared.owedTo(askerOf(partition), lowestRequest);
    owed.ifPresentOrElse(
        it -> put(partition, new Inherited(it.toSettle(), askedForStart)),
        () -> doubts.remove(partition));
    return owed.map(Owed::end);
  }

  /** Removes the partition's doubt if it is a shared one, and gives what was there. */
  private @Nullable Doubt settle(TopicPartition partition) {
    Doubt doubt = doubts.get(partition);
    switch (doubt) {
      case Refused it -> settled.add(it.told);
      case Inherited it -> settled.add(it.refusal);
      case null, default -> {
        return doubt;
      }
    }
    return doubts.remove(partition);
  }

  private void put(TopicPartition partition, Doubt doubt) {
    makeRoom.run();
    doubts.put(partition, doubt);
  }

  private long askerOf(TopicPartition partition) {
    return hashOf(partition + " " + client);
  }

  static long hashOf(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
  }

  private boolean isWithin(Duration time, long ofNanos) {
    return nanos.getAsLong() - ofNanos < time.toNanos();
  }
}
