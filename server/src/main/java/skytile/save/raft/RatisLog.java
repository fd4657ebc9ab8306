package skytile.save.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import skytile.cluster.GivenUp;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.log.ReplicatedLog;
import skytile.save.rejoin.Descent;
import skytile.save.rejoin.Guard;
import skytile.save.rejoin.HighWaterMark;
import skytile.save.rejoin.Inquiry;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Verdict;
import skytile.save.rejoin.Voter;
import skytile.world.BadInput;
import skytile.world.FolderDisk;
import skytile.world.Futures;
import skytile.world.Invariants;
import skytile.world.Network;
import skytile.world.Unavailable;
import skytile.world.World;

/** The log, on Apache Ratis, behind the guard against a voter that forgot. */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
  /** Why the log itself has no use for a go-on. */
  public static final class HasLeader extends BadInput {
    HasLeader() {
      super("the log has a leader, so it waits for nobody");
    }
  }

  /** Where the log goes on from, and the silent nodes that it does without. */
  public record WentOn(LogPosition end, GivenUp without) {}

  private record Started(LogLifecycle lifecycle, Thread thread) {}

  private final World world;
  private final LogSettings settings;
  private final LogFolder folder;
  private final HighWaterFile highWater;
  private final Roster roster;
  private final Deference deference;
  private final Peers peers;
  private final Inquiry inquiry;
  private final long storedTerm;
  private volatile @Nullable Started started;

  /**
   * Starts to listen.
   *
   * @param network the log's own, on its port, so that alerts in bulk never delay a heartbeat
   */
  public RatisLog(World world, Network network, LogSettings settings) {
    this.world = world;
    this.settings = settings;
    this.folder = new LogFolder(settings);
    this.storedTerm = folder.term();
    this.highWater = new HighWaterFile(settings);
    this.roster = new Roster(settings);
    this.deference = new Deference(settings.self().id());
    List<Member> seeds = settings.voters().stream().map(Voter::asPeer).toList();
    this.peers = new Peers(settings.self().id(), seeds, world.loop(), network);
    this.inquiry = new Inquiry(peers, settings.cluster().toString(), settings.voter());
  }

  /**
   * Writes a first voter's first log, unless its folder has one. A node never does this by itself.
   * It is the oldest possible log, so the guard treats a copy of it like any other old log.
   */
  public static void found(LogSettings settings) {
    new LogFolder(settings).found();
  }

  /** Whether this machine remembers, since its boot, having voted in the cluster. */
  public static boolean isRemembered(LogSettings settings) throws IOException {
    new FolderDisk(settings.folder()); // the file is named after the real path of the folder
    try (HighWaterFile file = new HighWaterFile(settings)) {
      file.load();
      return !file.get().equals(HighWaterMark.NONE);
    }
  }

  @Override
  public long termAtStart() {
    Started running = started;
    return storedTerm > 0 || running == null ? storedTerm : running.lifecycle().termJoined();
  }

  @Override
  public int reboots() {
    return session().map(it -> it.descent().reboots()).orElse(0);
  }

  @Override
  public void start(Listener listener) {
    peers.distances().start();
    ListenerCalls listenerCalls = new ListenerCalls(listener, this::stopNode);
    LogLifecycle lifecycle =
        new LogLifecycle(
            new SessionContext(
                settings,
                peers,
                folder,
                highWater,
                roster,
                deference,
                new Forbearance(
                    settings.self().id(),
                    node -> peers.call(node, new Peers.Ping(), Timeouts.ANSWER),
                    peers::knock,
                    System::nanoTime),
                listenerCalls),
            inquiry);
    Thread thread =
        Thread.ofPlatform().name("log-lifecycle").daemon().unstarted(() -> run(lifecycle));
    started = new Started(lifecycle, thread);
    inquiry.answerFor(lifecycle);
    peers.handle(
        RaftCalls.Entries.class,
        call -> fromLeader(call.from(), call.descent(), call.request(), it -> it.entries(call)));
    peers.handle(
        RaftCalls.Heartbeat.class,
        call -> fromLeader(call.from(), call.descent(), call.request(), it -> it.heartbeat(call)));
    peers.handle(RaftCalls.Vote.class, call -> within(call.descent(), it -> it.vote(call)));
    peers.handle(RaftCalls.Stand.class, call -> within(call.descent(), it -> it.stand(call)));
    peers.handle(RaftCalls.Install.class, call -> within(call.descent(), it -> it.install(call)));
    thread.start();
  }

  private void run(LogLifecycle lifecycle) {
    try {
      lifecycle.run();
    } catch (InterruptedException | RuntimeException | Error bug) {
      stopNode(bug);
    }
  }

  private void stopNode(Throwable bug) {
    world
        .loop()
        .execute(
            () -> {
              throw bug instanceof BadInput told
                  ? told
                  : new IllegalStateException("the log cannot go on", bug);
            });
  }

  /**
   * Passes a leader's call to the session. Without one, it wakes the lifecycle: this is how an idle
   * node learns that it is being made a voter.
   */
  private CompletableFuture<byte[]> fromLeader(
      Voter leader,
      Optional<Descent> descent,
      byte[] request,
      Function<InboundCalls, CompletableFuture<byte[]>> call) {
    if (session().map(Session::isLoneVoter).orElse(true)) {
      peers.learn(List.of(leader.asPeer()));
      descent.ifPresent(theirs -> noteLeader(leader, theirs, request));
      requireNonNull(started).lifecycle().wanted();
    }
    return within(descent, call);
  }

  private void noteLeader(Voter leader, Descent descent, byte[] request) {
    var append = Protos.parse(AppendEntriesRequestProto.parser(), request);
    RaftGroupId group = ProtoUtils.toRaftGroupId(append.getServerRequest().getRaftGroupId());
    if (group.getUuid().equals(settings.cluster())) {
      inquiry.sightings().noteLeader(leader, append.getLeaderTerm(), descent);
    }
  }

  private <T> CompletableFuture<T> within(
      Optional<Descent> descent, Function<InboundCalls, CompletableFuture<T>> call) {
    return inSession(
        session ->
            descent.map(session.inbound()::admits).orElse(true)
                ? call.apply(session.inbound())
                : Futures.unavailable("node " + settings.self().id() + " has another history"));
  }

  /** Tells the log who the cluster's members are now. It does not block. */
  public void hearOf(List<Member> members) {
    roster.hear(members);
  }

  Optional<Session> session() {
    return Optional.ofNullable(started).flatMap(it -> it.lifecycle().session());
  }

  private <T> CompletableFuture<T> inSession(Function<Session, CompletableFuture<T>> call) {
    return session().map(call).orElseGet(() -> CompletableFuture.failedFuture(outside()));
  }

  private Unavailable outside() {
    return new Unavailable("node " + settings.self().id() + " takes no part in the log now");
  }

  @Override
  public CompletableFuture<Long> append(byte[] entry) {
    Invariants.check(entry.length > 0 && entry.length <= MAX_ENTRY_BYTES, "an entry fits the log");
    return inSession(session -> session.leadership().append(entry)).thenApply(LogPosition::index);
  }

  @Override
  public CompletableFuture<Void> confirmLead() {
    return inSession(session -> session.quorum().confirm());
  }

  @Override
  public byte[] read(long index) {
    return session().orElseThrow(this::outside).read(index);
  }

  @Override
  public void trim(long index, byte[] snapshot) {
    session().ifPresent(session -> session.trim(index, snapshot));
  }

  @Override
  public CompletableFuture<Void> handOver(int node) {
    return inSession(session -> session.leadership().handOver(Protos.id(node)));
  }

  @Override
  public CompletableFuture<Void> setVoters(List<Member> voters) {
    Invariants.check(!voters.isEmpty(), "the log has a voter");
    return inSession(
        session ->
            session
                .leadership()
                .setVoters(voters.stream().map(Voter::of).toList(), roster.zonesWith(voters)));
  }

  @Override
  public CompletableFuture<Void> showTo(Member absent) {
    return inSession(Session::standing)
        .thenCompose(own -> inquiry.show(own, Voter.of(absent)))
        .handle((_, _) -> null);
  }

  @Override
  public void preferOthersTo(List<Integer> voters) {
    deference.hear(voters);
  }

  @Override
  public List<Integer> voters() {
    return session()
        .map(session -> session.leadership().voters().stream().map(Voter::id).toList())
        .orElse(List.of());
  }

  /** The leader, as far as this node knows. */
  OptionalInt leader() {
    return session().flatMap(Session::leader).map(OptionalInt::of).orElse(OptionalInt.empty());
  }

  @Override
  public boolean wasLedWithin(Duration duration) {
    return session().filter(session -> session.wasLedWithin(duration)).isPresent();
  }

  @Override
  public String waitingFor() {
    Started running = started;
    return running == null ? "starting" : running.lifecycle().waitingFor();
  }

  /**
   * The operator's command: every voter that answers goes on from the best log among them, without
   * whatever the others alone hold. Completes once they have taken the order.
   *
   * @param without must name each of those others
   * @param check is told which node holds the best log, and fails to leave everything as it is
   */
  public CompletableFuture<WentOn> goOn(GivenUp without, IntFunction<CompletableFuture<?>> check) {
    Started running = started;
    if (running == null) {
      return Futures.unavailable("this node is still starting");
    }
    return askAll(running)
        .thenCompose(
            guard -> {
              Verdict.Enter order = overrule(guard, without);
              return check.apply(guard.bestNode()).thenCompose(_ -> give(order, without, running));
            });
  }

  private CompletableFuture<Guard> askAll(Started running) {
    return leader().isPresent()
        ? CompletableFuture.failedFuture(new HasLeader())
        : running
            .lifecycle()
            .standing()
            .thenCompose(
                own ->
                    inquiry.askAllThatRun(
                        own, own.voters().size() <= 2 ? roster.readableWitnesses() : List.of()));
  }

  private Verdict.Enter overrule(Guard guard, GivenUp without) {
    if (leader().isPresent() || guard.leader().isPresent()) {
      throw new HasLeader();
    }
    return switch (guard.overrule(without)) {
      case Verdict.Enter order -> order;
      case Verdict.Wait(String reason) -> throw new BadInput("the log cannot go on: " + reason);
      case Verdict.Idle _ -> throw new Unavailable("this node is no voter: ask one that is");
    };
  }

  /** The check may have been long, and a voter that returned meanwhile must not be overruled. */
  private CompletableFuture<WentOn> give(Verdict.Enter planned, GivenUp without, Started running) {
    return askAll(running)
        .thenCompose(
            guard -> {
              Verdict.Enter order = overrule(guard, without);
              if (!order.commitBound().equals(planned.commitBound())) {
                throw new Unavailable("the best log changed meanwhile, so nothing was done");
              }
              return inquiry
                  .overruleAll(order, guard)
                  .thenApply(_ -> new WentOn(order.commitBound(), new GivenUp(guard.passedOver())));
            });
  }

  /**
   * Gives a listener all that this node's folder holds, committed or not, as it would get it if the
   * log went on from here. It blocks.
   */
  public void replayStored(Listener listener) {
    ListenerCalls calls = new ListenerCalls(listener, _ -> {});
    try {
      StoredLog log = folder.readBest();
      log.base().ifPresent(calls::restore);
      log.replay(
          entry ->
              calls.apply(Protos.position(entry), entry.getStateMachineLogEntry().getLogData()));
    } catch (IOException | UncheckedIOException e) {
      throw new Unavailable("node " + settings.self().id() + " cannot read its log: " + e);
    }
  }

  /** Returns once the folder is no longer written. The network is the caller's to close. */
  @Override
  public void close() throws IOException {
    Started running = started;
    if (running != null) {
      running.lifecycle().stop();
      try {
        running.thread().join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
    highWater.close();
  }
}
