package skytile.save.rejoin;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import skytile.cluster.GivenUp;
import skytile.save.log.ReplicatedLog;
import skytile.save.rejoin.Verdict.Grounds;
import skytile.save.rejoin.VoterReport.Role;

/**
 * Decides whether a voter that starts may take part in Raft.
 *
 * <p>Raft is safe only if a voter remembers three promises: its term, its vote in that term, and
 * the entries that it acknowledged. A folder may come back empty, older or damaged, and need not
 * look it. So a voter answers no Raft call until it has bounds on all three from elsewhere. It then
 * takes a term no lower than any that it promised, spends its vote in that term, and votes as if
 * its log reached a commit bound that is no lower than any entry committed with its help. To the
 * others that is a voter who forgot nothing. Every report here was asked for after the voter fell
 * silent.
 *
 * <p><b>The others went on.</b> A majority without this voter committed a new entry in term T. All
 * that was committed before lies below that entry, so it serves as the commit bound. A candidate
 * that still holds one of this voter's old votes, in a term above T, cannot win: its majority
 * shares a member with that one, who took the entry first and so refuses a log from before it.
 *
 * <p><b>All the others vouched.</b> Each promise was made to another voter, who had by then reached
 * that term and held those entries. So the highest term and the best position among all of them are
 * the bounds. A majority would not do, for it may leave out the one voter that knows. A voter that
 * is itself catching up hands on its commit bound.
 *
 * <p>That holds unless a whole quorum has forgotten. So a voter is <b>accounted for</b> when it
 * runs or has a current high-water mark, and the best log covers what it promised. If those that
 * are not could form a quorum, they may have committed an entry that nobody else saw. After a power
 * cut that is every voter, and their folders are taken at their word. They are not if one of them
 * is blank or fails to read, for a single old copy beside it would then lose the entry, or if a
 * quorum of them is cut short.
 *
 * <p><b>Only the process restarted.</b> The {@link HighWaterMark} was raised before each promise,
 * so it is the bounds. It is trusted only for the folder that it was kept for, and only if no peer
 * has seen a later start, which would mean that the voter has run somewhere else since. A voter
 * whose log reads short of its high-water mark takes the high-water mark as its commit bound, once
 * a peer can refill it.
 *
 * <p><b>A lone voter</b> has no others, but its folder may be from before the cluster grew. So its
 * witnesses, the nodes that may have become voters since, must all answer in their place.
 *
 * <p><b>Rivals</b> never vouch for each other, since terms say nothing across a {@link Rivalry}. A
 * voter leaves its own history only for a leader that an operator's go-on has put in its place.
 */
public final class Guard {

  private static final String REMEDY =
      " If that cannot be mended, `skytile go-on` goes on with what is left. It loses nothing if a"
          + " majority of the voters run on their own data folders, none of them restored or"
          + " damaged. Otherwise it may lose saved exposures.";

  /** A go-on begins at a random term in the first half of its stretch, and so shares none. */
  private static final long GO_ON_TERMS = ReplicatedLog.TERMS_A_GO_ON / 2;

  private final LogStanding own;
  private final HighWaterMark highWater;
  private final List<VoterReport> reports;
  private final List<Integer> heard;
  private final LogStanding best;
  private final long starts;
  private final int witnessCount;
  private final List<Voter> unheardWitnesses;
  private final Optional<Rivalry> rivalry;
  private final RandomGenerator random;

  /**
   * The high-water mark is {@link HighWaterMark#NONE} for a voter that is running, and needs none.
   *
   * @param witnesses the other nodes that may have become voters
   */
  public Guard(
      LogStanding stored,
      HighWaterMark highWater,
      List<VoterReport> reports,
      List<Voter> witnesses,
      RandomGenerator random) {
    long seen =
        reports.stream().mapToLong(VoterReport::askerStarts).reduce(stored.starts(), Math::max);
    this.own =
        stored.with(
            highWater,
            highWater.starts() >= seen && stored.descent().hasBeenThrough(highWater.order()));
    this.highWater = highWater;
    this.random = random;
    this.reports =
        reports.stream()
            .filter(it -> !own.isLoneVoter() || !Rivalry.overrules(own, it.standing()))
            .toList();
    this.heard = reports.stream().map(it -> it.standing().node()).toList();
    this.witnessCount = witnesses.size();
    this.unheardWitnesses = witnesses.stream().filter(it -> !heard.contains(it.id())).toList();
    this.rivalry = Rivalry.among(everyone().toList(), LogStanding::descent);
    this.best = everyone().max(comparing(LogStanding::log)).orElseThrow();
    this.starts = Math.max(seen, highWater.starts());
  }

  /** The voters of the best log that was heard of. */
  public List<Voter> voters() {
    return best.voters();
  }

  /** The node that holds the best log. */
  public int bestNode() {
    return best.node();
  }

  /** Whether that node's standing is among those that were heard of. */
  public boolean hasHeard(int node) {
    return node == own.node() || heard.contains(node);
  }

  /** A leader that could commit an entry for this node. */
  public Optional<Integer> leader() {
    return leading().map(LogStanding::node);
  }

  private Optional<LogStanding> leading() {
    return withRole(Role.LEADER).filter(this::mayFollow).max(comparingLong(LogStanding::term));
  }

  private boolean mayFollow(LogStanding leader) {
    return !Rivalry.between(leader, own) || Rivalry.overrules(leader, own) || !own.hasLog();
  }

  /** Why a voter that takes part must stop, and ask to be let in again. */
  public Optional<String> reasonToLeave() {
    if (dismissal().isPresent()) {
      return Optional.of("this node is no longer a voter");
    }
    if (leading().filter(it -> Rivalry.between(it, own)).isPresent()) {
      return Optional.of("the others have gone on with another history");
    }
    return rivalry.filter(_ -> own.isLoneVoter()).map(Rivalry::advice);
  }

  /** This node's descent, with the breaks that it has merely missed. */
  public Descent descent() {
    return rivalry.isPresent() ? own.descent() : allBreaks();
  }

  private Descent allBreaks() {
    return own.descent().and(everyone().flatMap(it -> it.breaks().stream()).toList());
  }

  /** Present if this node is no voter, and nobody is making it one. */
  public Optional<Verdict.Idle> dismissal() {
    if (leader().isPresent()) {
      return Optional.empty();
    }
    if (withRole(Role.LEADER_WITHOUT_ASKER)
        .anyMatch(
            it ->
                Rivalry.overrules(it, own) && (rivalry.isPresent() || !best.counts(own.node())))) {
      return Optional.of(new Verdict.Idle(true, true));
    }
    if (rivalry.isPresent() ? own.hasLog() || own.counts(own.node()) : best.counts(own.node())) {
      return Optional.empty();
    }
    boolean certain =
        withRole(Role.LEADER_WITHOUT_ASKER)
            .anyMatch(it -> it.term() >= best.term() && !it.log().isBelow(own.log()));
    return Optional.of(new Verdict.Idle(certain, false));
  }

  /** This node's standing, as it should report it while it waits. */
  public LogStanding standing() {
    return own;
  }

  /**
   * The verdict, with no operator.
   *
   * @param folder the identity of the log's folder
   * @param entry what a leader committed for this node, on being asked after the reports
   */
  public Verdict decide(String folder, Optional<LogPosition> entry) {
    long term = Math.max(own.term(), highWater.term());
    if (entry.isPresent()) {
      return follow(leading().orElseThrow(), entry.get(), term);
    }
    if (dismissal().isPresent()) {
      return dismissal().get();
    }
    boolean sameFolder =
        own.promised().isPresent() && highWater.folder().equals(folder) && knowsDescent();
    boolean forgotNothing = sameFolder && !own.log().isBelow(highWater.held());
    if (rivalry.isPresent()) {
      return forgotNothing && !own.isLoneVoter()
          ? enter(Grounds.ONLY_THE_PROCESS_RESTARTED, term, own.commitBound(), own.descent(), false)
          : new Verdict.Wait(rivalry.get().advice());
    }
    List<Voter> awaited = voters().size() == 1 ? unheardWitnesses : silent();
    boolean allAnswered = best.counts(own.node()) && awaited.isEmpty();
    LogPosition vouched = best.log().max(highest(LogStanding::commitBound));
    if (allAnswered && (!best.hasLog() || best.log().isBelow(vouched))) {
      return new Verdict.Wait(loss(vouched));
    }
    if (forgotNothing) {
      return enter(Grounds.ONLY_THE_PROCESS_RESTARTED, term, own.commitBound());
    }
    if (allAnswered) {
      return doubt()
          .<Verdict>map(
              reason ->
                  new Verdict.Wait(
                      isNew() && everyone().noneMatch(LogStanding::cutShort)
                          ? unfounded()
                          : reason))
          .orElseGet(() -> vouchedFor(Math.max(term, highestTerm()), vouched));
    }
    if (sameFolder && !best.log().isBelow(highWater.held())) {
      return enter(
          Grounds.ONLY_THE_PROCESS_RESTARTED, term, own.commitBound().max(highWater.held()));
    }
    if (isNew() && !awaited.isEmpty()) {
      return new Verdict.Wait(
          ("waiting for %s, because a new cluster begins only once all of its first voters have"
                  + " started. If one of them never will, and the cluster has never run, `skytile"
                  + " go-on` begins without it and loses nothing.")
              .formatted(names(awaited)));
    }
    return new Verdict.Wait(
        awaited.isEmpty()
            ? "waiting for the leader to add this node as a voter"
            : "waiting for "
                + names(awaited)
                + ", because this voter cannot prove that its log is as it last left it, and "
                + (voters().size() == 1
                    ? "the cluster may have gained voters since."
                    : "only all the other voters, or a leader, can vouch for it.")
                + REMEDY);
  }

  /** A voter that has lost its own record would enter as unbroken, and so as the others' rival. */
  private boolean knowsDescent() {
    return silent().isEmpty()
        || everyone().anyMatch(it -> it.starts() > 0 || !it.breaks().isEmpty());
  }

  /** What a voter promised within a rival history means nothing in the leader's. */
  private Verdict follow(LogStanding leader, LogPosition entry, long term) {
    return Rivalry.between(leader, own)
        ? enter(Grounds.OTHERS_WENT_ON, entry.term(), entry, leader.descent(), true)
        : enter(
            Grounds.OTHERS_WENT_ON,
            term,
            own.commitBound().max(entry),
            own.descent().and(leader.breaks()),
            false);
  }

  /** A lone voter may have witnesses that it does not know of, so its start is a break. */
  private Verdict vouchedFor(long term, LogPosition commitBound) {
    Descent next = voters().size() == 1 ? broken(term, false) : descent();
    return enter(Grounds.ALL_VOUCHED, term, commitBound, next, false);
  }

  private Descent broken(long term, boolean ordered) {
    long id = random.nextLong(1, Long.MAX_VALUE);
    return allBreaks().and(List.of(new Descent.Break(id, best.log(), term, ordered)));
  }

  /** The silent voters, and for a lone voter the silent nodes that may have become voters. */
  public List<Integer> passedOver() {
    return (voters().size() == 1 ? unheardWitnesses : silent()).stream().map(Voter::id).toList();
  }

  /** The verdict once an operator accepts the loss of whatever these nodes alone hold. */
  public Verdict overrule(GivenUp without) {
    Optional<Rivalry> written =
        Rivalry.among(everyone().toList(), it -> it.descent().writtenBy(it.log()));
    if (written.isPresent()) {
      return new Verdict.Wait(written.get().advice());
    }
    if (!best.counts(own.node())) {
      return new Verdict.Idle(false, false);
    }
    if (!best.hasLog()) {
      return new Verdict.Wait("no voter that answers has any log");
    }
    boolean isShort = best.log().isBelow(highest(LogStanding::commitBound));
    // What a lone voter's log lacks may be the entry that added the others.
    boolean mayHaveGrown = isShort && voters().size() == 1;
    List<Voter> absent = mayHaveGrown ? unheardWitnesses : silent();
    boolean goesOnAlone = !isShort && isLastOfTwo();
    if (!goesOnAlone && 2 * absent.size() >= voters().size() + (mayHaveGrown ? witnessCount : 0)) {
      return new Verdict.Wait(
          "a majority of the voters must be running, if only with empty folders, and "
              + names(absent)
              + " did not answer");
    }
    List<Voter> unread =
        votersAmong(
            everyone().toList(),
            it -> it.unread() && (isUnaccounted(it) || best.log().isBelow(it.commitBound())));
    List<Voter> sound = votersAmong(everyone().toList(), it -> !it.cutShort() && !isBlank(it));
    // A log that lacks whole files looks sound, but for its commit bound.
    boolean mayLose = 2 * sound.size() <= voters().size() || isShort;
    if (!unread.isEmpty() && mayLose) {
      return new Verdict.Wait(
          ("reads of the log of %s fail, and it may hold more than the others. Its own status names"
                  + " the file. Mend that disk. If the file is beyond repair, move it away, or put"
                  + " a copy of what still reads in its place, and run go-on again")
              .formatted(names(unread)));
    }
    Optional<String> unnamed = without.refusal(passedOver());
    if (unnamed.isPresent()) {
      return new Verdict.Wait(unnamed.get());
    }
    // This outranks a silent voter's term, unless that has been through a go-on and is a rival.
    long term =
        (ReplicatedLog.goOns(highestTerm()) + 1) * ReplicatedLog.TERMS_A_GO_ON
            + random.nextLong(GO_ON_TERMS);
    return new Verdict.Enter(
        Grounds.OPERATOR,
        term,
        best.log(),
        starts + 1,
        goesOnAlone ? voters(id -> id == own.node()) : voters(),
        broken(term, true).breaks(),
        false);
  }

  /**
   * Two voters commit nothing without each other, so a whole log of either has everything. But its
   * folder may be from before the cluster grew, so every other node must have answered. If both
   * voters are told to go on alone, their breaks make rivals of them.
   */
  private boolean isLastOfTwo() {
    List<Integer> silent = silent().stream().map(Voter::id).toList();
    return voters().size() == 2
        && silent.size() == 1
        && best.node() == own.node()
        && !own.cutShort()
        && unheardWitnesses.stream().allMatch(it -> silent.contains(it.id()));
  }

  /**
   * Follows another node's {@link #overrule}, unless the cluster has since moved past it. The log
   * that goes on may not answer just now, so the voters are the order's.
   */
  public Optional<Verdict> obey(Verdict.Enter order) {
    return highestTerm() > order.term()
        ? Optional.empty()
        : Optional.of(
            new Verdict.Enter(
                Grounds.OPERATOR,
                order.term(),
                order.commitBound(),
                starts + 1,
                order.voters(),
                own.descent().and(order.breaks()).breaks(),
                false));
  }

  /** Why a voter that is in has no leader. */
  public String whyNoLeader() {
    if (rivalry.isPresent()) {
      return rivalry.get().advice();
    }
    LogPosition commitBound = highest(LogStanding::commitBound);
    if (silent().isEmpty() && best.log().isBelow(commitBound)) {
      return loss(commitBound);
    }
    List<Voter> outside = voters(id -> withRole(Role.OUTSIDE).anyMatch(it -> it.node() == id));
    return "waiting for a leader"
        + (silent().isEmpty() ? "" : "; no answer from " + names(silent()))
        + (outside.isEmpty() ? "" : "; not let back in yet: " + names(outside))
        + (best.log().isBelow(commitBound) ? "; no voter that answers holds " + commitBound : "")
        + (isLastOfTwo() && !best.log().isBelow(commitBound)
            ? ("; the log has only two voters, and needs both. If that node is gone for good, run"
                    + " `skytile go-on --accept-loss --without %s`")
                .formatted(silent().getFirst().id())
            : "");
  }

  /** Why the voters cannot vouch for each other, although all of them answer. */
  private Optional<String> doubt() {
    List<LogStanding> unaccounted =
        everyone().filter(it -> best.counts(it.node())).filter(this::isUnaccounted).toList();
    List<Voter> cutShort = votersAmong(unaccounted, LogStanding::cutShort);
    List<Voter> blank = votersAmong(unaccounted, this::isBlank);
    int quorum = voters().size() / 2 + 1;
    boolean anyUnread = unaccounted.stream().anyMatch(LogStanding::unread);
    if (cutShort.size() >= quorum || (anyUnread && unaccounted.size() >= quorum)) {
      return Optional.of(
          "waiting for the logs of %s to read in full, because no other voter may hold their last entries.%s"
              .formatted(names(cutShort), REMEDY));
    }
    if (!blank.isEmpty() && unaccounted.size() >= quorum) {
      return Optional.of(
          ("%s came back without a log, and none of %s can prove what it acknowledged. Bring back"
                  + " the lost data folder.%s")
              .formatted(names(blank), names(votersAmong(unaccounted, _ -> true)), REMEDY));
    }
    return Optional.empty();
  }

  /** Whether it may have acknowledged more than the best log holds. */
  private boolean isUnaccounted(LogStanding voter) {
    return voter.promised().map(best.log()::isBelow).orElse(true);
  }

  /** Whether the best log is just founded, and nobody that answers was ever let in. */
  private boolean isNew() {
    return best.log().equals(LogPosition.FOUNDING) && everyone().allMatch(it -> it.starts() == 0);
  }

  private String unfounded() {
    return ("the cluster is new, and %s has no log. Stop it, run `skytile cluster found` there, and"
            + " start it.")
        .formatted(names(votersAmong(everyone().toList(), it -> !it.hasLog())));
  }

  /** Whether it is empty, or was founded again after the cluster had run. */
  private boolean isBlank(LogStanding voter) {
    boolean onlyFounded =
        voter.log().equals(LogPosition.FOUNDING) && voter.log().isBelow(best.log());
    return voter.starts() == 0 && (!voter.hasLog() || onlyFounded);
  }

  private List<Voter> votersAmong(List<LogStanding> some, Predicate<LogStanding> which) {
    return voters(id -> some.stream().filter(which).anyMatch(it -> it.node() == id));
  }

  private String loss(LogPosition commitBound) {
    return best.hasLog()
        ? "the log once reached %s, but the best that any voter now holds is %s. Bring back a newer folder.%s"
            .formatted(commitBound, best.log(), REMEDY)
        : "no voter has a log. Bring back a voter's data folder, or restore a backup into a new"
            + " cluster. `skytile cluster replan` makes one from this cluster's plan.";
  }

  private Verdict enter(Grounds grounds, long term, LogPosition commitBound) {
    return enter(grounds, term, commitBound, descent(), false);
  }

  private Verdict enter(
      Grounds grounds, long term, LogPosition commitBound, Descent next, boolean givesUp) {
    List<Voter> voters = givesUp ? leading().orElseThrow().voters() : voters();
    return new Verdict.Enter(
        grounds,
        Math.max(term, commitBound.term()),
        commitBound,
        starts + 1,
        voters,
        next.breaks(),
        givesUp);
  }

  private long highestTerm() {
    return everyone().mapToLong(LogStanding::term).max().orElseThrow();
  }

  private LogPosition highest(Function<LogStanding, LogPosition> of) {
    return everyone()
        .filter(it -> best.counts(it.node()))
        .map(of)
        .reduce(own.commitBound(), LogPosition::max);
  }

  private List<Voter> silent() {
    return voters(id -> everyone().noneMatch(it -> it.node() == id));
  }

  private List<Voter> voters(IntPredicate which) {
    return voters().stream().filter(voter -> which.test(voter.id())).toList();
  }

  private Stream<LogStanding> everyone() {
    return Stream.concat(reports.stream().map(VoterReport::standing), Stream.of(own));
  }

  private Stream<LogStanding> withRole(Role role) {
    return reports.stream().filter(report -> report.role() == role).map(VoterReport::standing);
  }

  private static String names(List<Voter> voters) {
    return voters.stream()
        .map(voter -> "node " + voter.id() + " (" + voter.host() + ")")
        .collect(joining(" and "));
  }
}
