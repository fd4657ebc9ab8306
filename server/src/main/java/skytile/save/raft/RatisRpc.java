package skytile.save.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Voter;

/** Carries Ratis's calls over the nodes' own network, so that the guard sees every one. */
final class RatisRpc implements ServerFactory, RaftServerRpc {
  /** Public because Ratis instantiates it by name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), RatisRpc.class);
    }
  }

  private static final Duration PATIENCE = Timeouts.ANSWER.plus(Timeouts.LATE);

  private final Session session;
  private final Ballots ballots;
  private final Map<Integer, RequestVoteReplyProto> lastVotes = new ConcurrentHashMap<>();

  RatisRpc(Session session) {
    this.session = session;
    this.ballots =
        new Ballots(
            () -> session.division().getRaftConf().getCurrentPeers().size(),
            node ->
                session.candidacy().hasStood()
                    || session.context().peers().distances().isNear(node),
            (node, request) ->
                call(
                        node,
                        new RaftCalls.Vote(request.toByteArray(), Optional.of(session.descent())))
                    .thenApply(reply -> noteVote(node, reply)));
  }

  private RequestVoteReplyProto noteVote(int node, byte[] reply) {
    RequestVoteReplyProto vote = Protos.parse(RequestVoteReplyProto.parser(), reply);
    lastVotes.put(node, vote);
    return vote;
  }

  Parameters parameters() {
    Parameters parameters = new Parameters();
    parameters.put(getRpcType().name(), this, RatisRpc.class);
    return parameters;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (session.isBelowCommitBound()) {
      throw new IOException("this voter does not stand until it has caught up");
    }
    if (session.leadership().standsAside() || (request.getPreVote() && session.holdsBack())) {
      throw new IOException("this voter leaves the lead to another");
    }
    if (request.getPreVote()
        && session.candidacy().backsAnotherThan(session.context().settings().self().id())) {
      throw new IOException("this voter's disk is slow, and it backs another");
    }
    if (!request.getPreVote()) {
      if (!session.lentVote().keep(request.getCandidateTerm())) {
        throw new IOException("this voter has voted for another");
      }
      session.candidacy().stoodIn(request.getCandidateTerm());
    }
    session.promise(request.getCandidateTerm(), LogPosition.NONE);
    return await(ballots.ask(receiver(request.getServerRequest()), request));
  }

  void forgetPreVotes() {
    ballots.forget();
  }

  /**
   * Asks for pre-votes as Ratis would, and on a majority has Ratis call an election, as it does in
   * a hand-over. Ratis asks for and counts the real votes itself. It does not block.
   */
  void stand() {
    RaftServer.Division division = session.division();
    long term = session.term();
    TermIndexProto last = Protos.termIndex(session.last()).toProto();
    Collection<RaftPeer> voters = division.getRaftConf().getCurrentPeers();
    AtomicInteger lacking = new AtomicInteger(voters.size() / 2);
    for (RaftPeer voter : voters) {
      if (!voter.getId().equals(division.getId())) {
        var preVote =
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(header(division.getId(), voter.getId()))
                .setCandidateTerm(term)
                .setCandidateLastEntry(last)
                .setPreVote(true)
                .build();
        Thread.ofPlatform()
            .daemon()
            .name("pre-vote")
            .start(
                () -> {
                  if (isGranted(preVote)
                      && lacking.decrementAndGet() == 0
                      && !session.timer().hasGivenWay()) {
                    callElection(term, last);
                  }
                });
      }
    }
  }

  private boolean isGranted(RequestVoteRequestProto preVote) {
    try {
      return requestVote(preVote).getServerReply().getSuccess();
    } catch (IOException | RuntimeException refusedOrClosing) {
      return false;
    }
  }

  /** Ratis takes the order only in its leader's name. */
  private void callElection(long term, TermIndexProto last) {
    DivisionInfo info = session.division().getInfo();
    RaftPeerId leader = info.getLeaderId();
    if (leader != null && info.isFollower() && session.term() == term) {
      var order =
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(header(leader, session.division().getId()))
              .setLeaderLastEntry(last);
      var _ =
          session
              .inbound()
              .stand(
                  new RaftCalls.Stand(order.build().toByteArray(), Optional.of(session.descent())));
    }
  }

  private RaftRpcRequestProto header(RaftPeerId from, RaftPeerId to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(from.toByteString())
        .setReplyId(to.toByteString())
        .setRaftGroupId(
            ProtoUtils.toRaftGroupIdProtoBuilder(session.division().getMemberId().getGroupId()))
        .build();
  }

  /**
   * Reports a failed call as a refusal. If this threw, Ratis would never end the hand-over, and
   * would go on leading while it refused every entry.
   */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    try {
      return StartLeaderElectionReplyProto.parseFrom(
          await(
              call(
                  receiver(request.getServerRequest()),
                  new RaftCalls.Stand(request.toByteArray(), Optional.of(session.descent())))));
    } catch (IOException _) {
      return StartLeaderElectionReplyProto.getDefaultInstance();
    }
  }

  private static int receiver(RaftRpcRequestProto header) {
    return Protos.node(RaftPeerId.valueOf(header.getReplyId()));
  }

  private CompletableFuture<byte[]> call(int node, Request<byte[]> request) {
    return session.context().peers().call(node, request, PATIENCE);
  }

  private static <T> T await(CompletableFuture<T> reply) throws IOException {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw IOUtils.toIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw IOUtils.toInterruptedIOException("the election is over", e);
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    Optional<LogPosition> atVote =
        Optional.ofNullable(lastVotes.get(Protos.node(follower.getId())))
            .filter(vote -> vote.getTerm() == server.getInfo().getCurrentTerm())
            .filter(vote -> vote.getLastEntry().getTerm() > 0)
            .map(vote -> Protos.position(TermIndex.valueOf(vote.getLastEntry())));
    return new Replicator(session, server, leader, follower, atVote);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("the replicator sends entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("the replicator sends snapshots");
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    session.context().peers().learn(Protos.voters(peers).stream().map(Voter::asPeer).toList());
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    Voter self = session.context().settings().voter();
    return InetSocketAddress.createUnresolved(self.host(), self.logPort());
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  // The network outlives each server, and mends its own connections.

  @Override
  public void start() {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
