package skytile.save.files;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Has a majority of the voters sync a file. It is sent to all at once, except to a voter that is
 * still busy with files which the others synced a while ago. That one is asked only if it turns out
 * to be needed, and otherwise fetches the file later. So a slow voter sets nobody's pace, and has
 * no queue to work through when a failure makes it necessary. The control thread owns this.
 */
public final class QuorumWrites {
  /** Who has synced a file: all replicas of that home, or else a majority of the voters. */
  public record Synced(OptionalInt home, List<Receipt> receipts) {}

  /** A call that is still open though its file has a majority. */
  private record Surplus(int node, long sinceNanos, CompletableFuture<?> call) {}

  static final Duration HEDGE_AFTER = Timeouts.LATE.dividedBy(2);

  private static final int MAX_DOUBLINGS = 3;

  private final World world;
  private final Scheduler loop;
  private final Peers peers;
  private final HomeWrites homes;
  private final List<Surplus> surplus = new ArrayList<>();
  private final Map<Integer, Long> incarnations = new HashMap<>();
  private final Map<Integer, Long> rejoinSeenNanos = new HashMap<>();

  private final Map<Integer, Long> bytesUnderWay = new HashMap<>();

  /**
   * Writes that have run out of time since the last that succeeded. Each doubles the next limit, or
   * a narrow link would carry the same first bytes for ever.
   */
  private int timeouts;

  public QuorumWrites(World world, Peers peers) {
    this.world = world;
    this.loop = world.loop();
    this.peers = peers;
    this.homes = new HomeWrites(world, peers);
  }

  /** How long a file may take to cross a link: two more seconds for each mebibyte. */
  static Duration transferLimit(long bytes) {
    return Timeouts.SLOW.plusSeconds(bytes >> 19);
  }

  /**
   * Tries the home, if there is one, and else the voters. It fails as soon as no majority of those
   * can be had.
   *
   * @param voters the receipt that each voter would give, with incarnations that were read before
   *     this call
   */
  public CompletableFuture<Synced> write(
      FileName name, byte[] bytes, List<Receipt> voters, Optional<Home> home) {
    Supplier<CompletableFuture<Synced>> atVoters =
        () ->
            write(new LocalFiles.PutFile(name, bytes, false), voters)
                .thenApply(receipts -> new Synced(OptionalInt.empty(), receipts));
    return home.map(it -> writeAtHome(name, bytes, it).exceptionallyCompose(_ -> atVoters.get()))
        .orElseGet(atVoters);
  }

  /** Tries just the home, and soon gives up. */
  public CompletableFuture<Synced> writeAtHome(FileName name, byte[] bytes, Home home) {
    noteIncarnations(home.replicas());
    return home.replicas().stream().allMatch(one -> isSteady(one) && !homes.isResting(one))
        ? homes
            .write(name, bytes, home)
            .thenApply(_ -> new Synced(OptionalInt.of(home.shard()), home.replicas()))
        : Futures.unavailable("a replica of shard " + home.shard() + " has lately failed");
  }

  /**
   * Gives the voters' receipts for a file that is logged already, which may use the disks' reserve.
   */
  public CompletableFuture<List<Receipt>> restore(
      FileName name, byte[] bytes, List<Receipt> voters) {
    return write(new LocalFiles.PutFile(name, bytes, true), voters);
  }

  private CompletableFuture<List<Receipt>> write(LocalFiles.PutFile put, List<Receipt> voters) {
    surplus.removeIf(open -> open.call().isDone());
    noteIncarnations(voters);
    return new Write(put, voters).start();
  }

  private void noteIncarnations(List<Receipt> nodes) {
    for (Receipt voter : nodes) {
      Long before = incarnations.put(voter.node(), voter.incarnation());
      if (before != null && before < voter.incarnation()) {
        rejoinSeenNanos.put(voter.node(), loop.nanoTime());
      }
    }
  }

  /** A voter that has just rejoined may be doing so again and again, and voiding each receipt. */
  private boolean isSteady(Receipt voter) {
    Long seen = rejoinSeenNanos.get(voter.node());
    return seen == null || loop.hasPassed(Timeouts.SILENT, seen);
  }

  /** This node is always asked, or it would fetch back from the others what it has just sent. */
  private boolean isLagging(Receipt voter) {
    return voter.node() != peers.self()
        && surplus.stream()
            .anyMatch(
                open ->
                    open.node() == voter.node()
                        && loop.hasPassed(graceOf(open.node()), open.sinceNanos()));
  }

  /** A far voter has its round trip, and two more for a lost packet. */
  private Duration graceOf(int voter) {
    return HEDGE_AFTER.plus(peers.distances().to(voter).multipliedBy(3));
  }

  /** A voter that turns out to lag keeps only its oldest call, which says when it is free. */
  private void keep(Surplus newest) {
    surplus.add(newest);
    Futures.unlessDone(
        loop,
        graceOf(newest.node()),
        newest.call(),
        () ->
            surplus.stream()
                .filter(open -> open.node() == newest.node() && !open.call().isDone())
                .skip(1)
                .toList()
                .forEach(open -> open.call().cancel(false)));
  }

  private final class Write {
    private final Shipment shipment;
    private final List<Receipt> unasked;
    private final List<Receipt> steady;
    private final long startNanos = loop.nanoTime();
    private final int majority;
    private final Map<Integer, CompletableFuture<?>> calls = new TreeMap<>();
    private final List<Receipt> receipts = new ArrayList<>();
    private final CompletableFuture<List<Receipt>> result = new CompletableFuture<>();
    private final List<String> failures = new ArrayList<>();
    private final int mayFail;

    Write(LocalFiles.PutFile put, List<Receipt> voters) {
      shipment = new Shipment(world, peers, put);
      unasked = new ArrayList<>();
      // The first of a far zone passes the file on, so it should be one that is there.
      voters.stream()
          .filter(it -> peers.health().heardWithin(it.node(), Timeouts.LATE))
          .forEach(unasked::add);
      voters.stream().filter(it -> !unasked.contains(it)).forEach(unasked::add);
      steady = voters.stream().filter(QuorumWrites.this::isSteady).toList();
      majority = voters.size() / 2 + 1;
      mayFail = voters.size() - majority;
    }

    CompletableFuture<List<Receipt>> start() {
      unasked.stream().filter(voter -> !isLagging(voter)).toList().forEach(this::ask);
      askTheRestIfNeeded();
      if (!unasked.isEmpty()) {
        Futures.unlessDone(loop, HEDGE_AFTER, result, this::askTheRest);
      }
      return result;
    }

    private void askTheRestIfNeeded() {
      if (calls.size() - failures.size() < majority) {
        askTheRest();
      }
    }

    /** Their surplus calls are cancelled, which leaves their links to the file that is needed. */
    private void askTheRest() {
      for (Receipt voter : List.copyOf(unasked)) {
        surplus.stream()
            .filter(open -> open.node() == voter.node())
            .forEach(open -> open.call().cancel(false));
        ask(voter);
      }
    }

    private void ask(Receipt voter) {
      unasked.remove(voter);
      long bytes = shipment.bytes();
      // Files to one voter share its link, as an exposure's rows and its early decision do.
      Duration limit =
          transferLimit(bytesUnderWay.merge(voter.node(), bytes, Long::sum))
              .multipliedBy(1L << Math.min(timeouts, MAX_DOUBLINGS));
      CompletableFuture<Boolean> call = shipment.sendTo(voter.node(), limit);
      Futures.whenDone(
          call, () -> loop.execute(() -> bytesUnderWay.merge(voter.node(), -bytes, Long::sum)));
      calls.put(voter.node(), call);
      Futures.listen(loop, call, _ -> synced(voter), this::failed);
    }

    /** A majority that may be void by the time that it is logged waits a little for another. */
    private void synced(Receipt voter) {
      receipts.add(voter);
      if (receipts.size() >= majority && !awaitsSteadyMajority()) {
        finish();
      } else if (receipts.size() == majority) {
        askTheRest();
        Futures.unlessDone(
            loop, Timeouts.LATE.plusNanos(loop.nanoTime() - startNanos), result, this::finish);
      }
    }

    private boolean awaitsSteadyMajority() {
      return receipts.stream().filter(steady::contains).count() < majority
          && steady.stream().filter(voter -> !hasFailed(voter)).count() >= majority;
    }

    private boolean hasFailed(Receipt voter) {
      return calls.containsKey(voter.node()) && calls.get(voter.node()).isCompletedExceptionally();
    }

    private void finish() {
      if (!result.isDone()) {
        calls.forEach((node, call) -> keep(new Surplus(node, loop.nanoTime(), call)));
        timeouts = 0;
        result.complete(List.copyOf(receipts));
      }
    }

    private void failed(Throwable why) {
      if (result.isDone()) {
        return;
      }
      failures.add(why.getMessage());
      if (failures.size() > mayFail) {
        timeouts += loop.hasPassed(Timeouts.SLOW, startNanos) ? 1 : 0;
        result.completeExceptionally(
            new Unavailable(
                "no majority of the voters has synced the file: " + String.join("; ", failures)));
      } else if (receipts.size() >= majority && !awaitsSteadyMajority()) {
        finish();
      } else {
        askTheRestIfNeeded();
      }
    }
  }
}
