package skytile.serve.coordinator;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import skytile.limit.BytePace;
import skytile.publish.topic.FutureWaits;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.GroupDoubt;

/**
 * Bounds what each login adds to one coordinator, before that sees the request. A refusal there
 * would fail other logins' requests in the same batch. A group's stored id is {@code LOGIN/ID}, and
 * all anonymous clients share the empty login. So each stored group keeps some room and a pace of
 * its own, which no other group can use up. Any thread may use it.
 */
public final class GroupAdmission {
  /**
   * What one login may have stored.
   *
   * @param slackBytes by which each group's offsets may still grow once strangers have filled that
   * @param life a group that nobody has used for this long is deleted
   */
  record Cap(int groups, long bytes, long slackBytes, Duration life) {}

  static final Cap ANONYMOUS = new Cap(2048, 8 << 20, 2 << 10, Duration.ofDays(7));
  static final Cap DECLARED = new Cap(256, 2 << 20, 0, GroupDoubt.LIFE);

  /** For the members of a group that had none when its login became full. */
  private static final int MEMBERS_SLACK_BYTES = 4 << 10;

  /** What a request costs beside its bytes. */
  private static final int OVERHEAD_BYTES = 512;

  /** A request that would wait longer for its login's turn is told to come again. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /**
   * The paces of a login or a group.
   *
   * @param joins a member that is joining takes memory for up to half an hour
   */
  private record Paces(BytePace joins, BytePace writes) {
    /** A login's members that are joining so take 22 MiB at most. */
    static Paces shareOf(int sharers) {
      return new Paces(
          new BytePace((8 << 10) / (double) sharers, (8 << 20) / sharers),
          new BytePace((1 << 20) / (double) sharers, (4 << 20) / sharers));
    }
  }

  private static final class StoredGroup {
    final Paces paces = Paces.shareOf(ANONYMOUS.groups());
    long bytes;

    /** What it had when its login last had room. */
    long keptBytes;

    /** Of members that have joined since its members were last stored. */
    long joiningBytes;

    long usedNanos;
  }

  private static final class Account {
    final Cap cap;
    final Map<String, StoredGroup> groups = new HashMap<>();
    final Paces paces = Paces.shareOf(1);

    /** The largest join of each member that has joined lately, by a hash of its ids. */
    final SequencedMap<String, Integer> joinBytes = new LinkedHashMap<>();

    long bytes;

    Account(String login) {
      cap = capOf(login);
    }
  }

  private final LongSupplier nanoTime;
  private final Map<String, Account> accounts = new HashMap<>();
  private final AssignmentRoom assignments;

  GroupAdmission(LongSupplier nanoTime, int memoryMib) {
    assignments = new AssignmentRoom(memoryMib);
    this.nanoTime = nanoTime;
  }

  static Cap capOf(String login) {
    return login.isEmpty() ? ANONYMOUS : DECLARED;
  }

  /**
   * For a request that may add a member. It blocks, or throws the client's answer. A member that
   * joins again, as all do at each rebalance, replaces what it held.
   *
   * @param member empty if it has no id yet
   */
  public void admitJoin(String group, String member, int requestBytes) {
    int more = requestBytes - (member.isEmpty() ? 0 : joinedBytes(group, member));
    requireRoomForMembers(group, Math.max(0, more));
    if (more <= 0) {
      await(group, Paces::writes, requestBytes);
    } else {
      await(group, Paces::joins, more);
      noteJoin(group, member, requestBytes, more);
    }
  }

  /** The same for a join that is only given an id, with which it will come again. */
  public void admitNaming(String group, int headerBytes) {
    requireRoomForMembers(group, 0);
    await(group, Paces::joins, headerBytes);
  }

  /** The same for any other that may change what is stored of a group's members. */
  public void admitMembers(String group, int requestBytes) {
    requireRoomForMembers(group, requestBytes);
    await(group, Paces::writes, requestBytes);
  }

  /** The same for a commit that writes so many bytes, of which so many are new to the store. */
  void admitCommit(String group, long writtenBytes, long growth) {
    requireRoomForOffsets(group, growth);
    await(group, Paces::writes, writtenBytes);
  }

  /** For an assignment that the coordinator is about to make. It never blocks, but may throw. */
  synchronized void admitAssignment(String group, long morePartitions) {
    if (morePartitions > 0) {
      requireRoomForMembers(group, morePartitions * AssignmentRoom.STORED_BYTES_A_PARTITION);
      assignments.require(group, morePartitions, accountOf(group).cap);
    }
  }

  /** Keeps a group from expiring. */
  public synchronized void noteUse(String group) {
    find(group).ifPresent(it -> it.usedNanos = nanoTime.getAsLong());
  }

  /** Hears that an entry has changed the stored bytes by so much. */
  synchronized void noteGrowth(Entry entry, long growth) {
    assignments.noteGrowth(entry, growth);
    String group = GroupEntries.groupOf(entry);
    Account account = accountOf(group);
    StoredGroup stored = account.groups.computeIfAbsent(group, _ -> new StoredGroup());
    stored.usedNanos = nanoTime.getAsLong();
    stored.bytes += growth;
    stored.joiningBytes = GroupEntries.isOffset(entry) ? stored.joiningBytes : 0;
    account.bytes += growth;
    if (account.bytes <= account.cap.bytes()) {
      stored.keptBytes = stored.bytes;
    }
    if (stored.bytes == 0) {
      account.groups.remove(group);
    }
  }

  /** Lets every group keep what it was loaded with, in whatever order that came. */
  synchronized void noteLoaded() {
    accounts.values().forEach(it -> it.groups.values().forEach(one -> one.keptBytes = one.bytes));
  }

  /** The time counts from this coordinator's start at the earliest. */
  synchronized List<String> expired() {
    long nowNanos = nanoTime.getAsLong();
    return accounts.values().stream()
        .flatMap(
            account ->
                account.groups.entrySet().stream()
                    .filter(
                        it -> nowNanos - it.getValue().usedNanos > account.cap.life().toNanos()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Members are stored in place of those before them, and send more than is stored, so a group may
   * ask for some times what it had. Once that has doubled its login, only the slack is left.
   */
  private synchronized void requireRoomForMembers(String group, long moreBytes) {
    Account account = accountOf(group);
    int times = account.bytes < 2 * account.cap.bytes() ? 4 : 1;
    long joining = moreBytes + find(group).map(it -> it.joiningBytes).orElse(0L);
    if (find(group)
        .filter(it -> it.bytes + joining <= times * it.keptBytes + MEMBERS_SLACK_BYTES)
        .isEmpty()) {
      requireRoomInLogin(group, joining);
    }
  }

  private synchronized void requireRoomForOffsets(String group, long growth) {
    long slack = accountOf(group).cap.slackBytes();
    if (find(group)
        .filter(it -> growth <= Math.max(0, it.keptBytes + slack - it.bytes))
        .isEmpty()) {
      requireRoomInLogin(group, growth);
    }
  }

  private void requireRoomInLogin(String group, long growth) {
    Account account = accountOf(group);
    Cap cap = account.cap;
    boolean isOneTooMany = find(group).isEmpty() && account.groups.size() >= cap.groups();
    if (isOneTooMany || account.bytes + growth > cap.bytes()) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception(
          "one login may store %s consumer groups, of %s bytes in all; delete some"
              .formatted(cap.groups(), cap.bytes()));
    }
  }

  private synchronized int joinedBytes(String group, String member) {
    return accountOf(group).joinBytes.getOrDefault(keyOf(group, member), 0);
  }

  private synchronized void noteJoin(String group, String member, int requestBytes, int more) {
    find(group).ifPresent(it -> it.joiningBytes += more);
    SequencedMap<String, Integer> recent = accountOf(group).joinBytes;
    recent.putLast(keyOf(group, member), requestBytes);
    if (recent.size() > RunningCoordinator.MAX_MEMBERS) {
      recent.pollFirstEntry();
    }
  }

  /** A client chooses both, at any length. */
  private static String keyOf(String group, String member) {
    return SealedCommits.tagOf(group.length() + group + member);
  }

  private Optional<StoredGroup> find(String group) {
    return Optional.ofNullable(accountOf(group).groups.get(group));
  }

  private Account accountOf(String group) {
    return accounts.computeIfAbsent(GroupEntries.loginOf(group), Account::new);
  }

  /** The login's, or while that is busy the group's own, if that has a turn to spare. */
  private synchronized BytePace paceOf(String group, Function<Paces, BytePace> kind, long bytes) {
    BytePace shared = kind.apply(accountOf(group).paces);
    return find(group)
        .filter(it -> shared.waitNanos() > 0 && bytes <= 2 * it.keptBytes + MEMBERS_SLACK_BYTES)
        .map(it -> kind.apply(it.paces))
        .filter(own -> own.waitNanos() == 0)
        .orElse(shared);
  }

  private void await(String group, Function<Paces, BytePace> kind, long bytes) {
    BytePace pace = paceOf(group, kind, bytes);
    long waitNanos = pace.waitNanos();
    if (waitNanos > LONGEST_WAIT.toNanos()) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
    var _ = pace.charge(OVERHEAD_BYTES + bytes);
    if (waitNanos > 0) {
      FutureWaits.forAny(List.of(), waitNanos);
    }
  }
}
