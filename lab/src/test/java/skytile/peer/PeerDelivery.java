package skytile.peer;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import skytile.bench.BenchFilter;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.peer.Brokers.Topic;

/** New topics, with their producers and subscribers connected. Closing deletes them. */
final class PeerDelivery implements AutoCloseable {
  private record Seat(int topic, PeerSubscriber subscriber) {}

  private final Brokers brokers;
  private final List<Topic> topics;
  private final Producers producers;
  private final List<Seat> seats;
  private final long[] uncheckedOffsets;

  /** It has the share of the partitions and producers that falls to one of so many lanes. */
  PeerDelivery(Brokers brokers, PeerOptions options, int lanes, int full, List<BenchFilter> filters)
      throws InterruptedException, ExecutionException {
    this.brokers = brokers;
    topics = brokers.create(Math.ceilDiv(options.partitions, lanes), filters.size());
    List<Filter> compiled =
        filters.stream().<Filter>map(each -> Where.parse(each.where())).toList();
    producers = new Producers(brokers, Math.ceilDiv(options.producers, lanes), topics, compiled);
    uncheckedOffsets = new long[topics.getFirst().partitions()];
    Arrays.fill(uncheckedOffsets, Producers.FIRST_OFFSET);
    seats =
        IntStream.rangeClosed(1 - full, filters.size())
            .map(i -> Math.max(0, i))
            .mapToObj(
                topic ->
                    new Seat(
                        topic, new PeerSubscriber(brokers, topics.get(topic), options.fetchers)))
            .toList();
  }

  Producers producers() {
    return producers;
  }

  /** Gives the check its exposure's alerts again. Exposures must come in the order sent. */
  void replayTo(Check check) {
    String whole = topics.getFirst().name();
    Arrays.parallelSetAll(
        uncheckedOffsets,
        it -> check.replay(brokers, new TopicPartition(whole, it), uncheckedOffsets[it]));
  }

  /** Waits until every subscriber has all that was sent, and returns when the last had 99%. */
  long awaitNanos() throws IOException, InterruptedException {
    producers.flush();
    long heldNanos = Long.MIN_VALUE;
    for (Seat seat : seats) {
      long due = producers.sent(seat.topic);
      if (due > 0) {
        heldNanos = Math.max(heldNanos, seat.subscriber.awaitNanos(due));
      }
    }
    return heldNanos;
  }

  /** How many alerts each filter has passed. */
  long[] selected() {
    return IntStream.range(1, topics.size()).mapToLong(producers::sent).toArray();
  }

  double subscriberCoreSeconds() {
    return seats.stream().mapToDouble(seat -> seat.subscriber.coreSeconds()).sum();
  }

  @Override
  public void close() {
    seats.forEach(seat -> seat.subscriber.stop());
    producers.close();
    brokers.delete(topics);
  }
}
