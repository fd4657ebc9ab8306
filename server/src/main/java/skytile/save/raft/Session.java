package skytile.save.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Timeouts;
import skytile.save.rejoin.Descent;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.LogStanding;
import skytile.save.rejoin.Verdict;
import skytile.save.rejoin.Voter;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * One run of Ratis, from being let in by the guard until the first trouble. Nothing is repaired
 * within a session: it ends, and the {@link LogLifecycle} starts the next from what is on disk.
 */
final class Session {
  /** Why a session ended, and the snapshot that the next one must start from, if any. */
  record Ending(String reason, Optional<LogSnapshot> replacement) {}

  private static final int MAX_UNWRITTEN_TERM_CHECKS = 10;

  private final SessionContext context;
  private final Verdict.Enter entry;
  private final CompletableFuture<Ending> ending = new CompletableFuture<>();
  private final Candidacy candidacy = new Candidacy();
  private final LentVote lentVote = new LentVote();
  private final ElectionTimer timer;
  private final RatisRpc rpc;
  private final boolean patient;
  private final RatisStateMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Leadership leadership;
  private final Quorum quorum;
  private final InboundCalls inbound;
  private final Eligibility eligibility;
  private final Object voteLock = new Object();
  private @Nullable RaftStorageMetadata syncedVote;
  private int unwrittenTermChecks;
  private final Object recordLock = new Object();
  private volatile Descent descent;

  Session(SessionContext context, Verdict.Enter entry, LogSnapshot base, boolean patient)
      throws IOException {
    this.patient = patient;
    this.context = context;
    this.entry = entry;
    this.descent = entry.descent();
    this.timer = new ElectionTimer(context.settings().self().id());
    this.rpc = new RatisRpc(this);
    this.machine = new RatisStateMachine(this, context, base);
    RaftGroupId group = RaftGroupId.valueOf(context.settings().cluster());
    this.server =
        RaftServer.newBuilder()
            .setServerId(Protos.id(context.settings().self().id()))
            .setGroup(RaftGroup.valueOf(group, List.of()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.forFolder(context.folder().ratisRoot(), patient))
            .setParameters(rpc.parameters())
            .setStateMachine(machine)
            .setThreadGroup(new RatisThreads(this::end))
            .build();
    this.division = server.getDivision(group);
    this.leadership = new Leadership(this);
    this.quorum = new Quorum(this, machine);
    this.inbound = new InboundCalls(this);
    this.eligibility = new Eligibility(this);
  }

  /** Ratis takes some failed reads for absent files, so what it loaded is checked. */
  void start(LogPosition logEnd) {
    try {
      server.start();
      RatisInternals.stopPauseMonitor(server);
      if (last().isBelow(logEnd) || term() < entry.term() || voters().isEmpty()) {
        end("Raft read less than the log's folder holds");
      } else {
        eligibility.start();
      }
    } catch (IOException | RuntimeException e) {
      end("the log cannot be opened: " + e);
    }
  }

  SessionContext context() {
    return context;
  }

  RaftServer.Division division() {
    return division;
  }

  RaftLog log() {
    return division.getRaftLog();
  }

  Leadership leadership() {
    return leadership;
  }

  Quorum quorum() {
    return quorum;
  }

  Candidacy candidacy() {
    return candidacy;
  }

  LentVote lentVote() {
    return lentVote;
  }

  ElectionTimer timer() {
    return timer;
  }

  /** A leader's call has arrived. */
  void leaderCalled() {
    timer.reset();
    rpc.forgetPreVotes();
  }

  /**
   * Called at each tick of the watchdog. It does not block. Among five voters of one site, one of
   * Ratis's four timers fires soon enough, and they more often let a leader's pause pass. Not so
   * with the long timeouts, which Ratis cannot take back while it runs. And far voters whose timers
   * fire within a round trip of each other would split the vote.
   */
  void standIfDue() {
    eligibility.tick();
    context.forbearance().tick(inbound.silence());
    if ((patient || division.getRaftConf().getCurrentPeers().size() <= 3 || followsFarLeader())
        && timer.tick()
        && division.getInfo().isFollower()
        && eligibility.mayStand()) {
      rpc.stand();
    }
  }

  private boolean followsFarLeader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader != null && !context.peers().distances().isNear(Protos.node(leader));
  }

  /** Whether this voter gives the others a head start in an election, or its leader more time. */
  boolean holdsBack() {
    return context.deference().holdsBack(inbound.silence())
        || awaitsLeaderOtherThan(context.settings().self().id());
  }

  boolean awaitsLeaderOtherThan(int candidate) {
    return context.forbearance().bars(candidate, inbound.silence());
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  InboundCalls inbound() {
    return inbound;
  }

  CompletableFuture<Ending> ending() {
    return ending;
  }

  void end(String reason) {
    ending.complete(new Ending(reason, Optional.empty()));
  }

  /** Sleeps for this long and returns true, or returns false as soon as the session ends. */
  boolean rest(Duration time) {
    try {
      ending.get(time.toNanos(), TimeUnit.NANOSECONDS);
      return false;
    } catch (TimeoutException _) {
      return true;
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  boolean leads() {
    return !ending.isDone() && division.getInfo().isLeader() && division.getInfo().isLeaderReady();
  }

  /** The leader, unless it has been silent for a while. */
  Optional<Integer> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .filter(_ -> !isLeaderless())
        .map(Protos::node);
  }

  boolean isLeaderless() {
    return !wasLedWithin(Timeouts.SILENT);
  }

  boolean wasLedWithin(Duration duration) {
    return leads() || inbound.silence().compareTo(duration) <= 0;
  }

  /** What the guard set, or what has been committed since. */
  LogPosition commitBound() {
    return entry.commitBound().max(context.highWater().get().committed());
  }

  LogPosition recordCommitBound() {
    LogPosition commitBound = commitBound();
    synchronized (recordLock) {
      context.folder().record(entry.starts(), commitBound, descent);
    }
    return commitBound;
  }

  Descent descent() {
    return descent;
  }

  /** Records the breaks that this voter has missed, unless they make the other a rival. */
  void adopt(Descent later) {
    synchronized (recordLock) {
      if (!descent.includes(later) && descent.leadsTo(later, last())) {
        context.folder().record(entry.starts(), commitBound(), later);
        context.highWater().wentThrough(later.lastOrder());
        descent = later;
      }
    }
  }

  boolean isBelowCommitBound() {
    return last().isBelow(commitBound());
  }

  /** Whether all that was ever committed with this voter's help is synced in this session's log. */
  boolean hasRecovered() {
    return positionAt(Math.min(log().getFlushIndex(), log().getLastCommittedIndex()))
        .filter(safe -> !safe.isBelow(entry.commitBound()))
        .isPresent();
  }

  LogPosition base() {
    return machine.base();
  }

  LogPosition last() {
    TermIndex last = log().getLastEntryTermIndex();
    return last == null ? base() : base().max(Protos.position(last));
  }

  /** Empty if the log does not reach the index, or has been trimmed past it. */
  Optional<LogPosition> positionAt(long index) {
    LogPosition base = base();
    return index == base.index()
        ? Optional.of(base)
        : Optional.ofNullable(log().getTermIndex(index)).map(Protos::position);
  }

  /**
   * This voter's standing, once its last entry is synced. A peer may take that entry as its commit
   * bound, and could never reach one that a power cut then dropped.
   */
  CompletableFuture<LogStanding> standing() {
    return CompletableFuture.supplyAsync(this::syncedStanding, Thread.ofPlatform().daemon()::start)
        .exceptionallyCompose(failure -> Futures.unavailable(Futures.cause(failure).toString()));
  }

  private LogStanding syncedStanding() {
    LogPosition commitBound = commitBound();
    LogPosition last = last();
    long term = term();
    for (int waited = 0; log().getFlushIndex() < last.index(); waited++) {
      if (waited == Timeouts.SILENT.toMillis() || !rest(Duration.ofMillis(1))) {
        throw new Unavailable("the log's disk is slow");
      }
    }
    int node = context.settings().self().id();
    return new LogStanding(
        node,
        term,
        last,
        commitBound,
        voters(),
        entry.starts(),
        false,
        last.isBelow(commitBound) && context.folder().asideFailsToRead(),
        Optional.of(last),
        descent.breaks());
  }

  boolean isLoneVoter() {
    return voters().size() == 1;
  }

  /** During a change, one that is leaving is not. */
  boolean isAmongNewestVoters(RaftPeerId node) {
    return division.getRaftConf().getCurrentPeers().stream()
        .anyMatch(voter -> voter.getId().equals(node));
  }

  private List<Voter> voters() {
    return Protos.voters(division.getRaftConf());
  }

  /**
   * Makes a promise durable: the term and vote are synced, and the high-water mark is raised. It
   * must precede any message that reports this node's term, vote or entries.
   */
  void promise(long term, LogPosition held) throws IOException {
    synchronized (voteLock) {
      RaftStorageMetadata vote = log().loadMetadata();
      if (vote.getTerm() < term) {
        throw new Unavailable("term " + term + " is not on disk yet");
      }
      if (!vote.equals(syncedVote)) {
        syncNames();
        syncedVote = vote;
      }
    }
    context.highWater().raise(term, held, LogPosition.NONE);
  }

  /** A failed sync ends the session, and none follows it: a second one could succeed falsely. */
  private void syncNames() {
    if (ending.isDone()) {
      throw new Unavailable("the log is closing");
    }
    try {
      // Ratis interrupts an election's threads, which would close the channel and fail the sync.
      CompletableFuture.runAsync(context.folder()::syncNames, Thread.ofPlatform().daemon()::start)
          .join();
    } catch (CompletionException e) {
      end("the log's folder cannot be synced: " + Futures.cause(e).getMessage());
      throw new Unavailable("the log's folder cannot be synced");
    }
  }

  /** Ends the session if Ratis has closed itself, or if elections need longer timeouts. */
  void checkHealth() {
    if (!division.getInfo().isAlive() || !log().isOpened()) {
      end("Raft has closed itself");
      return;
    }
    if (!patient && candidacy.isFruitless()) {
      end("elections keep running out of time, so they will be given longer");
    }
  }

  /**
   * Called once a second, since Ratis may fail to record a term and carry on. A write that is only
   * slow is waited for: on such a disk, a restart takes minutes. A follower writes under the
   * server's lock, so taking the lock does that. A candidate writes outside it, so it is waited for
   * while it has the file open, and some seconds more.
   */
  void checkTerm() throws IOException {
    synchronized (division) {
      boolean candidate = division.getInfo().isCandidate();
      boolean unwritten =
          log().loadMetadata().getTerm() < term()
              && !(candidate && context.folder().isWritingTerm());
      unwrittenTermChecks = unwritten ? unwrittenTermChecks + 1 : 0;
      if (unwrittenTermChecks > (candidate ? MAX_UNWRITTEN_TERM_CHECKS : 0)) {
        end("the term cannot be written");
      }
    }
  }

  byte[] read(long index) {
    try {
      var found = index <= log().getLastCommittedIndex() ? log().get(index) : null;
      if (found != null) {
        return found.getStateMachineLogEntry().getLogData().toByteArray();
      }
    } catch (IOException | RuntimeException e) {
      failedToRead(index, e);
    }
    throw new Unavailable("this node's log does not hold entry " + index + " now");
  }

  /** Ends the session after a failed read, unless a trim or an interrupt explains the failure. */
  void failedToRead(long index, Exception failure) {
    if (index > base().index() && !Thread.currentThread().isInterrupted()) {
      end("entry " + index + " cannot be read: " + failure.getMessage());
    }
  }

  synchronized void trim(long index, byte[] state) {
    if (ending.isDone() || index <= base().index() || index > log().getLastCommittedIndex()) {
      return;
    }
    try {
      machine.saveSnapshot(positionAt(index).orElseThrow(), state);
      var _ = log().purge(index);
    } catch (RuntimeException e) { // a disk that fails, or a log that has closed itself
      throw new Unavailable("the log cannot be trimmed: " + e);
    }
  }

  /** Returns once nothing more is written to the folder. The session must have ended. */
  synchronized void close() throws IOException, InterruptedException {
    inbound.close();
    context.listenerCalls().following();
    RatisInternals.stopApplying(division);
    server.close();
    while (division.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED) {
      Thread.sleep(10); // Ratis was already closing itself, on another thread
    }
    leadership.close();
  }
}
