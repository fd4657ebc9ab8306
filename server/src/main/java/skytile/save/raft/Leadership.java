package skytile.save.raft;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.cluster.Zones;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Voter;
import skytile.save.rejoin.VoterReport;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** What only a leader does. Nothing here blocks its caller. */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  private static final long ASIDE_NANOS = Timeouts.ANSWER.plus(Timeouts.LATE).toNanos();

  private final Session session;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final VoterSteps steps = new VoterSteps();
  private final CallThread callThread;
  private final SlowLeaderDetector slowness = new SlowLeaderDetector();
  private volatile long asideUntilNanos = System.nanoTime();

  Leadership(Session session) {
    this.session = session;
    this.callThread = new CallThread(session, "log-append");
    this.division = session.division();
  }

  CompletableFuture<LogPosition> append(byte[] entry) {
    long term = session.term();
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(calls.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .build();
    return submit(
            () -> {
              if (session.term() != term) {
                throw new IOException("the lead was lost");
              }
              return ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
            })
        .thenApply(reply -> new LogPosition(term, reply.getLogIndex()));
  }

  VoterReport.Role roleTowards(int asker) {
    if (!session.leads()) {
      return VoterReport.Role.FOLLOWER;
    }
    RaftConfiguration conf = division.getRaftConf();
    boolean wanted =
        conf.getLogEntryIndex() > session.log().getLastCommittedIndex()
            || conf.getPeer(Protos.id(asker)) != null
            || session.quorum().replicators().stream()
                .anyMatch(it -> Protos.node(it.getFollowerId()) == asker);
    return wanted ? VoterReport.Role.LEADER : VoterReport.Role.LEADER_WITHOUT_ASKER;
  }

  /** With no successor, it only steps down. */
  CompletableFuture<Void> handOver(@Nullable RaftPeerId successor) {
    var request =
        new TransferLeadershipRequest(
            client,
            division.getId(),
            division.getMemberId().getGroupId(),
            calls.incrementAndGet(),
            successor,
            Timeouts.SILENT.toMillis());
    return submit(() -> division.getRaftServer().transferLeadershipAsync(request))
        .thenAccept(_ -> {});
  }

  /**
   * Changes one voter at a time, so that every majority of the old shares a member with every
   * majority of the new. Ratis's joint consensus does not see to that: a leader that is elected
   * during a change drops the old voters at once.
   */
  CompletableFuture<Void> setVoters(List<Voter> wanted, Zones zones) {
    List<Voter> next = steps.next(voters(), wanted, zones, this::silenceMillis);
    return next.equals(wanted)
        ? change(wanted)
        : change(next).thenCompose(_ -> setVoters(wanted, zones));
  }

  List<Voter> voters() {
    return Protos.voters(division.getRaftConf().getCurrentPeers());
  }

  private CompletableFuture<Void> change(List<Voter> voters) {
    if (voters.stream().noneMatch(it -> Protos.id(it.id()).equals(division.getId()))) {
      return leaveChangeToOneOf(voters);
    }
    var request =
        new SetConfigurationRequest(
            client,
            division.getId(),
            division.getMemberId().getGroupId(),
            calls.incrementAndGet(),
            voters.stream().map(Protos::peer).toList());
    return submit(() -> division.getRaftServer().setConfigurationAsync(request))
        .thenAccept(_ -> {});
  }

  /**
   * A leader never removes itself. It would have the longest log and could not stand with it, so
   * after one more fault it would refuse the others a vote that they need.
   */
  private CompletableFuture<Void> leaveChangeToOneOf(List<Voter> staying) {
    return session.quorum().replicators().stream()
        .filter(it -> session.isAmongNewestVoters(it.getFollowerId()) && answers(it))
        .filter(it -> staying.stream().anyMatch(v -> Protos.id(v.id()).equals(it.getFollowerId())))
        .max(betterHeir())
        .map(successor -> handOver(successor.getFollowerId()))
        .orElseGet(() -> Futures.unavailable("no voter that stays can take over"))
        .thenCompose(_ -> Futures.unavailable("this node leaves, so the next leader does that"));
  }

  private Comparator<Replicator> betterHeir() {
    Deference deference = session.context().deference();
    return Comparator.comparing(
            (Replicator it) -> !deference.yields(Protos.node(it.getFollowerId())))
        .thenComparingLong(it -> it.getFollower().getMatchIndex());
  }

  /**
   * Gives up a lead that holds the others up, and is called ten times a second. Ratis notices a
   * lost majority only when it is idle, and commits nothing that the leader's own disk has not
   * synced.
   */
  void tick() {
    Quorum quorum = session.quorum();
    var ahead =
        quorum.replicators().stream().max(comparingLong(it -> it.getFollower().getMatchIndex()));
    if (!division.getInfo().isLeader() || ahead.isEmpty()) {
      slowness.idle();
      return;
    }
    SlowLeaderDetector.Cause cause =
        slowness.leading(
            session.log().getFlushIndex(),
            ahead.get().getFollower().getMatchIndex(),
            session.log().getLastCommittedIndex());
    if (quorum.isLost()) {
      var _ = handOver(null);
    } else if (cause == SlowLeaderDetector.Cause.DISK) {
      LOG.warn("handing over, because this node's disk is slower than its followers'");
      long flushed = session.log().getFlushIndex();
      Replicator heir =
          quorum.replicators().stream()
              .filter(it -> answers(it) && it.getFollower().getMatchIndex() >= flushed)
              .max(betterHeir())
              .orElseGet(ahead::get);
      var _ = handOver(heir.getFollowerId());
    } else if (cause == SlowLeaderDetector.Cause.LINK
        && quorum.othersAreMajority(Leadership::answers)) {
      // Ratis hands over only to a follower that holds every entry, which is what takes so long.
      LOG.warn("stepping aside, because this node's entries are slow to reach the others");
      asideUntilNanos = System.nanoTime() + ASIDE_NANOS;
      var _ = handOver(null);
    }
  }

  /**
   * Whether this node stays out of elections for now. Having just stepped aside, it has the longest
   * log, and would otherwise win again.
   */
  boolean standsAside() {
    return System.nanoTime() - asideUntilNanos < 0;
  }

  /** How long the voter has been silent; -1 for this node, so that it leaves last. */
  private long silenceMillis(Voter voter) {
    return session.quorum().replicators().stream()
        .filter(it -> Protos.node(it.getFollowerId()) == voter.id())
        .mapToLong(Leadership::silenceMillis)
        .findAny()
        .orElse(-1);
  }

  private static boolean answers(Replicator replicator) {
    return silenceMillis(replicator) < Timeouts.SILENT.toMillis();
  }

  private static long silenceMillis(Replicator replicator) {
    return replicator.silence().toMillis();
  }

  private CompletableFuture<RaftClientReply> submit(
      Callable<CompletableFuture<RaftClientReply>> request) {
    return callThread
        .submit(request)
        .handle(
            (reply, failure) -> {
              if (failure == null && reply.isSuccess()) {
                return reply;
              }
              Throwable cause = failure == null ? reply.getException() : Futures.cause(failure);
              throw new Unavailable("the log did not take it: " + cause);
            });
  }

  void close() {
    callThread.close();
    session.quorum().settleReads();
  }
}
