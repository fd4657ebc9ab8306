package skytile.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.filter.FilterIndex.Entry;
import skytile.filter.FilterIndex.Member;
import skytile.filter.Gate.Check;
import skytile.filter.Keys.Probe;
import skytile.world.Unavailable;

/**
 * Runs the filters that a {@link FilterIndex} had at one moment, with the results of {@link
 * Filter#passing}. A filter that passes nothing of a block of rows usually costs it a few
 * nanoseconds. Immutable, and safe on any thread.
 */
public final class Sieve {
  /** Bounds the sets of rows, of which each check may have one. */
  static final int BLOCK_ROWS = 2048;

  /** Starting a test costs as much as this many rows of it. */
  private static final int START_ROWS = 48;

  /** A cone's keys find about twice as many rows as it holds. */
  private static final int SEARCHES_A_ROW = 4;

  /** A keyed check of this many steps is a search, and no mere comparison. */
  private static final int SEARCH_STEPS = 8;

  /** What it costs to follow a link of the table, and to note its rows. */
  private static final int LINK_STEPS = 16;

  /** Ends the turn of an entry whose next test would take it past its share. */
  private static final class PastShare extends RuntimeException {
    PastShare() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final long version;
  private final @Nullable Member[] members;
  private final int slots;
  private final BitSet keyedSlots;
  private final Map<Ladder.Side, Ladder> ladders;
  private final List<Probe> probes;
  private final KeyTable table;
  private final long fields;

  Sieve(
      long version,
      @Nullable Member[] members,
      int slots,
      BitSet keyedSlots,
      Map<Ladder.Side, Ladder> ladders,
      List<Probe> probes,
      KeyTable table) {
    this.version = version;
    this.members = members;
    this.slots = slots;
    this.keyedSlots = keyedSlots;
    this.ladders = ladders;
    this.probes = probes;
    this.table = table;
    long named = 0;
    for (int number = 0; number < members.length; number++) {
      Member member = members[number];
      if (member != null) {
        named |= member.fields();
      }
    }
    fields = named;
  }

  public boolean holds(Entry entry) {
    return entry.isIn(version);
  }

  /** A new set of the columns that it reads. */
  public Set<AlertField> fields() {
    return Form.fieldsIn(fields);
  }

  /** Takes rows in any order, and is quickest if neighbours on the sky are side by side. */
  public Sifted sift(AlertColumns alerts) {
    return sift(alerts, new Hits(Integer.MAX_VALUE, Long.MAX_VALUE, () -> false));
  }

  /**
   * The same, but it gives up on each entry that passes more rows than this, or that has its own
   * cones or regions searched for several times as many, or whose catalogue cannot be read. If all
   * together would cost a row over {@link FilterIndex#MAX_STEPS}, it also gives up on those that
   * take more than an equal share of that.
   */
  public Sifted sift(AlertColumns alerts, int maxRows) {
    return sift(alerts, maxRows, () -> false);
  }

  /** The same, and once it is overdue it gives up on every entry that needs more work. */
  public Sifted sift(AlertColumns alerts, int maxRows, BooleanSupplier isOverdue) {
    long steps = (long) FilterIndex.MAX_STEPS * Math.max(BLOCK_ROWS, alerts.size());
    return sift(alerts, new Hits(maxRows, steps, isOverdue));
  }

  private Sifted sift(AlertColumns alerts, Hits hits) {
    for (int first = 0; first < alerts.size(); first += BLOCK_ROWS) {
      int size = Math.min(BLOCK_ROWS, alerts.size() - first);
      new Block(new TestedRows(alerts, first, null, size, null), hits).sift();
    }
    return hits.sifted();
  }

  /** The rows that each entry has passed so far, and what that has cost. */
  private final class Hits {
    private final @Nullable IntArrayList[] byNumber = new IntArrayList[members.length];
    private final int[] searched = new int[members.length];
    private final int maxRows;
    final BitSet broad = new BitSet();

    final SharedWork tests;
    final SharedWork lookUps;
    final BooleanSupplier isOverdue;

    /** The probes whose keys so many checks have that those are tested as if they had none. */
    final Set<Form> crowded = new HashSet<>();

    Hits(int maxRows, long steps, BooleanSupplier isOverdue) {
      this.maxRows = maxRows;
      this.isOverdue = isOverdue;
      tests = new SharedWork(steps, members.length);
      lookUps = new SharedWork(steps / LINK_STEPS, probes.size());
    }

    void add(int number, int first, BitSet rows, int searches) {
      searched[number] += searches;
      IntArrayList all = byNumber[number];
      int more = rows.cardinality();
      if (more > maxRows - (all == null ? 0 : all.size())
          || searched[number] / SEARCHES_A_ROW > maxRows) {
        giveUp(number);
      } else if (more > 0) {
        all = byNumber[number] = all == null ? new IntArrayList(more) : all;
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
          all.add(first + row);
        }
      }
    }

    void giveUp(int number) {
      broad.set(number);
      byNumber[number] = null;
    }

    Sifted sifted() {
      Map<Entry, int[]> rows = new LinkedHashMap<>();
      for (int number = 0; number < members.length; number++) {
        IntArrayList some = byNumber[number];
        if (some != null) {
          rows.put(Objects.requireNonNull(members[number]).entry(), some.toIntArray());
        }
      }
      return new Sifted(version, rows, broad);
    }
  }

  /** What is known so far of the checks in some rows. */
  private final class Block implements Gate.Judge {
    private final TestedRows batch;
    private final Hits hits;
    private final BitSet none = new BitSet();

    /** The checks that are known to be true in no row. */
    private final BitSet idle = new BitSet(slots);

    /** For the others, as {@link #atMost}. */
    private final @Nullable BitSet[] most = new BitSet[slots];

    /** The checks that are true in all of those rows. */
    private final BitSet settled = new BitSet(slots);

    /** The rows that each check was tested on, or for its lowest rung, all of a ladder's checks. */
    private final short[] spent = new short[slots];

    /** The number of the entry at hand. */
    private int number;

    /** The rows that were searched for on its behalf. */
    private int searches;

    /** Whether a catalogue could not be read. That must not hold up the filters that need none. */
    private boolean lacksCatalog;

    Block(TestedRows batch, Hits hits) {
      this.hits = hits;
      this.batch = batch;
      idle.or(keyedSlots);
      // A probe of a filter that was being added or removed may read a column that is not there.
      for (int probe = 0; probe < probes.size(); probe++) {
        Form form = probes.get(probe).form();
        try {
          if ((form.fields & ~fields) == 0 && !hits.crowded.contains(form) && !lookUp(probe)) {
            hits.crowded.add(form);
          }
        } catch (Unavailable _) {
          lacksCatalog = true;
        }
      }
    }

    void sift() {
      BitSet rows = new BitSet(batch.size());
      for (number = 0; number < members.length; number++) {
        Member member = members[number];
        if (member == null || hits.broad.get(number)) {
          continue;
        }
        try {
          if (lacksCatalog && (member.fields() & Form.CATALOG) != 0) {
            hits.giveUp(number);
          } else if (member.gate().mayPass(this)) {
            rows.set(0, batch.size());
            searches = 0;
            member.gate().narrow(rows, this);
            hits.add(number, batch.first(), rows, searches);
          }
        } catch (Unavailable _) {
          lacksCatalog = true;
          hits.giveUp(number);
        } catch (PastShare _) {
          hits.giveUp(number);
        }
      }
    }

    /** False if it has found only some of the candidates. */
    private boolean lookUp(int index) {
      if (hits.isOverdue.getAsBoolean()) {
        return false;
      }
      Probe probe = probes.get(index);
      long[] values = probe.value().values().apply(batch).values();
      int rowMask = Comparison.rowMask(values.length);
      long[] keys = new long[batch.size()];
      for (int row = 0; row < keys.length; row++) {
        keys[row] = probe.keyOf(values[row & rowMask]);
      }
      long mostLinks = hits.lookUps.leftFor(index);
      long links = table.find(keys, mostLinks, this::addCandidates);
      hits.lookUps.charge(index, links);
      return links <= mostLinks;
    }

    private void addCandidates(int slot, int from, int to) {
      if (keyedSlots.get(slot)) {
        BitSet rows = most[slot];
        if (rows == null) {
          rows = most[slot] = new BitSet(batch.size());
          idle.clear(slot);
        }
        rows.set(from, to);
      }
    }

    @Override
    public @Nullable BitSet atMost(Check check) {
      if (!hits.crowded.isEmpty() && !settled.get(check.slot()) && isCrowded(check)) {
        return null;
      }
      return idle.get(check.slot()) ? none : most[check.slot()];
    }

    private boolean isCrowded(Check check) {
      Keys keys = check.keys();
      return keys != null
          && keys.probes().stream().map(Probe::form).anyMatch(hits.crowded::contains);
    }

    /**
     * Each filter tests only its own rows, until those add up to the block. Then the check, or its
     * whole ladder, is settled for all. That never costs much over twice the better way.
     */
    @Override
    public void narrow(Check check, BitSet rows) {
      BitSet known = atMost(check);
      if (known != null) {
        rows.and(known);
      }
      if (settled.get(check.slot()) || rows.isEmpty()) {
        return;
      }
      if (check.keys() != null && check.condition().form().steps >= SEARCH_STEPS) {
        searches += rows.cardinality();
      }
      Ladder ladder = check.rung() == null ? null : ladders.get(check.rung().side());
      int account = ladder == null ? check.slot() : ladder.slots()[0];
      int ownRows = START_ROWS + rows.cardinality();
      boolean isAlone = spent[account] + ownRows < batch.size();
      charge((long) check.condition().form().steps * (isAlone ? ownRows : batch.size()));
      if (isAlone) {
        spent[account] += (short) ownRows;
        check.test(batch, rows);
        return;
      }
      if (ladder == null) {
        settle(check);
      } else {
        ladder.climb(batch, none, this::settle);
      }
      rows.and(Objects.requireNonNull(most[check.slot()]));
    }

    private void charge(long steps) {
      if (steps > hits.tests.leftFor(number) || hits.isOverdue.getAsBoolean()) {
        throw new PastShare();
      }
      hits.tests.charge(number, steps);
    }

    private void settle(Check check) {
      BitSet rows = atMost(check); // Never the shared empty set, since some rows are left.
      if (rows == null) {
        rows = new BitSet(batch.size());
        rows.set(0, batch.size());
      }
      check.test(batch, rows);
      settle(rows, check.slot());
    }

    private void settle(BitSet rows, int slot) {
      most[slot] = rows;
      settled.set(slot);
      idle.set(slot, rows.isEmpty());
    }
  }
}
