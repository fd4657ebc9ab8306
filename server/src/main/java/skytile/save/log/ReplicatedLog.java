package skytile.save.log;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Member;

/**
 * The one ordered log, as a node sees it. Raft stands behind it in production, and a model in the
 * simulation. Every node has one; on a node that is no voter it stays idle. Any thread may call it.
 * Only {@link #read} and {@link #trim} block, and passing faults are {@code Unavailable}.
 */
public interface ReplicatedLog {
  /** Raft refuses much larger entries. */
  int MAX_ENTRY_BYTES = (1 << 20) + 4096;

  /**
   * A go-on, by which an operator accepts a loss, raises the term to the next multiple of this. No
   * committed entry is lost between two such multiples.
   */
  long TERMS_A_GO_ON = 1_000_000_000;

  /** How many go-ons the log had had by this term. */
  static int goOns(long term) {
    return (int) (term / TERMS_A_GO_ON);
  }

  /** What the log feeds. Calls come one at a time, and must not block for long. */
  interface Listener {
    /** Replaces all state with the snapshot that was given to {@link #trim} for this index. */
    void restore(long index, byte[] snapshot);

    /** A committed entry. Indexes rise, with gaps. */
    void apply(long index, byte[] entry);

    /**
     * May come just before an entry that this node appended, even in an earlier process, and that
     * nobody can have acknowledged yet.
     */
    default void committedJustNow(long index) {}

    /** This node leads in this term, and has been given every entry of earlier terms. */
    void leading(long term);

    /** This node no longer leads. */
    void following();
  }

  /**
   * The term that this node's log had when the process started. For an empty folder it is the term
   * in which the others let it in, and 0 until they have, or if a go-on did.
   */
  default long termAtStart() {
    return 0;
  }

  /**
   * On the leader, how often a lone voter has taken this log at its word, as after a reboot. It may
   * have been an old copy each time.
   */
  default int reboots() {
    return 0;
  }

  /** Starts to feed the listener, from this node's last snapshot. Returns at once. */
  void start(Listener listener);

  /**
   * On the leader, appends an entry; calls from one thread keep their order. Completes with the
   * entry's index once it is synced on a majority and the listener here has been given it. A
   * failure leaves open whether it was committed.
   */
  CompletableFuture<Long> append(byte[] entry);

  /**
   * On the leader, a quorum read: completes once the listener has been given every entry that was
   * committed, by anyone, before this call.
   */
  CompletableFuture<Void> confirmLead();

  /** Reads an entry that the listener has been given, and that is past the last trim. */
  byte[] read(long index);

  /**
   * Lets this node forget entries up to the index. The snapshot is the listener's state just after
   * that entry, which may be far behind the newest: later entries must stay readable, here and on
   * any voter that is sent this snapshot.
   */
  void trim(long index, byte[] snapshot);

  /** On the leader, asks that voter to take over. */
  CompletableFuture<Void> handOver(int node);

  /**
   * On the leader, changes the voters. Completes once the change is committed. A leader that is not
   * among them hands over and fails, and the next one is to be asked.
   */
  CompletableFuture<Void> setVoters(List<Member> voters);

  /**
   * Advises that these voters should not take or be given the lead while another could. Nothing
   * that is promised here depends on it.
   */
  default void preferOthersTo(List<Integer> voters) {}

  /**
   * Shows where this log stands to a member that does not vote. It may have booted on a copy from
   * when it was the only voter, and then stops leading. Completes once it has answered, or not.
   */
  default CompletableFuture<Void> showTo(Member absent) {
    return CompletableFuture.completedFuture(null);
  }

  /** On the leader, the ids of the voters that the log counts now. */
  List<Integer> voters();

  /** Whether this node is a voter whose log runs, and has heard from a leader that recently. */
  boolean wasLedWithin(Duration duration);

  /** What this node's log waits for, in words for an operator; empty if nothing. */
  String waitingFor();
}
