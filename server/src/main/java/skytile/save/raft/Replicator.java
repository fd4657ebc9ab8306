package skytile.save.raft;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.NOT_LEADER;
import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.log.ReplicatedLog;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Voter;
import skytile.world.Futures;

/**
 * Sends a leader's log to one follower, from a thread of its own. Unlike Ratis's own, it tells of a
 * commit at once, and believes a follower that says it holds less than it did.
 *
 * <p>It <b>probes</b> with empty calls until it knows where the two logs agree, and then sends all
 * new entries. Small calls do not wait for earlier replies, so a far follower costs each entry one
 * round trip. One that overtakes another is refused like any that does not fit. Any failure or
 * mismatch starts a new round of probing, and replies from earlier rounds no longer steer it. Nor
 * do heartbeats while it probes: they name a match that a snapshot may have replaced, and would
 * void every probe.
 */
final class Replicator extends LogAppenderBase {
  private record OpenCall(CompletableFuture<?> reply, int entryBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);
  private static final long HEARTBEAT_NANOS = Timeouts.HEARTBEAT.toNanos() / 2;

  private static final Duration ENTRIES_PATIENCE = Timeouts.SLOW.multipliedBy(2);
  private static final Duration SNAPSHOT_PATIENCE = Duration.ofMinutes(10);

  private static final int MAX_CALL_BYTES = ReplicatedLog.MAX_ENTRY_BYTES;

  /** The network keeps calls in order while they are this small. A larger one travels alone. */
  private static final int MAX_PIPELINED_BYTES = 48 << 10;

  private static final int MAX_OPEN_CALLS = 32;

  /** News waits this long for an open heartbeat's reply, and then sets out beside it. */
  private static final long NEWS_NANOS = HEARTBEAT_NANOS / 10;

  private final Session session;
  private final FollowerInfo follower;
  private final int node;
  private final long term;
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  private final Contact contact = new Contact(System.nanoTime());

  /** This round's calls that have yet to end. */
  private final List<OpenCall> open = new ArrayList<>();

  private long nextIndex;
  private long round;
  private boolean probing = true;

  private long stepBack = 1;
  private long resumeNanos = System.nanoTime();
  private long heartbeatNanos = System.nanoTime() - HEARTBEAT_NANOS;
  private int openHeartbeats;
  private long toldCommit;
  private long askedRead;
  private volatile long confirmedRead;

  /**
   * Prepares to send.
   *
   * @param atVote where the follower's log ended as it voted, if that is known. A lost leader's
   *     last entries seldom reach all, and finding that out would take two trips. It only says
   *     where the first probe goes
   */
  Replicator(
      Session session,
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo info,
      Optional<LogPosition> atVote) {
    super(server, leader, info);
    this.session = session;
    this.follower = info;
    this.node = Protos.node(info.getId());
    this.term = server.getInfo().getCurrentTerm();
    this.nextIndex =
        atVote
            .filter(end -> session.positionAt(end.index()).equals(Optional.of(end)))
            .map(end -> end.index() + 1)
            .orElse(server.getRaftLog().getNextIndex());
    unpinCache();
    vouchForFollower();
    info.setAttemptedToInstallSnapshot(); // or Ratis never counts a new voter as caught up
  }

  /**
   * Hides this follower's next index from Ratis. Ratis keeps later segments cached and evicts them
   * too slowly, so a dead or slow follower would fill the heap.
   */
  private void unpinCache() {
    follower.setNextIndex(Long.MAX_VALUE);
  }

  /** The newest quorum read that this follower has confirmed, by answering a later heartbeat. */
  long confirmedRead() {
    return confirmedRead;
  }

  Duration silence() {
    return contact.silence(System.nanoTime());
  }

  boolean isInTouch() {
    return contact.isInTouch(System.nanoTime());
  }

  /**
   * Ratis would resign after one election's timeout of silence. It is told in advance, since this
   * thread may not run for that long.
   */
  private void vouchForFollower() {
    RatisInternals.countAsHeardFor(follower, contact.staysInTouch(System.nanoTime()));
  }

  @Override
  public void notifyLogAppender() {
    if (events.isEmpty()) {
      events.add(() -> {});
    }
  }

  @Override
  public void run() throws InterruptedException {
    session.quorum().add(this);
    try {
      while (isRunning() && !session.ending().isDone()) {
        step();
      }
    } finally {
      session.quorum().remove(this);
      restartRound();
    }
  }

  private void step() throws InterruptedException {
    Runnable event = events.poll(heartbeatDueNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
    try {
      for (; event != null; event = events.poll()) {
        event.run();
      }
      vouchForFollower();
      sendHeartbeat();
      long end = sendableEnd();
      boolean hasRoom = System.nanoTime() - resumeNanos >= 0;
      while (hasRoom && (probing ? open.isEmpty() : nextIndex < end && mayPipeline(0))) {
        hasRoom = sendEntries(end);
      }
    } catch (RuntimeException e) { // Ratis would restart this as a follower that does not count
      LOG.debug("a step towards node {} met a change of state", node, e);
      heartbeatNanos = System.nanoTime();
      pause();
    }
  }

  /**
   * The index past what the follower may be sent. One that is leaving cannot stand, and with the
   * longest log it would refuse the others a vote that they need. So whoever is not among the
   * newest voters gets only what a majority of them holds.
   */
  private long sendableEnd() {
    long end = getRaftLog().getNextIndex();
    return session.isAmongNewestVoters(follower.getId())
        ? end
        : Math.min(end, session.quorum().heldByNewestVoters() + 1);
  }

  private long commitToTell() {
    return Math.min(getRaftLog().getLastCommittedIndex(), follower.getMatchIndex());
  }

  private long heartbeatDueNanos() {
    boolean hasNews = commitToTell() > toldCommit || session.quorum().lastRead() > askedRead;
    if (!hasNews || openHeartbeats >= MAX_OPEN_CALLS) {
      return heartbeatNanos + HEARTBEAT_NANOS;
    }
    return heartbeatNanos + (openHeartbeats == 0 && !probing ? 0 : NEWS_NANOS);
  }

  private void sendHeartbeat() {
    if (System.nanoTime() - heartbeatDueNanos() >= 0) {
      long read = session.quorum().lastRead();
      long commit = commitToTell();
      byte[] request = request(session.positionAt(follower.getMatchIndex()), List.of());
      heartbeatNanos = System.nanoTime();
      toldCommit = commit;
      askedRead = read;
      openHeartbeats++;
      long sentIn = round;
      var reply =
          call(
              new RaftCalls.Heartbeat(self(), request, Optional.of(session.descent())),
              Timeouts.SLOW);
      onReply(
          reply,
          answer -> {
            confirmedRead = Math.max(confirmedRead, read);
            session.quorum().settleReads();
            if (answer.getResult() != SUCCESS && sentIn == round && !probing) {
              mismatch(answer);
            }
          });
      Futures.whenDone(reply, () -> events.add(() -> openHeartbeats--));
    }
  }

  /** Says whether more may be sent at once. */
  private boolean sendEntries(long end) {
    long first = nextIndex;
    Optional<LogPosition> previous = session.positionAt(first - 1);
    if (previous.isEmpty()) {
      restartRound();
      nextIndex = session.base().index() + 1;
      return true;
    }
    // A new leader's followers nearly always agree with it, so its first probe has entries.
    List<LogEntryProto> entries = probing && round > 0 ? List.of() : readFrom(first, end);
    int bytes = entries.stream().mapToInt(LogEntryProto::getSerializedSize).sum();
    if (!open.isEmpty() && (entries.isEmpty() || !mayPipeline(bytes))) {
      return false;
    }
    long last = first - 1 + entries.size();
    var reply =
        call(
            new RaftCalls.Entries(
                self(), request(previous, entries), Optional.of(session.descent())),
            ENTRIES_PATIENCE);
    nextIndex = last + 1;
    long sentIn = round;
    onReply(
        reply,
        answer -> {
          if (sentIn == round && answer.getResult() == SUCCESS) {
            matched(last);
          } else if (sentIn == round) {
            mismatch(answer);
          }
        });
    track(reply, bytes);
    return true;
  }

  private boolean mayPipeline(int bytes) {
    return open.size() < MAX_OPEN_CALLS
        && bytes + open.stream().mapToInt(OpenCall::entryBytes).sum() <= MAX_PIPELINED_BYTES;
  }

  private List<LogEntryProto> readFrom(long first, long end) {
    List<LogEntryProto> entries = new ArrayList<>();
    for (long index = first, bytes = 0; index < end; index++) {
      try {
        LogEntryProto entry = getRaftLog().get(index);
        bytes += entry.getSerializedSize();
        if ((bytes > MAX_CALL_BYTES && !entries.isEmpty()) || isWithheld(entry)) {
          break;
        }
        entries.add(entry);
      } catch (IOException e) {
        session.failedToRead(index, e);
        throw new IllegalStateException(e);
      }
    }
    return entries;
  }

  /**
   * Ratis logs a change before it takes on the voters, so {@link #sendableEnd} may not know yet.
   */
  private boolean isWithheld(LogEntryProto entry) {
    return entry.hasConfigurationEntry()
        && entry.getIndex() >= getServer().getRaftConf().getLogEntryIndex()
        && entry.getConfigurationEntry().getPeersList().stream()
            .noneMatch(voter -> voter.getId().equals(follower.getId().toByteString()))
        && entry.getIndex() > session.quorum().heldByNewestVoters();
  }

  private void matched(long index) {
    probing = false;
    stepBack = 1;
    if (follower.updateMatchIndex(index)) {
      getLeaderState().onFollowerSuccessAppendEntries(follower);
    }
  }

  /**
   * Looks for the point where the logs agree, in doubling steps back, but never below the
   * follower's commit index.
   */
  private void mismatch(AppendEntriesReplyProto reply) {
    long guess = Math.min(reply.getNextIndex(), nextIndex - stepBack);
    long next = Math.max(guess, reply.getFollowerCommit() + 1);
    boolean stuck = probing && next >= nextIndex;
    stepBack = Math.min(2 * stepBack, 1 << 20);
    restartRound();
    if (next <= follower.getMatchIndex()) {
      follower.setSnapshotIndex(-1); // the only way to lower the match
      unpinCache();
      nextIndex = 0;
      toldCommit = 0;
    }
    long base = session.base().index();
    boolean triedBase = nextIndex <= base + 1 || reply.getNextIndex() <= base;
    nextIndex = Math.clamp(next, base + 1, Math.max(base + 1, getRaftLog().getNextIndex()));
    if (next <= base && triedBase) {
      sendSnapshot();
    } else if (stuck) {
      pause();
    }
  }

  private void sendSnapshot() {
    Optional<LogSnapshot> snapshot = session.context().folder().snapshot();
    if (snapshot.isPresent()) {
      String cluster = session.context().settings().cluster().toString();
      track(
          call(
              new RaftCalls.Install(cluster, snapshot.get(), Optional.of(session.descent())),
              SNAPSHOT_PATIENCE),
          0);
    } else {
      session.end("the snapshot is damaged");
    }
  }

  private byte[] request(Optional<LogPosition> previous, List<LogEntryProto> entries) {
    var request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                follower, entries, previous.map(Protos::termIndex).orElse(null), 0);
    LogPosition committed = session.positionAt(request.getLeaderCommit()).orElse(LogPosition.NONE);
    session.context().highWater().raise(term, committed, LogPosition.NONE);
    return request.toByteArray();
  }

  private Voter self() {
    return session.context().settings().voter();
  }

  private <R> CompletableFuture<R> call(Request<R> request, Duration patience) {
    return session.context().peers().call(node, request, patience);
  }

  /** Runs the step on this thread if the follower answers and takes this node for its leader. */
  private void onReply(CompletableFuture<byte[]> reply, Consumer<AppendEntriesReplyProto> step) {
    long sentNanos = System.nanoTime();
    Futures.listen(
        reply,
        bytes -> {
          follower.updateLastRpcResponseTime();
          contact.replied(sentNanos, System.nanoTime());
          events.add(
              () -> {
                var answer = Protos.parse(AppendEntriesReplyProto.parser(), bytes);
                if (answer.getResult() == NOT_LEADER) {
                  // Not under the server's lock: a leader that steps down holds it, and waits
                  // for this thread to end.
                  getLeaderState().onFollowerTerm(follower, answer.getTerm());
                  pause();
                } else {
                  getLeaderState().onFollowerCommitIndex(follower, answer.getFollowerCommit());
                  step.accept(answer);
                }
              });
        },
        _ -> {});
  }

  /** The call counts as open until it ends, or its round does. */
  private void track(CompletableFuture<?> call, int bytes) {
    OpenCall tracked = new OpenCall(call, bytes);
    open.add(tracked);
    long sentIn = round;
    Futures.whenDone(
        call,
        () ->
            events.add(
                () -> {
                  if (sentIn == round && call.isCompletedExceptionally()) {
                    pause();
                  } else if (sentIn == round) {
                    open.remove(tracked);
                  }
                }));
  }

  private void pause() {
    restartRound();
    resumeNanos = System.nanoTime() + HEARTBEAT_NANOS / 2;
  }

  private void restartRound() {
    round++;
    probing = true;
    open.forEach(call -> call.reply().cancel(false));
    open.clear();
  }

  @Override
  public long getCallId() {
    return 0; // only Ratis's own quorum reads need one
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }
}
