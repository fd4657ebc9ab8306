package skytile.save.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** A leader's followers, and the reads that wait for a majority of them. Nothing here blocks. */
final class Quorum {
  private record Read(long number, long term, long commitIndex, CompletableFuture<Void> done) {}

  private final Session session;
  private final RatisStateMachine machine;
  private final RaftServer.Division division;
  private final Set<Replicator> replicators = ConcurrentHashMap.newKeySet();
  private final Queue<Read> reads = new ArrayDeque<>();
  private volatile long lastRead;

  Quorum(Session session, RatisStateMachine machine) {
    this.session = session;
    this.machine = machine;
    this.division = session.division();
  }

  List<Replicator> replicators() {
    return List.copyOf(replicators);
  }

  void add(Replicator replicator) {
    replicators.add(replicator);
  }

  void remove(Replicator replicator) {
    replicators.remove(replicator);
  }

  /**
   * A quorum read: completes once a majority has answered a later heartbeat. Ratis's own is not
   * used, because it skips the heartbeat if nothing was committed since the last read.
   */
  CompletableFuture<Void> confirm() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    long term = session.term();
    if (!session.leads()) {
      return Futures.unavailable("this node does not lead");
    }
    synchronized (reads) {
      long number = lastRead + 1;
      reads.add(new Read(number, term, session.log().getLastCommittedIndex(), done));
      lastRead = number;
    }
    replicators.forEach(Replicator::notifyLogAppender);
    settleReads();
    return done;
  }

  long lastRead() {
    return lastRead;
  }

  void settleReads() {
    List<Runnable> ends = new ArrayList<>();
    synchronized (reads) {
      for (Read next; (next = reads.peek()) != null; reads.remove()) {
        Read read = next;
        if (!session.leads() || session.term() != read.term()) {
          ends.add(() -> read.done().completeExceptionally(new Unavailable("the lead was lost")));
        } else if (machine.appliedIndex() >= read.commitIndex()
            && hasMajority(it -> it.confirmedRead() >= read.number())) {
          ends.add(() -> read.done().complete(null));
        } else {
          break;
        }
      }
    }
    ends.forEach(Runnable::run);
  }

  boolean hasMajority(Predicate<Replicator> agrees) {
    return isMajority(Stream.concat(followers(agrees), Stream.of(division.getId())).toList());
  }

  /** Whether too many voters are out of touch. One whose replicator has yet to start is not. */
  boolean isLost() {
    List<RaftPeerId> gone = followers(it -> !it.isInTouch()).toList();
    return !isMajority(
        division.getRaftConf().getAllPeers().stream()
            .map(RaftPeer::getId)
            .filter(voter -> !gone.contains(voter))
            .toList());
  }

  /** The last index that a majority of the newest voters has synced. */
  long heldByNewestVoters() {
    long[] held =
        division.getRaftConf().getCurrentPeers().stream()
            .mapToLong(voter -> heldBy(voter.getId()))
            .sorted()
            .toArray();
    return held[(held.length - 1) / 2];
  }

  private long heldBy(RaftPeerId voter) {
    return voter.equals(division.getId())
        ? session.log().getFlushIndex()
        : replicators.stream()
            .filter(it -> it.getFollowerId().equals(voter))
            .mapToLong(it -> it.getFollower().getMatchIndex())
            .max()
            .orElse(-1);
  }

  /** Whether the followers that agree could elect a leader without this one. */
  boolean othersAreMajority(Predicate<Replicator> agrees) {
    return isMajority(followers(agrees).toList());
  }

  private Stream<RaftPeerId> followers(Predicate<Replicator> agrees) {
    return replicators.stream().filter(agrees).map(Replicator::getFollowerId);
  }

  private boolean isMajority(List<RaftPeerId> agreed) {
    RaftConfiguration conf = division.getRaftConf();
    return isMajority(agreed, conf.getCurrentPeers())
        && isMajority(agreed, conf.getPreviousPeers());
  }

  private static boolean isMajority(List<RaftPeerId> agreed, Collection<RaftPeer> voters) {
    long count = voters.stream().filter(voter -> agreed.contains(voter.getId())).count();
    return voters.isEmpty() || 2 * count > voters.size();
  }
}
