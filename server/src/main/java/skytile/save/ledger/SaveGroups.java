package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import skytile.cluster.ClusterClock;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.save.files.FileName;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Puts the leader's saves into the log, in the order in which they are added. A save sets out at
 * once if none is under way. Those that come meanwhile form a group, which takes one entry, and one
 * file for all the rows that came with their requests and are too large for the entry. The control
 * thread owns this.
 */
final class SaveGroups {
  /**
   * A save that has yet to be appended.
   *
   * @param toStore its rows, if they still need a file
   */
  private record Member(
      Command.Save save,
      SaveRequests.SaveExposure request,
      Optional<byte[]> toStore,
      CompletableFuture<Boolean> isApplied) {}

  /** With the most columns and the longest receipts, so many still fit in an entry. */
  private static final int MAX_MEMBERS = 16;

  /** A group waits no longer for those before it, so a far voter adds no round trip to a save. */
  private static final Duration MAX_GATHERING = Duration.ofMillis(25);

  private final Scheduler loop;
  private final LedgerStateMachine stateMachine;
  private final ClusterClock clock;
  private final PayloadWrites writes;
  private final BooleanSupplier mayAppend;
  private final List<Member> gathered = new ArrayList<>();
  private CompletableFuture<Void> lastAppended = completedFuture(null);
  private long groupsBegun;
  private int underWay;
  private long lapsedNanos;

  /**
   * Prepares to gather.
   *
   * @param mayAppend is asked just before each entry
   */
  SaveGroups(
      Scheduler loop,
      LedgerStateMachine stateMachine,
      ClusterClock clock,
      PayloadWrites writes,
      BooleanSupplier mayAppend) {
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.clock = clock;
    this.writes = writes;
    this.mayAppend = mayAppend;
    this.lapsedNanos = loop.nanoTime() - Timeouts.SLOW.toNanos();
  }

  /**
   * False for a while after a file has failed or taken a second. The fault may be this leader's
   * own, so the nodes that take the uploads had better send the files themselves.
   */
  boolean storesRows() {
    return loop.hasPassed(Timeouts.SLOW, lapsedNanos);
  }

  /** Completes with true once its entry is applied, or with false if it gets none. */
  CompletableFuture<Boolean> add(Command.Save save, SaveRequests.SaveExposure request) {
    Payload rows = request.rows().payload();
    Optional<byte[]> toStore =
        rows instanceof Payload.Inline(byte[] content) && !writes.fitsInline(content)
            ? Optional.of(content)
            : Optional.empty();
    Member member = new Member(save, request, toStore, new CompletableFuture<>());
    gathered.add(member);
    if (underWay == 0
        || gathered.size() == MAX_MEMBERS
        || rows instanceof Payload.InFile
        || !stateMachine.ledger().has(FeatureLevel.TIMELINES)) {
      begin();
    } else if (gathered.size() == 1) {
      long before = groupsBegun;
      loop.schedule(
          MAX_GATHERING,
          () -> {
            if (groupsBegun == before) {
              begin();
            }
          });
    }
    return member.isApplied();
  }

  private void begin() {
    List<Member> group = List.copyOf(gathered);
    gathered.clear();
    groupsBegun++;
    underWay++;
    CompletableFuture<Optional<List<Stored>>> stored =
        Futures.within(loop, Timeouts.LATE, store(group), () -> "the file is late")
            .thenApply(Optional::of)
            .exceptionally(_ -> Optional.empty());
    CompletableFuture<Void> appended = new CompletableFuture<>();
    Futures.listen(
        loop,
        lastAppended.thenCompose(_ -> stored),
        rows -> {
          lapsedNanos = rows.isEmpty() ? loop.nanoTime() : lapsedNanos;
          append(group, rows);
          appended.complete(null);
        },
        appended::completeExceptionally);
    lastAppended = appended;
  }

  /** Says where each member's rows lie. */
  private CompletableFuture<List<Stored>> store(List<Member> group) {
    List<Member> sharing = group.stream().filter(it -> it.toStore().isPresent()).toList();
    if (sharing.isEmpty()) {
      return completedFuture(group.stream().map(it -> it.request().rows()).toList());
    }
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    sharing.forEach(member -> file.writeBytes(member.toStore().orElseThrow()));
    // The ids need not rise: a late upload may join a group, only to be refused when it is applied.
    long highest = sharing.stream().mapToLong(it -> it.save().exposure().id()).max().orElseThrow();
    return writes
        .rows(
            sharing.size() == 1 ? FileName.Kind.ROWS : FileName.Kind.GROUP,
            highest,
            file.toByteArray())
        .thenApply(shared -> placesIn(shared, group));
  }

  private static List<Stored> placesIn(Stored shared, List<Member> group) {
    Payload.InFile file = shared.payload().file().orElseThrow();
    List<Stored> places = new ArrayList<>();
    int offset = 0;
    for (Member member : group) {
      if (member.toStore().isEmpty()) {
        places.add(member.request().rows());
      } else if (file.name().kind() == FileName.Kind.ROWS) {
        places.add(shared);
      } else {
        int bytes = member.toStore().get().length;
        places.add(new Stored(new Payload.InGroup(file, offset, bytes), shared.receipts()));
        offset += bytes;
      }
    }
    return places;
  }

  private void append(List<Member> group, Optional<List<Stored>> rows) {
    CompletableFuture<Boolean> isApplied =
        rows.filter(_ -> mayAppend.getAsBoolean())
            .map(places -> stateMachine.record(commandOf(group, places)).thenApply(_ -> true))
            .orElseGet(() -> completedFuture(false));
    for (Member member : group) {
      Futures.listen(
          isApplied, member.isApplied()::complete, member.isApplied()::completeExceptionally);
    }
    Futures.listen(loop, isApplied, _ -> ended(), _ -> ended());
  }

  private Command commandOf(List<Member> group, List<Stored> places) {
    List<Command.Save> saves = new ArrayList<>();
    for (Member member : group) {
      saves.add(
          member.save().with(places.get(saves.size()), clock.now(), member.request().requestId()));
    }
    return saves.size() == 1 ? saves.getFirst() : new Command.SaveAll(saves);
  }

  private void ended() {
    underWay--;
    if (underWay == 0 && !gathered.isEmpty()) {
      begin();
    }
  }
}
