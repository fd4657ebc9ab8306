package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import skytile.limit.BytePace;
import skytile.publish.topic.FutureWaits;
import skytile.save.consumers.CoordinatorState.Entry;

/**
 * Bounds what each login adds to one coordinator, before that sees the request. A refusal there
 * would fail other logins' requests in the same batch. A group's stored id is {@code LOGIN/ID}, and
 * all anonymous clients share the empty login. Any thread may use it.
 */
public final class GroupAdmission {
  /** What one login may have stored. */
  record Cap(int groups, long bytes) {}

  static final Cap ANONYMOUS = new Cap(2048, 8 << 20);
  static final Cap DECLARED = new Cap(256, 2 << 20);

  /** An anonymous group that nobody has used for this long is deleted. */
  static final Duration ANONYMOUS_LIFE = Duration.ofDays(7);

  /** What a request costs beside its bytes. */
  private static final int OVERHEAD_BYTES = 512;

  /** A request that would wait longer for its login's turn is told to come again. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private static final class StoredGroup {
    long bytes;
    long usedNanos;
  }

  private static final class Account {
    final Map<String, StoredGroup> groups = new HashMap<>();

    /** A member that is joining takes memory for up to half an hour: 14 MiB at this pace. */
    final BytePace joins = new BytePace(8 << 10, 8 << 20);

    final BytePace writes = new BytePace(512 << 10, 4 << 20);
    long bytes;
  }

  private final LongSupplier nanoTime;
  private final Map<String, Account> accounts = new HashMap<>();

  GroupAdmission(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** For a request that may add a member. It blocks, or throws the client's answer. */
  public void admitJoin(String group, int requestBytes) {
    await(withRoomFor(group).joins, requestBytes);
  }

  /** The same for any other that may store something. */
  public void admitWrite(String group, int requestBytes) {
    await(withRoomFor(group).writes, requestBytes);
  }

  /** Keeps an anonymous group from expiring. */
  public synchronized void noteUse(String group) {
    StoredGroup stored = accountOf(group).groups.get(group);
    if (stored != null) {
      stored.usedNanos = nanoTime.getAsLong();
    }
  }

  /** Hears that an entry has changed the stored bytes by so much. */
  synchronized void noteGrowth(Entry entry, long growth) {
    // Every key of Kafka's coordinator begins with its type, and then the group's id.
    ByteBuffer key = ByteBuffer.wrap(entry.key());
    String group = new String(entry.key(), 2 * Short.BYTES, key.getShort(Short.BYTES), UTF_8);
    Account account = accountOf(group);
    StoredGroup stored = account.groups.computeIfAbsent(group, _ -> new StoredGroup());
    stored.usedNanos = nanoTime.getAsLong();
    stored.bytes += growth;
    account.bytes += growth;
    if (stored.bytes == 0) {
      account.groups.remove(group);
    }
  }

  /** The time counts from this coordinator's start at the earliest. */
  synchronized List<String> expired() {
    long nowNanos = nanoTime.getAsLong();
    return accountOf("/").groups.entrySet().stream()
        .filter(it -> nowNanos - it.getValue().usedNanos > ANONYMOUS_LIFE.toNanos())
        .map(Map.Entry::getKey)
        .toList();
  }

  private synchronized Account withRoomFor(String group) {
    Account account = accountOf(group);
    Cap cap = group.startsWith("/") ? ANONYMOUS : DECLARED;
    boolean isOneTooMany =
        !account.groups.containsKey(group) && account.groups.size() >= cap.groups();
    if (isOneTooMany || account.bytes >= cap.bytes()) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception(
          "one login may store %s consumer groups, of %s bytes in all; delete some"
              .formatted(cap.groups(), cap.bytes()));
    }
    return account;
  }

  private Account accountOf(String group) {
    return accounts.computeIfAbsent(group.substring(0, group.indexOf('/')), _ -> new Account());
  }

  private static void await(BytePace pace, int requestBytes) {
    if (pace.waitNanos() > LONGEST_WAIT.toNanos()) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
    long waitNanos = pace.charge(OVERHEAD_BYTES + (long) requestBytes);
    if (waitNanos > 0) {
      FutureWaits.forAny(List.of(), Math.min(waitNanos, LONGEST_WAIT.toNanos()));
    }
  }
}
