package skytile.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * The work by which a node is judged. The rule: <b>a node that is failing at a {@link Duty}, while
 * a peer could do it, gives way and is not reachable.</b> A leader hands over, and a node whose
 * disk keeps failing is replaced like one that is silent. Any thread may use it.
 */
public final class Duties {
  private record Entry(Duty duty, Supplier<CompletableFuture<Boolean>> trial) {}

  private final Scheduler clock;
  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  Duties(Scheduler clock) {
    this.clock = clock;
  }

  /** Adds a duty, named by what follows "it fails to". */
  public Duty add(Duty.Kind kind, String job) {
    return add(kind, job, () -> completedFuture(true));
  }

  /**
   * The same for a duty that a node can try out before it takes the lead.
   *
   * @param trial says whether this node could do it now. It is called on the control thread, must
   *     not block, and has {@link Timeouts#SILENT} to answer
   */
  public Duty add(Duty.Kind kind, String job, Supplier<CompletableFuture<Boolean>> trial) {
    Duty duty = new Duty(clock, kind, job);
    entries.add(new Entry(duty, trial));
    return duty;
  }

  /** The most urgent first. */
  public List<Duty.Failure> failing() {
    return failures(entries.stream().map(Entry::duty));
  }

  /** Those that keep the node from being reachable: its disk's, and any that it gave way over. */
  public List<Duty.Failure> leftToPeers() {
    return failures(
        entries.stream()
            .map(Entry::duty)
            .filter(duty -> duty.kind() == Duty.Kind.DISK || duty.isResting()));
  }

  /** Notes that this node is handing over the lead because of the duties that are failing. */
  public void giveUp() {
    entries.forEach(entry -> entry.duty().giveUp());
  }

  /**
   * Whether this leader has cause to call on voters that rest: no alert is published, for a reason
   * that it has not yet tried a hand-over for. So each fault costs one more hand-over at most.
   */
  public boolean mayEndRests() {
    return upTo(Duty.Kind.LEAD).map(Entry::duty).anyMatch(Duty::isFailingAnew);
  }

  /** Whether nothing speaks against this node for the duties of that kind, or more urgent ones. */
  public boolean isClearOf(Duty.Kind kind, boolean despiteRests) {
    return upTo(kind)
        .map(Entry::duty)
        .noneMatch(it -> (it.isResting() && !despiteRests) || it.failure().isPresent());
  }

  /** The same, and their trials pass. */
  public CompletableFuture<Boolean> couldDo(Duty.Kind kind, boolean despiteRests) {
    return isClearOf(kind, despiteRests)
        ? Futures.all(upTo(kind).map(this::attempt).toList())
            .thenApply(passed -> !passed.contains(false))
        : completedFuture(false);
  }

  private CompletableFuture<Boolean> attempt(Entry entry) {
    return Futures.within(
            clock, Timeouts.SILENT, Futures.attempt(entry.trial()).copy(), () -> "no answer")
        .exceptionally(_ -> false);
  }

  private Stream<Entry> upTo(Duty.Kind kind) {
    return entries.stream().filter(entry -> entry.duty().kind().compareTo(kind) <= 0);
  }

  private static List<Duty.Failure> failures(Stream<Duty> duties) {
    return duties
        .flatMap(duty -> duty.failure().stream())
        .sorted(Comparator.comparing(Duty.Failure::kind))
        .toList();
  }
}
