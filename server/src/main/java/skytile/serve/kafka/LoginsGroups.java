package skytile.serve.kafka;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import skytile.publish.topic.FutureWaits;
import skytile.serve.coordinator.CommitCopy;
import skytile.serve.coordinator.RunningCoordinator;
import skytile.world.Unavailable;

/**
 * The coordinator, as one request reaches it. It knows a group as {@code LOGIN/ID}, so a client can
 * neither see nor change the groups of another login. All who have none share theirs.
 *
 * @param coordinator the same for all of the request, so that none takes what another has admitted
 */
record LoginsGroups(
    RunningCoordinator coordinator,
    RequestContext context,
    String login,
    CompletableFuture<?> abandoned,
    Duration patience) {
  private static final int MAX_ID_CHARS = 255;

  GroupCoordinator service() {
    return coordinator.service();
  }

  /** The stored id of a group that a request names. It may block, if that was still sealed. */
  String stored(String id) {
    if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    String stored = login + "/" + id;
    coordinator.inheritance().open(stored);
    return stored;
  }

  List<String> stored(List<String> ids) {
    return ids.stream().distinct().map(this::stored).toList();
  }

  /** The same for a request that keeps its group from expiring. */
  String used(String id) {
    String stored = stored(id);
    coordinator.admission().noteUse(stored);
    return stored;
  }

  boolean lists(String storedId) {
    return storedId.startsWith(login + "/") && !CommitCopy.isSecret(storedId);
  }

  String shown(String storedId) {
    return storedId.substring(login.length() + 1);
  }

  /** A join lasts until the other members have joined too, or their time is up. */
  <T> T await(CompletableFuture<T> answer) {
    FutureWaits.forAny(List.of(answer, abandoned, coordinator.closed()), patience.toNanos());
    if (!answer.isDone()) {
      throw new Unavailable("the client has gone, or its group has not answered");
    }
    return answer.join();
  }
}
