package skytile.save.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.save.rejoin.Descent;
import skytile.save.rejoin.Guard;
import skytile.save.rejoin.HighWaterMark;
import skytile.save.rejoin.Inquiry;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.LogStanding;
import skytile.save.rejoin.Sightings;
import skytile.save.rejoin.Verdict;
import skytile.save.rejoin.Voter;
import skytile.save.rejoin.VoterReport;
import skytile.world.Futures;

/**
 * The life of a node's log, on one thread: read the folder, wait for the guard, run a session until
 * it ends, and begin again. A first start, a repair and a full disk all take this same path.
 *
 * <pre>
 * reading -> waiting or idle   the guard says so
 * waiting or idle -> reading   after a while, or when an idle node has deleted its log
 * waiting or idle -> session   the guard lets it in, or an operator says to go on
 * session -> reading           any failure, a snapshot from the leader, or an operator's order
 * any -> reading               after a second, if a call on the disk failed
 * </pre>
 */
final class LogLifecycle implements Inquiry.Subject {

  /** An operator's order. It is settled once a session follows it, or the guard declines it. */
  private record Order(Verdict.Enter entry, CompletableFuture<Boolean> settled) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogLifecycle.class);
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_A_SECOND = 10;
  private static final long MIN_REREAD_NANOS = Duration.ofSeconds(1).toNanos();

  /** A waiting voter reads its folder again after this many times as long as that took. */
  private static final int REREAD_FACTOR = 5;

  private final SessionContext context;
  private final Inquiry inquiry;
  private final Semaphore wanted = new Semaphore(0);
  private volatile @Nullable Order order;
  private volatile boolean stopped;
  private volatile @Nullable Session session;
  private volatile @Nullable LogStanding outside;
  private volatile String waitingFor = "reading the log";
  private volatile OptionalLong termJoined = OptionalLong.empty();
  private boolean needsPatience;
  private boolean hasWaited;
  private boolean hasLeadersSnapshot;

  LogLifecycle(SessionContext context, Inquiry inquiry) {
    this.context = context;
    this.inquiry = inquiry;
  }

  void run() throws InterruptedException {
    while (!stopped) {
      try {
        awaitEntry();
        Thread.sleep(TICK_MILLIS);
      } catch (IOException | UncheckedIOException e) {
        outside = null;
        say("the log's disk fails, or is full: " + e);
        Thread.sleep(TICK_MILLIS * TICKS_A_SECOND);
      }
    }
  }

  void stop() {
    stopped = true;
    session().ifPresent(running -> running.end("the node is stopping"));
    wanted.release();
  }

  /** The session, while this node takes part. */
  Optional<Session> session() {
    return Optional.ofNullable(session).filter(it -> !it.ending().isDone());
  }

  String waitingFor() {
    return waitingFor;
  }

  /** The term in which this process was first let in; 0 if it has not been, or by a go-on. */
  long termJoined() {
    return termJoined.orElse(0);
  }

  /** Returns when the folder is to be read again: no long wait rests on one reading. */
  private void awaitEntry() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    context.highWater().load();
    LogFolder.Inspection found = context.folder().inspect();
    long readNanos = System.nanoTime() - startNanos;
    long rereadNanos = System.nanoTime() + Math.max(MIN_REREAD_NANOS, REREAD_FACTOR * readNanos);
    if (outside == null) {
      outside = found.standing().with(context.highWater().get(), false);
    }
    while (!stopped && System.nanoTime() - rereadNanos < 0) {
      wanted.drainPermits();
      switch (judge(found)) {
        case Verdict.Enter entry -> {
          if (entry.givesUp()) {
            outside = null;
            giveUp(found.standing());
          }
          takePart(entry.givesUp() ? context.folder().inspect() : found, entry);
          return;
        }
        case Verdict.Wait(String reason) -> {
          hasWaited = true;
          say(found.problem().isEmpty() ? reason : reason + " Here, " + found.problem());
        }
        case Verdict.Idle(boolean certain, boolean givenUp) -> {
          say("");
          if (certain && found.standing().hasLog() && (givenUp || !found.standing().cutShort())) {
            leave(found.standing(), givenUp);
            return;
          }
          boolean mayBeVoter = found.standing().hasLog() || !found.problem().isEmpty();
          long patience = mayBeVoter ? TICK_MILLIS * TICKS_A_SECOND : Long.MAX_VALUE;
          var _ = stopped || wanted.tryAcquire(patience, MILLISECONDS);
        }
      }
      Thread.sleep(TICK_MILLIS);
    }
  }

  private void leave(LogStanding own, boolean givenUp) throws IOException {
    outside = null;
    if (givenUp) {
      giveUp(own);
    } else {
      LOG.info("this node is no longer a voter, and drops its log");
      context.folder().deleteLog();
      context.folder().record(own.starts(), own.commitBound(), Descent.UNBROKEN);
    }
  }

  /** It leaves a folder that has never been in any history, as far as the guard can tell. */
  private void giveUp(LogStanding own) throws IOException {
    LOG.warn("the others went on without this node's log, which is kept in a 'given-up' folder");
    context.folder().giveUp(own.starts());
    context.highWater().set(HighWaterMark.NONE);
    context.folder().record(own.starts(), LogPosition.NONE, Descent.UNBROKEN);
    context.listenerCalls().allGivenUp();
  }

  /** The voters that a node knows may all have been replaced, so one that waits asks further. */
  private Verdict judge(LogFolder.Inspection found) {
    rememberRivals(found.standing());
    List<Voter> witnesses =
        found.standing().isLoneVoter()
            ? context.roster().witnesses()
            : hasWaited ? context.roster().readableWitnesses() : List.of();
    Guard guard = inquiry.askAll(found.standing(), context.highWater().get(), witnesses).join();
    outside = guard.standing();
    rememberRivals(found.standing());
    long free = context.folder().freeBytes() + found.redundantBytes();
    if (free < LogFolder.MIN_FREE_BYTES && guard.dismissal().isEmpty()) {
      return new Verdict.Wait("the log's disk is full: it needs 32 MiB free");
    }
    Optional<LogPosition> entry = inquiry.askForEntry(guard).join();
    Optional<Order> given = openOrder();
    Optional<Verdict> obeyed = given.map(Order::entry).flatMap(guard::obey);
    if (obeyed.isPresent()) {
      return obeyed.get();
    }
    given.ifPresent(declined -> declined.settled().complete(false));
    return guard.decide(found.identity(), entry);
  }

  private Optional<Order> openOrder() {
    return Optional.ofNullable(order).filter(it -> !it.settled().isDone());
  }

  /**
   * Otherwise a lone voter would lead alone again as soon as its rivals are silent. Each verdict
   * begins here, so it stays out until its disk has taken their names.
   */
  private void rememberRivals(LogStanding own) {
    Sightings.Batch seen = inquiry.sightings().soFar();
    if (seen.rivalry(own).isPresent()) {
      context.highWater().set(HighWaterMark.NONE);
    }
    context.roster().add(seen.forgottenBy(own));
    seen.settle();
  }

  private void takePart(LogFolder.Inspection found, Verdict.Enter entry)
      throws IOException, InterruptedException {
    LogPosition log = found.standing().log();
    LOG.info(
        "let in ({}) with {}{}; term {}, commit bound at {}",
        entry.grounds(),
        log,
        found.problem().isEmpty() ? "" : ", although " + found.problem(),
        entry.term(),
        entry.commitBound());
    outside = null;
    if (termJoined.isEmpty()) {
      termJoined = OptionalLong.of(entry.grounds() == Verdict.Grounds.OPERATOR ? 0 : entry.term());
    }
    // The high-water mark comes first: one that a failed write leaves behind the folder would not
    // be trusted.
    LogPosition held = log.max(entry.commitBound());
    context
        .highWater()
        .set(
            new HighWaterMark(
                found.identity(),
                entry.starts(),
                entry.term(),
                held,
                entry.commitBound(),
                entry.descent().lastOrder(),
                entry.grounds() == Verdict.Grounds.ONLY_THE_PROCESS_RESTARTED
                    ? context.highWater().get().leadsSince()
                    : 0));
    context.folder().record(entry.starts(), entry.commitBound(), entry.descent());
    if (entry.grounds() == Verdict.Grounds.OPERATOR && entry.voters().size() == 1) {
      context.roster().passOver();
    }
    // A leader's snapshot may be just such a log, but that leader is about to send the rest.
    boolean stranded = !hasLeadersSnapshot && found.isStranded(entry);
    LogSnapshot base = context.folder().prepare(found, entry, stranded);
    context.listenerCalls().restore(base);
    Session running = new Session(context, entry, base, needsPatience);
    running.start(stranded ? base.position() : log);
    begin(running, entry);
    new Watchdog(running, inquiry, this::say).run();
    session = null;
    needsPatience = running.candidacy().isFruitless();
    Session.Ending ending = running.ending().join();
    hasLeadersSnapshot = ending.replacement().isPresent();
    if (hasLeadersSnapshot) {
      context.folder().install(ending.replacement().orElseThrow());
    }
    running.recordCommitBound();
  }

  private synchronized void begin(Session running, Verdict.Enter entry) {
    session = running;
    openOrder()
        .filter(it -> entry.grounds() == Verdict.Grounds.OPERATOR)
        .filter(it -> it.entry().term() == entry.term())
        .ifPresent(it -> it.settled().complete(true));
    if (stopped || openOrder().isPresent()) {
      running.end("the node is stopping, or an operator said to go on");
    }
  }

  private void say(String text) {
    if (!text.equals(waitingFor) && !text.isEmpty() && !stopped) {
      LOG.info("log: {}", text);
    }
    waitingFor = text;
  }

  /** This node's standing, whether it takes part or not. */
  CompletableFuture<LogStanding> standing() {
    return report(context.settings().self().id(), 0).thenApply(VoterReport::standing);
  }

  @Override
  public CompletableFuture<VoterReport> report(int asker, long askerStarts) {
    LogStanding standing = outside;
    if (standing != null) {
      return CompletableFuture.completedFuture(
          new VoterReport(standing, VoterReport.Role.OUTSIDE, askerStarts));
    }
    return session()
        .map(
            running ->
                running
                    .standing()
                    .thenApply(
                        it ->
                            new VoterReport(
                                it, running.leadership().roleTowards(asker), askerStarts)))
        .orElseGet(() -> Futures.unavailable(waitingFor));
  }

  @Override
  public CompletableFuture<LogPosition> commitEntry() {
    return session()
        .map(running -> running.leadership().append(new byte[0]))
        .orElseGet(() -> Futures.unavailable(waitingFor));
  }

  @Override
  public void wanted() {
    if (wanted.availablePermits() == 0) {
      wanted.release();
    }
  }

  @Override
  public synchronized CompletableFuture<Boolean> overruled(Verdict.Enter given) {
    Order latest = order;
    if (latest == null
        || (latest.settled().isDone()
            ? !latest.entry().equals(given)
            : latest.entry().term() < given.term())) {
      latest = new Order(given, new CompletableFuture<>());
      order = latest;
      session().ifPresent(running -> running.end("an operator said to go on"));
    }
    return latest.settled().copy();
  }
}
