package skytile.save.raft;

import static org.apache.ratis.protocol.LeaderElectionManagementRequest.newPause;
import static org.apache.ratis.protocol.LeaderElectionManagementRequest.newResume;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * A node that the guard has let in always votes, and stands only while its own log names it among
 * the newest voters. Its log may be behind a change, or within one, so only a candidate can tell
 * whether its vote counts. Ratis by itself refuses every vote if it starts with such a log, and
 * closes when it falls due to stand with one.
 */
final class Eligibility {
  private final Session session;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private boolean stands = true;
  private CompletableFuture<?> told = CompletableFuture.completedFuture(true);

  Eligibility(Session session) {
    this.session = session;
    this.division = session.division();
  }

  /** Called once Ratis has started, and before any call reaches it. */
  void start() {
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
      RatisInternals.startAsFollower(division);
    }
    tick();
  }

  /** Tells Ratis whether to stand, if that has changed. It does not block. */
  void tick() {
    if (told.isDone() && stands != mayStand()) {
      stands = !stands;
      told = tell(stands);
    }
  }

  boolean mayStand() {
    return session.isAmongNewestVoters(division.getId());
  }

  private CompletableFuture<?> tell(boolean stand) {
    RaftGroupId group = division.getMemberId().getGroupId();
    return division
        .getRaftServer()
        .leaderElectionManagementAsync(
            stand
                ? newResume(client, division.getId(), group, 0)
                : newPause(client, division.getId(), group, 0))
        .whenComplete(
            (_, failure) -> {
              // One that fell due during the pause is a candidate that never asks for votes.
              if (failure != null || (stand && division.getInfo().isCandidate())) {
                session.end("the voters changed while there was no leader");
              }
            });
  }
}
