package skytile.save.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Asks for a candidate's votes. Ratis drops a vote that a slow disk syncs after the election's
 * timeout, and then needs another sync for the next term. So the voters are asked for the coming
 * term's vote as soon as a majority has granted the pre-vote, and Ratis hears of a pre-vote only
 * when that vote is synced. A pre-vote may time out for free, and the election that follows needs
 * no disk at the voter.
 *
 * <p>This is safe because the early vote is never counted. Ratis asks for it again, and the voter
 * then judges the candidate's log afresh. It waits for the majority because it raises the voter's
 * term, which would void a slow vote for a rival, or later depose a leader.
 *
 * <p>The early vote costs a round trip. So a far voter is asked for it only once an election has
 * failed.
 */
final class Ballots {
  private record Early(long term, CompletableFuture<RequestVoteReplyProto> preVote) {
    boolean mayGrant(long inTerm) {
      return term == inTerm
          && !preVote.isCompletedExceptionally()
          && (!preVote.isDone() || isGranted(preVote.join()));
    }
  }

  /** Who has granted the pre-vote that is asked in this term. */
  private record Support(long term, Set<Integer> voters, CompletableFuture<Boolean> majority) {
    Support(long term) {
      this(term, ConcurrentHashMap.newKeySet(), new CompletableFuture<>());
    }
  }

  private static final Support NO_SUPPORT = new Support(-1);

  private final IntSupplier voterCount;
  private final IntPredicate asksEarly;
  private final BiFunction<
          Integer, RequestVoteRequestProto, CompletableFuture<RequestVoteReplyProto>>
      send;
  private final Map<Integer, Early> early = new HashMap<>();
  private Support support = NO_SUPPORT;

  Ballots(
      IntSupplier voterCount,
      IntPredicate asksEarly,
      BiFunction<Integer, RequestVoteRequestProto, CompletableFuture<RequestVoteReplyProto>> send) {
    this.voterCount = voterCount;
    this.asksEarly = asksEarly;
    this.send = send;
  }

  synchronized CompletableFuture<RequestVoteReplyProto> ask(
      int node, RequestVoteRequestProto request) {
    if (!request.getPreVote()) {
      return send.apply(node, request);
    }
    long term = request.getCandidateTerm();
    support = support.term() == term ? support : new Support(term);
    return early
        .compute(
            node,
            (_, last) ->
                last != null && last.mayGrant(term)
                    ? last
                    : new Early(term, askEarly(node, request, support)))
        .preVote();
  }

  /** A leader has been heard, so earlier pre-votes must not add up with later ones. */
  synchronized void forget() {
    early.clear();
    support = NO_SUPPORT;
  }

  private CompletableFuture<RequestVoteReplyProto> askEarly(
      int node, RequestVoteRequestProto preVote, Support among) {
    RequestVoteRequestProto vote =
        preVote.toBuilder()
            .setPreVote(false)
            .setCandidateTerm(preVote.getCandidateTerm() + 1)
            .build();
    return send.apply(node, preVote)
        .thenCompose(
            first ->
                isGranted(first)
                    ? majority(among, node)
                        .thenCompose(
                            _ ->
                                asksEarly.test(node)
                                    ? send.apply(node, vote)
                                    : completedFuture(first))
                        .thenApply(second -> isGranted(second) ? first : second)
                    : completedFuture(first));
  }

  private CompletableFuture<Boolean> majority(Support among, int newcomer) {
    among.voters().add(newcomer);
    if (among.voters().size() >= voterCount.getAsInt() / 2) {
      among.majority().complete(true);
    }
    return among.majority();
  }

  private static boolean isGranted(RequestVoteReplyProto reply) {
    return reply.getServerReply().getSuccess();
  }
}
