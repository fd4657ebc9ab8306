package skytile.save.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import skytile.save.rejoin.LogPosition;

/**
 * Ratis's state machine. It holds no state of the survey, and passes committed entries to the
 * listener.
 */
final class RatisStateMachine extends BaseStateMachine {
  private final Session session;
  private final SessionContext context;

  /** The entries that name the voters, from the one that held at the snapshot on. */
  private final NavigableMap<Long, LogEntryProto> confs = new ConcurrentSkipListMap<>();

  private volatile LogPosition base;

  RatisStateMachine(Session session, SessionContext context, LogSnapshot snapshot) {
    this.session = session;
    this.context = context;
    this.base = snapshot.position();
    confs.put(base.index(), snapshot.confEntry());
    setLastAppliedTermIndex(Protos.termIndex(base));
  }

  /** Where the snapshot is. */
  LogPosition base() {
    return base;
  }

  long appliedIndex() {
    return getLastAppliedTermIndex().getIndex();
  }

  void saveSnapshot(LogPosition at, byte[] state) {
    var conf = requireNonNull(confs.floorEntry(at.index()));
    context.folder().write(new LogSnapshot(at, conf.getValue().toByteArray(), state));
    base = at;
    confs.headMap(conf.getKey()).clear();
  }

  @Override
  public SnapshotInfo getLatestSnapshot() {
    return new FileListSnapshotInfo(List.of(), base.term(), base.index());
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    apply(Protos.position(entry), entry.getStateMachineLogEntry().getLogData());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto conf) {
    LogPosition at = new LogPosition(term, index);
    confs.put(index, Protos.confEntry(at, conf));
    apply(at, ByteString.EMPTY);
  }

  private void apply(LogPosition at, ByteString entry) {
    if (context.highWater().get().isOwnAndOpen(at)) {
      context.listenerCalls().committedJustNow(at.index());
    }
    context.highWater().raise(at.term(), at, at);

    context.listenerCalls().apply(at, entry);
    updateLastAppliedTermIndex(at.term(), at.index());
    session.quorum().settleReads();
  }

  /** Ratis calls this before each sync of the open segment. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      context.folder().syncNewSegment();
      return CompletableFuture.completedFuture(null);
    } catch (IOException | UncheckedIOException e) {
      return CompletableFuture.failedFuture(new IOException(e));
    }
  }

  /** Ratis calls this before a leader closes its log for a failed write. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    session.end("the log cannot be written: " + cause.getMessage());
    RatisInternals.stopEviction(session.log());
  }

  /**
   * Keeps a voter that is below its commit bound from leading. While it catches up, its log may end
   * at a time when it was the only voter, and Ratis then elects it without any call that the guard
   * could refuse. This runs before the leader's first entry, so closing the log here changes only
   * the term.
   */
  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    session.candidacy().leaderElected();
    context.forbearance().elected(Protos.node(leader), session.term(), session.inbound().silence());
    if (leader.equals(self.getPeerId()) && session.isBelowCommitBound()) {
      session.end("this voter may not lead until it has caught up");
      try {
        RatisInternals.stopEviction(session.log());
        session.log().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    try {
      context.highWater().leaderElected(leader.equals(self.getPeerId()), session.term());
    } catch (UncheckedIOException e) {
      session.end("the high-water mark cannot be written: " + e.getMessage());
    }
  }

  /** Ratis calls this before it closes the log, also when it closes itself. */
  @Override
  public void close() {
    RatisInternals.stopEviction(session.log());
  }

  @Override
  public void notifyLeaderReady() {
    context.listenerCalls().leading(session.term(), session::leads);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    session.inbound().leaderSeen();
    context.listenerCalls().following();
    session.quorum().settleReads();
  }
}
