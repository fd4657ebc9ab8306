package skytile.serve.kafka;

import static java.util.stream.Collectors.toSet;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import skytile.serve.kafka.BrokerView.Broker;
import skytile.serve.kafka.MemberShares.Part;
import skytile.serve.kafka.MemberShares.TellShare;

/**
 * Tells whether one connection's kafka-python is known to have no partition on a node that has
 * left. A {@link StaleView} leaves it alone then. It would ask for the view on any idle connection,
 * such as that to the frozen node, and fetch nothing until that answers.
 */
final class Bystander {
  private final KafkaFront front;
  private final String address;
  private long lastClient;
  private Optional<Part> lastFetched = Optional.empty();

  Bystander(KafkaFront front, String address) {
    this.front = front;
    this.address = address;
  }

  /** Sees every request that is answered. */
  void see(KafkaRequest request, ApiMessage answer) {
    lastClient = clientOf(request.header().clientId());
    switch (request.body()) {
      case SyncGroupRequest sync
          when answer instanceof SyncGroupResponseData given && given.errorCode() == 0 -> {
        var parts =
            IgnoredAssignment.partitionsOf(given.assignment(), front).stream()
                .map(it -> new Part(it.topic(), it.partition()))
                .toList();
        long member = Refusals.hashOf(sync.data().memberId());
        front.shares().tell(new TellShare(member, lastClient, parts));
      }
      case HeartbeatRequest it -> front.shares().renew(Refusals.hashOf(it.data().memberId()));
      case FetchRequest it -> lastFetched = partsOf(it.data()).filter(this::isHere).findFirst();
      default -> {}
    }
  }

  boolean atHeartbeat(String memberId) {
    return front.shares().hasNone(Refusals.hashOf(memberId), this::hasMoved);
  }

  boolean atFetch(String clientId, FetchRequestData fetch) {
    Set<Part> fetched = partsOf(fetch).collect(toSet());
    return front.shares().hasNone(clientOf(clientId), fetched, this::isHere, this::hasMoved);
  }

  /** A member's spare connection need never be closed, since its heartbeat is judged too. */
  boolean whileQuiet() {
    Set<Part> fetched = lastFetched.stream().collect(toSet());
    return front
        .shares()
        .hasNone(lastClient, fetched, _ -> false, it -> !fetched.isEmpty() && hasMoved(it));
  }

  private static Stream<Part> partsOf(FetchRequestData fetch) {
    return fetch.topics().stream()
        .flatMap(
            topic ->
                topic.partitions().stream().map(it -> new Part(topic.topic(), it.partition())));
  }

  private long clientOf(String clientId) {
    return Refusals.hashOf(address + " " + clientId);
  }

  private boolean isHere(Part part) {
    return homeOf(part).filter(it -> it.id() == front.self()).isPresent();
  }

  private boolean hasMoved(Part part) {
    return homeOf(part).filter(it -> !it.isLive()).isPresent();
  }

  private Optional<Broker> homeOf(Part part) {
    return front
        .find(part.topic(), part.partition())
        .map(topic -> front.view().get().homeOf(topic, part.partition()));
  }
}
