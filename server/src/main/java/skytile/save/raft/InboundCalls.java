package skytile.save.raft;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.NOT_LEADER;
import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import skytile.save.rejoin.Descent;
import skytile.save.rejoin.LogPosition;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Hands the other voters' calls to Ratis, all from one thread. Ratis checks an append's term under
 * its lock but appends outside it, so a vote on another thread could slip in between.
 */
final class InboundCalls {

  private final Session session;
  private final CallThread callThread;
  private final GrantedPreVote granted = new GrantedPreVote();

  /**
   * Completes when every earlier append is synced. Replies wait for it, because Ratis acknowledges
   * a repeated entry before its first copy is synced.
   */
  private CompletableFuture<?> written = CompletableFuture.completedFuture(true);

  private volatile long heardNanos = System.nanoTime();

  InboundCalls(Session session) {
    this.session = session;
    this.callThread = new CallThread(session, "log-inbound");
  }

  void leaderSeen() {
    granted.forget();
    session.context().forbearance().heardAfter(silence());
    heardNanos = System.nanoTime();
  }

  /** The time since a leader was last seen, or since the start. */
  Duration silence() {
    return Duration.ofNanos(System.nanoTime() - heardNanos);
  }

  /** Whether a call of this descent may reach Raft. If it is a later one, its next call may. */
  boolean admits(Descent theirs) {
    Descent own = session.descent();
    if (!own.includes(theirs)) {
      var _ =
          callThread.submit(
              () -> {
                session.adopt(theirs);
                return CompletableFuture.completedFuture(true);
              });
      return false;
    }
    return theirs.includes(own);
  }

  CompletableFuture<byte[]> heartbeat(RaftCalls.Heartbeat call) {
    session.leaderCalled();
    var request = Protos.parse(AppendEntriesRequestProto.parser(), call.request());
    return callThread.submit(
        () -> append(request).thenApply(reply -> promised(reply, LogPosition.NONE)));
  }

  CompletableFuture<byte[]> entries(RaftCalls.Entries call) {
    session.leaderCalled();
    var request = Protos.parse(AppendEntriesRequestProto.parser(), call.request());
    return callThread.submit(() -> write(request));
  }

  private CompletableFuture<byte[]> write(AppendEntriesRequestProto request) throws IOException {
    requireNoCommitGivenUp(request);
    int count = request.getEntriesCount();
    LogPosition end =
        count == 0
            ? Protos.position(TermIndex.valueOf(request.getPreviousLog()))
            : Protos.position(request.getEntries(count - 1));
    CompletableFuture<AppendEntriesReplyProto> reply =
        append(isRepeat(request, end) ? asProbe(request) : request)
            .thenCombine(written, (answer, _) -> answer);
    written = reply;
    return reply.thenApply(
        answer -> {
          if (answer.getResult() != SUCCESS) {
            return promised(answer, LogPosition.NONE);
          }
          if (session.log().getFlushIndex()
              < end.index()) { // after a truncation, Ratis replies before the sync
            throw new Unavailable(end + " is not synced yet");
          }
          return promised(answer, end);
        });
  }

  private boolean isRepeat(AppendEntriesRequestProto request, LogPosition end) {
    return request.getEntriesCount() > 0
        && session.positionAt(end.index()).equals(Optional.of(end));
  }

  /**
   * Turns entries that the log already holds into an empty probe. If Ratis were given them again,
   * it would forget any later change of the voters.
   */
  private static AppendEntriesRequestProto asProbe(AppendEntriesRequestProto request) {
    TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
    return request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build();
  }

  /**
   * Stops the node if the leader contradicts an entry that it has committed, which happens only
   * after go-on. Ratis never truncates below its commit index, and would refuse that leader for
   * ever.
   */
  private void requireNoCommitGivenUp(AppendEntriesRequestProto request) {
    LogPosition theirs = Protos.position(TermIndex.valueOf(request.getPreviousLog()));
    if (theirs.index() <= session.log().getLastCommittedIndex()
        && request.getLeaderTerm() >= session.term()
        && session.positionAt(theirs.index()).filter(own -> !own.equals(theirs)).isPresent()) {
      session.context().listenerCalls().givenUp();
    }
  }

  private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request)
      throws IOException {
    return ((RaftServerAsynchronousProtocol) session.division())
        .appendEntriesAsync(request)
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                throw broken(Futures.cause(failure));
              }
              if (reply.getResult() != NOT_LEADER) {
                leaderSeen();
              }
              return reply;
            });
  }

  private byte[] promised(AppendEntriesReplyProto reply, LogPosition held) {
    try {
      session.promise(reply.getTerm(), held);
      return reply.toByteArray();
    } catch (IOException | UncheckedIOException e) {
      throw broken(e);
    }
  }

  private Unavailable broken(Throwable cause) {
    session.end("the log cannot be written: " + cause.getMessage());
    return new Unavailable("the log cannot be written");
  }

  CompletableFuture<byte[]> vote(RaftCalls.Vote call) {
    var request = Protos.parse(RequestVoteRequestProto.parser(), call.request());
    return callThread.submit(
        () -> {
          LogPosition theirs = Protos.position(TermIndex.valueOf(request.getCandidateLastEntry()));
          if (theirs.isBelow(session.last())) {
            session.context().deference().sawShorterLog();
          }
          if (theirs.isBelow(session.commitBound())) {
            return Futures.unavailable("the candidate's log lacks " + session.commitBound());
          }
          int candidate =
              Protos.node(RaftPeerId.valueOf(request.getServerRequest().getRequestorId()));
          if (request.getPreVote() && session.candidacy().backsAnotherThan(candidate)) {
            return Futures.unavailable("this voter's disk is slow, and it backs another");
          }
          if (request.getPreVote() && session.awaitsLeaderOtherThan(candidate)) {
            return Futures.unavailable("this voter gives its leader more time");
          }
          if (request.getPreVote()
              && !session.holdsBack()
              && session.timer().outranks(candidate, theirs, session.last())) {
            return Futures.unavailable("this voter is standing itself");
          }
          // Otherwise Ratis refuses a newcomer, and so tells it this voter's term.
          boolean lends =
              isNewcomer(candidate, theirs)
                  && (request.getPreVote()
                      || session
                          .lentVote()
                          .lend(candidate, request.getCandidateTerm(), session.term()));
          if (!lends
              && !request.getPreVote()
              && session.lentVote().isLent(request.getCandidateTerm())) {
            return Futures.unavailable("this voter has voted for another");
          }
          long startNanos = System.nanoTime();
          RequestVoteReplyProto reply = ratis().requestVote(lends ? inKnownName(request) : request);
          if (request.getPreVote()) {
            reply = reconsidered(reply, candidate, theirs);
          }
          if (reply.getServerReply().getSuccess()) {
            session.timer().stop();
          }
          session.promise(reply.getTerm(), LogPosition.NONE);
          if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
            session
                .candidacy()
                .votedFor(
                    candidate, reply.getTerm(), Duration.ofNanos(System.nanoTime() - startNanos));
          }
          return CompletableFuture.completedFuture(reply.toByteArray());
        });
  }

  private RequestVoteReplyProto reconsidered(
      RequestVoteReplyProto preVote, int candidate, LogPosition theirs) {
    var reply = preVote.toBuilder();
    if (preVote.getServerReply().getSuccess()
        || (granted.isOutdoneBy(preVote.getTerm(), candidate, theirs)
            && session.division().getInfo().isFollower()
            && session.isAmongNewestVoters(Protos.id(candidate)))) {
      granted.note(preVote.getTerm(), candidate, theirs);
      reply.getServerReplyBuilder().setSuccess(true);
    }
    return reply.build();
  }

  /** A lone voter needs no votes to lead, so nothing could keep it from using one it has lent. */
  private boolean isNewcomer(int candidate, LogPosition theirs) {
    return !session.isAmongNewestVoters(Protos.id(candidate))
        && session.last().isBelow(theirs)
        && !(session.isLoneVoter() && session.isAmongNewestVoters(session.division().getId()));
  }

  /** See {@link LentVote}. */
  private RequestVoteRequestProto inKnownName(RequestVoteRequestProto request) {
    RaftPeerId self = session.division().getId();
    RaftPeerId known =
        session.isAmongNewestVoters(self)
            ? self
            : session.division().getRaftConf().getCurrentPeers().iterator().next().getId();
    var asked = request.toBuilder();
    asked.getServerRequestBuilder().setRequestorId(known.toByteString());
    return asked.build();
  }

  CompletableFuture<byte[]> stand(RaftCalls.Stand call) {
    var request = Protos.parse(StartLeaderElectionRequestProto.parser(), call.request());
    return callThread.submit(
        () ->
            CompletableFuture.completedFuture(ratis().startLeaderElection(request).toByteArray()));
  }

  /**
   * Takes the leader's snapshot in place of a log that lacks its position. That position is
   * committed, so the snapshot covers every committed entry that such a log holds.
   */
  CompletableFuture<Boolean> install(RaftCalls.Install call) {
    LogPosition at = call.snapshot().position();
    return callThread.submit(
        () -> {
          boolean needed =
              call.cluster().equals(session.context().settings().cluster().toString())
                  && session.base().index() < at.index()
                  && !session.positionAt(at.index()).equals(Optional.of(at));
          String reason = "the leader has trimmed its log, and sent its snapshot of " + at;
          return CompletableFuture.completedFuture(
              needed
                  && session
                      .ending()
                      .complete(new Session.Ending(reason, Optional.of(call.snapshot()))));
        });
  }

  private RaftServerProtocol ratis() {
    return (RaftServerProtocol) session.division();
  }

  void close() {
    callThread.close();
  }
}
