package skytile.filter;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.filter.Gate.Check;
import skytile.filter.Keys.Probe;
import skytile.filter.Ladder.Rung;
import skytile.world.Invariants;

/**
 * Many filters, kept so that a {@link Sieve} can run them together. Equal checks share a slot,
 * thresholds stand on {@link Ladder ladders}, and places and ids are in one {@link KeyTable}.
 *
 * <p>Any thread may use it. A change costs microseconds, or milliseconds for a long watchlist. Now
 * and then one makes the table anew, which holds up other changes, but no sieve.
 */
public final class FilterIndex {
  /** Bounds what one row can cost all filters together, hits aside, at about 10 microseconds. */
  static final int MAX_STEPS = 8192;

  private static final int LEAST_KEYS = 1024;

  /**
   * Stands for all equal filters, from when the first is added until the last is removed. After
   * that it keeps none of them alive.
   */
  public static final class Entry {
    /** Its place in a sieve. A later entry may take it over. */
    final int number;

    private final long firstVersion;
    private volatile long endVersion = Long.MAX_VALUE;

    private Entry(int number, long firstVersion) {
      this.number = number;
      this.firstVersion = firstVersion;
    }

    boolean isIn(long version) {
      return firstVersion <= version && version < endVersion;
    }
  }

  /** An entry's filter, with a gate whose checks have their slots, and its form's fields. */
  record Member(Entry entry, Filter filter, Gate gate, long fields) {}

  private final ReentrantLock changing = new ReentrantLock();

  // Guarded by that lock.
  private final Counted<Filter, Entry> entries = new Counted<>();
  private final Counted<Form, Check> checks = new Counted<>();
  private final BitSet numbers = new BitSet();
  private int keyCount;

  // Changed under both that lock and this object's, which is never held for long.
  private final BitSet slots = new BitSet();
  private final BitSet keyedSlots = new BitSet();
  private final Map<Ladder.Side, Ladder> ladders = new HashMap<>();
  private final Counted<Form, Probe> probes = new Counted<>();
  private final Counted<Form, Form> passes = new Counted<>();
  private final List<@Nullable Member> members = new ArrayList<>();
  private KeyTable table = new KeyTable(LEAST_KEYS);
  private int steps;
  private long version;
  private @Nullable Sieve sieve;

  /**
   * False for a filter that would delay the others: it is costly, or it brings expressions of its
   * own and the index is full of those. Such a filter is better run alone, in its client's share.
   */
  public synchronized boolean hasRoomFor(Filter filter) {
    int more =
        filter
            .gate
            .checks()
            .flatMap(FilterIndex::passesOf)
            .distinct()
            .filter(form -> !passes.has(form))
            .mapToInt(form -> form.steps)
            .sum();
    return !filter.isCostly() && (more == 0 || steps + more <= MAX_STEPS);
  }

  /** Takes any filter. Each call is to be matched by one of {@link #remove}. */
  public Entry add(Filter filter) {
    changing.lock();
    try {
      Entry fresh = new Entry(numbers.nextClearBit(0), version + 1);
      if (entries.add(filter, fresh)) {
        Gate gate = filter.gate.replacing(this::share);
        place(fresh.number, new Member(fresh, filter, gate, filter.condition.form().fields));
      }
      return entries.get(filter);
    } finally {
      changing.unlock();
    }
  }

  /** The sieves that hold it go on doing so. */
  public void remove(Entry entry) {
    changing.lock();
    try {
      Invariants.check(entry.isIn(version), "a filter is removed as often as it was added");
      Member member = Objects.requireNonNull(members.get(entry.number));
      if (entries.remove(member.filter())) {
        entry.endVersion = version + 1;
        place(entry.number, null);
        member.gate().checks().forEach(this::release);
        if (table.capacity() > 3L * keyCount + 2 * LEAST_KEYS) {
          renewTable();
        }
      }
    } finally {
      changing.unlock();
    }
  }

  /** The filters that it has now. */
  public synchronized Sieve sieve() {
    if (sieve == null) {
      sieve =
          new Sieve(
              version,
              members.toArray(new Member[0]),
              slots.length(),
              (BitSet) keyedSlots.clone(),
              new HashMap<>(ladders),
              probes.values().toList(),
              table);
    }
    return sieve;
  }

  /** An entry is shown only while all its checks are filed, so a sieve may be taken at any time. */
  private synchronized void place(int number, @Nullable Member member) {
    numbers.set(number, member != null);
    if (number == members.size()) {
      members.add(null);
    }
    members.set(number, member);
    members.subList(numbers.length(), members.size()).clear();
    version++;
    sieve = null;
  }

  private Check share(Check own) {
    Form form = own.condition().form();
    if (checks.add(
        form, new Check(own.condition(), own.rung(), own.keys(), slots.nextClearBit(0)))) {
      Check check = checks.get(form);
      file(check);
      Keys keys = check.keys();
      if (keys != null) {
        keyCount += keys.size();
        if (keys.size() <= table.room()) {
          table.add(keys, check.slot());
        } else {
          renewTable();
        }
      }
    }
    return checks.get(form);
  }

  private void release(Check check) {
    if (checks.remove(check.condition().form())) {
      keyCount -= check.keys() == null ? 0 : check.keys().size();
      unfile(check);
    }
  }

  private synchronized void file(Check check) {
    slots.set(check.slot());
    passesOf(check).forEach(form -> steps += passes.add(form, form) ? form.steps : 0);
    Rung rung = check.rung();
    if (rung != null) {
      Ladder ladder = ladders.getOrDefault(rung.side(), Ladder.emptyFor(rung));
      ladders.put(rung.side(), ladder.with(rung.least(), check.slot()));
    }
    Keys keys = check.keys();
    if (keys != null) {
      keyedSlots.set(check.slot());
      keys.probes().forEach(probe -> probes.add(probe.form(), probe));
    }
  }

  private synchronized void unfile(Check check) {
    slots.clear(check.slot());
    passesOf(check).forEach(form -> steps -= passes.remove(form) ? form.steps : 0);
    Rung rung = check.rung();
    if (rung != null) {
      ladders.computeIfPresent(rung.side(), (_, ladder) -> ladder.without(check.slot()));
    }
    Keys keys = check.keys();
    if (keys != null) {
      keyedSlots.clear(check.slot());
      keys.probes().forEach(probe -> probes.remove(probe.form()));
    }
  }

  /** What a check may cause to be worked out for every row. */
  private static Stream<Form> passesOf(Check check) {
    Keys keys = check.keys();
    if (keys != null) {
      return keys.probes().stream().map(Probe::form);
    }
    return Stream.of(check.rung() == null ? check.condition().form() : check.rung().value().form());
  }

  /** Leaves out the keys of checks that have gone. The room to spare pays for the next time. */
  private void renewTable() {
    KeyTable fresh = new KeyTable(Math.addExact(keyCount, keyCount / 2 + LEAST_KEYS));
    checks
        .values()
        .filter(check -> check.keys() != null)
        .forEach(check -> fresh.add(Objects.requireNonNull(check.keys()), check.slot()));
    synchronized (this) {
      table = fresh;
      sieve = null;
    }
  }
}
