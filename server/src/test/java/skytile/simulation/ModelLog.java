package skytile.simulation;

import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import skytile.cluster.Member;
import skytile.save.log.ReplicatedLog;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Stands in for Raft, and gives no more than {@link ReplicatedLog} promises: a deposed leader is
 * told late, its open appends may or may not commit, and voters are given entries late.
 */
final class ModelLog {
  private record Proposal(
      Voter from, Consumer<Boolean> outcome, Optional<byte[]> entry, long dueNanos) {}

  /** What one node's log folder holds: a snapshot, and the entries after it. */
  private static final class Folder {
    long snapshotIndex;
    byte[] snapshot = {};
    long lastIndex;
  }

  private static final int OBSERVER = -1;

  private final Timeline timeline;
  private final Links links;
  private final List<byte[]> committed = new ArrayList<>();
  private final TreeMap<Integer, Folder> folders = new TreeMap<>();
  private final TreeMap<Integer, Voter> nodes = new TreeMap<>();
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private List<Integer> voters;
  private Optional<Voter> leader = Optional.empty();
  private long term;
  private long majoritySeenAt = -SECOND;
  private int trims;
  private Runnable onCommit = () -> {};

  /** As when a needed follower answers heartbeats while its disk is busy: only reads go on. */
  boolean stallsEntries;

  /** How long an entry takes at least, as when the other voters are far away. */
  long commitNanos;

  /** The members to which a leader has shown its log. */
  final Set<Integer> shownTo = new TreeSet<>();

  /** As when a new voter is slow to catch up. */
  boolean refusesNewVoters;

  /** A change of the voters, though it counts, is not known to be committed before this. */
  CompletableFuture<Void> endOfVoterChanges = CompletableFuture.completedFuture(null);

  /** This voter says that its log waits, as on a full disk. */
  int keptOut = Integer.MAX_VALUE;

  ModelLog(Timeline timeline, Links links, List<Integer> voters) {
    this.timeline = timeline;
    this.links = links;
    this.voters = voters;
    timeline.after(0, this::tick);
  }

  ReplicatedLog of(int node, Life life) {
    Voter voter = new Voter(node, life, folders.computeIfAbsent(node, _ -> new Folder()));
    nodes.put(node, voter);
    return voter;
  }

  /** A log that is fed each entry as it is committed, after which the step runs. */
  ReplicatedLog observe(Runnable step) {
    Voter observer = new Voter(OBSERVER, new Life(timeline), new Folder());
    onCommit =
        () -> {
          observer.folder.lastIndex = committed.size();
          observer.feed();
          step.run();
        };
    return observer;
  }

  /** Commits an entry as if an earlier release had, or as one that an earlier leader left. */
  void commit(byte[] entry) {
    committed.add(entry);
    leader.orElseThrow().folder.lastIndex = committed.size();
    leader.get().life.execute(leader.get()::feed);
  }

  /** The same, by a leader whose mark shows that it appended the entry and never committed it. */
  void commitAsOwn(byte[] entry) {
    leader.orElseThrow().ownAndOpen.add(committed.size() + 1L);
    commit(entry);
  }

  /** The entries that the leader has appended, and not yet committed. */
  List<byte[]> uncommitted() {
    return proposals.stream().flatMap(it -> it.entry().stream()).toList();
  }

  /** Gives every voter, of which none may be running, this snapshot in place of its entries. */
  void replaceWith(byte[] snapshot) {
    for (int voter : voters) {
      Folder folder = folders.get(voter);
      folder.snapshot = snapshot;
      folder.snapshotIndex = committed.size();
      folder.lastIndex = committed.size();
    }
  }

  byte[] snapshot(int node) {
    return folders.get(node).snapshot;
  }

  void wipe(int node) {
    folders.remove(node);
  }

  int length() {
    return committed.size();
  }

  /** Gives every voter, of which none may be running, its log as it was at this length. */
  void rollBack(int length, long toTerm) {
    depose();
    committed.subList(length, committed.size()).clear();
    for (Folder folder : folders.values()) {
      folder.lastIndex = Math.min(folder.lastIndex, length);
      if (folder.snapshotIndex > length) {
        folder.snapshotIndex = 0;
        folder.snapshot = new byte[0];
      }
    }
    term = toTerm;
  }

  int voterCount() {
    return voters.size();
  }

  int trims() {
    return trims;
  }

  long terms() {
    return term;
  }

  OptionalInt leader() {
    return leader.stream().mapToInt(voter -> voter.id).findAny();
  }

  /** As an election may, whatever the advice. */
  void makeLeader(int node) {
    depose();
    elect(nodes.get(node));
  }

  List<Integer> adviceTo(int node) {
    return nodes.get(node).advice;
  }

  private void tick() {
    timeline.after(50 * MILLI, this::tick);
    if (leader.filter(this::hasMajority).isPresent()) {
      majoritySeenAt = timeline.now();
      commit();
    } else if (timeline.now() - majoritySeenAt > SECOND / 2 && timeline.random.nextInt(5) == 0) {
      List<Voter> fit = nodes.values().stream().filter(this::canLead).toList();
      depose();
      if (!fit.isEmpty()) {
        elect(fit.get(timeline.random.nextInt(fit.size())));
      }
    }
  }

  private boolean canLead(Voter voter) {
    return voters.contains(voter.id)
        && voter.folder.lastIndex == committed.size()
        && hasMajority(voter);
  }

  private boolean hasMajority(Voter voter) {
    return voter.life.isRunning() && 2 * inTouchWith(voter).size() > voters.size();
  }

  private List<Voter> inTouchWith(Voter voter) {
    return voters.stream()
        .map(nodes::get)
        .filter(
            other -> other != null && other.life.isRunning() && links.bothWays(voter.id, other.id))
        .toList();
  }

  private void elect(Voter voter) {
    leader = Optional.of(voter);
    majoritySeenAt = timeline.now();
    long newTerm = ++term;
    timeline.note("node " + voter.id + " leads");
    voter.life.execute(
        () -> {
          voter.feed();
          voter.leadingIn = newTerm;
          voter.listener.leading(newTerm);
        });
  }

  private void depose() {
    leader.ifPresent(
        old -> {
          long oldTerm = term;
          timeline.after(
              timeline.delay(2 * SECOND), () -> old.life.execute(() -> old.stepDown(oldTerm)));
        });
    leader = Optional.empty();
    proposals.forEach(
        proposal -> proposal.from().life.execute(() -> proposal.outcome().accept(false)));
    proposals.clear();
  }

  /** Commits some of what is proposed, and brings the voters that are in touch up to date. */
  private void commit() {
    if (leader.filter(this::hasMajority).isEmpty()) {
      return;
    }
    Voter head = leader.get();
    for (int left = timeline.random.nextInt(1, 6); left > 0; left--) {
      Proposal proposal =
          proposals.stream()
              .filter(it -> !stallsEntries || it.entry().isEmpty())
              .findFirst()
              .orElse(null);
      if (proposal == null || proposal.dueNanos() > timeline.now()) {
        break;
      }
      proposals.remove(proposal);
      proposal.entry().ifPresent(committed::add);
      onCommit.run();
      head.life.execute(
          () -> {
            head.feed();
            proposal.outcome().accept(true);
          });
    }
    head.folder.lastIndex = committed.size();
    for (Voter follower : inTouchWith(head)) {
      if (follower.folder.lastIndex < head.folder.snapshotIndex) {
        follower.folder.snapshotIndex = head.folder.snapshotIndex;
        follower.folder.snapshot = head.folder.snapshot;
      }
      if (follower.folder.lastIndex < committed.size()) {
        follower.folder.lastIndex = committed.size();
        timeline.after(timeline.delay(100 * MILLI), () -> follower.life.execute(follower::feed));
      }
    }
  }

  private final class Voter implements ReplicatedLog {
    final int id;
    final Life life;
    final Folder folder;
    final List<Long> ownAndOpen = new ArrayList<>();
    Listener listener;
    List<Integer> advice = List.of();
    long given;
    long leadingIn;

    Voter(int id, Life life, Folder folder) {
      this.id = id;
      this.life = life;
      this.folder = folder;
    }

    void feed() {
      if (given < folder.snapshotIndex) {
        given = folder.snapshotIndex;
        listener.restore(given, folder.snapshot);
      }
      while (given < folder.lastIndex) {
        given++;
        if (ownAndOpen.contains(given)) {
          listener.committedJustNow(given);
        }
        listener.apply(given, committed.get((int) given - 1));
      }
    }

    void stepDown(long fromTerm) {
      if (leadingIn == fromTerm) {
        leadingIn = 0;
        listener.following();
      }
    }

    @Override
    public void start(Listener newListener) {
      listener = newListener;
      life.execute(this::feed);
    }

    @Override
    public CompletableFuture<Long> append(byte[] entry) {
      return propose(Optional.of(entry)).thenApply(_ -> given);
    }

    @Override
    public CompletableFuture<Void> confirmLead() {
      return propose(Optional.empty());
    }

    private CompletableFuture<Void> propose(Optional<byte[]> entry) {
      if (leadingIn != term || leader.isEmpty()) {
        return Futures.unavailable("not the leader");
      }
      CompletableFuture<Void> result = new CompletableFuture<>();
      proposals.add(
          new Proposal(
              this,
              succeeded -> {
                var _ =
                    succeeded
                        ? result.complete(null)
                        : result.completeExceptionally(new Unavailable("deposed"));
              },
              entry,
              timeline.now() + commitNanos));
      timeline.after(commitNanos + timeline.delay(30 * MILLI), ModelLog.this::commit);
      return result;
    }

    @Override
    public byte[] read(long index) {
      if (index <= folder.snapshotIndex) {
        throw new Unavailable("entry " + index + " is trimmed");
      }
      return committed.get((int) index - 1);
    }

    @Override
    public void trim(long index, byte[] snapshot) {
      if (id != OBSERVER && index > folder.snapshotIndex) {
        folder.snapshotIndex = index;
        folder.snapshot = snapshot;
        trims++;
      }
    }

    @Override
    public CompletableFuture<Void> showTo(Member absent) {
      shownTo.add(absent.id());
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> handOver(int node) {
      return confirmLead()
          .thenRun(
              () -> {
                if (leadingIn == term && canLead(nodes.get(node))) {
                  depose();
                  elect(nodes.get(node));
                }
              });
    }

    @Override
    public CompletableFuture<Void> setVoters(List<Member> members) {
      return confirmLead()
          .thenRun(
              () -> {
                List<Integer> before = voters;
                voters = members.stream().map(Member::id).toList();
                if (refusesNewVoters
                    || leadingIn != term
                    || leader.isEmpty()
                    || !hasMajority(this)) {
                  voters = before;
                  throw new Unavailable("the new voters have no majority");
                }
                commit();
                if (!voters.contains(id)) {
                  depose();
                }
              })
          .thenCompose(_ -> endOfVoterChanges);
    }

    @Override
    public void preferOthersTo(List<Integer> yielding) {
      advice = yielding;
    }

    @Override
    public List<Integer> voters() {
      return voters;
    }

    @Override
    public boolean wasLedWithin(Duration duration) {
      return leader.filter(head -> inTouchWith(head).contains(this)).isPresent();
    }

    @Override
    public String waitingFor() {
      if (id == keptOut) {
        return "its disk is full";
      }
      return voters.contains(id) && folder.lastIndex == 0 ? "its log is empty" : "";
    }
  }
}
