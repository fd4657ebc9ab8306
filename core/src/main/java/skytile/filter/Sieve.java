package skytile.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    return sift(alerts, Integer.MAX_VALUE);
  }

  /**
   * The same, but it gives up on each entry that passes more rows than this, or that has its own
   * cones or regions searched for several times as many, or whose catalogue cannot be read.
   */
  public Sifted sift(AlertColumns alerts, int maxRows) {
    Hits hits = new Hits(maxRows);
    for (int first = 0; first < alerts.size(); first += BLOCK_ROWS) {
      int size = Math.min(BLOCK_ROWS, alerts.size() - first);
      new Block(new TestedRows(alerts, first, null, size, null)).sift(hits);
    }
    return hits.sifted();
  }

  /** The rows that each entry has passed so far. */
  private final class Hits {
    private final @Nullable IntArrayList[] byNumber = new IntArrayList[members.length];
    private final int[] searched = new int[members.length];
    private final int maxRows;
    final BitSet broad = new BitSet();

    Hits(int maxRows) {
      this.maxRows = maxRows;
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
    private final BitSet none = new BitSet();

    /** The checks that are known to be true in no row. */
    private final BitSet idle = new BitSet(slots);

    /** For the others, as {@link #atMost}. */
    private final @Nullable BitSet[] most = new BitSet[slots];

    /** The checks that are true in all of those rows. */
    private final BitSet settled = new BitSet(slots);

    /** The rows that each check was tested on, or for its lowest rung, all of a ladder's checks. */
    private final short[] spent = new short[slots];

    /** The rows that were searched for on behalf of the entry at hand. */
    private int searches;

    /** Whether a catalogue could not be read. That must not hold up the filters that need none. */
    private boolean lacksCatalog;

    Block(TestedRows batch) {
      this.batch = batch;
      idle.or(keyedSlots);
      // A probe of a filter that was being added or removed may read a column that is not there.
      for (Probe probe : probes) {
        try {
          if ((probe.form().fields & ~fields) == 0) {
            lookUp(probe);
          }
        } catch (Unavailable _) {
          lacksCatalog = true;
        }
      }
    }

    void sift(Hits hits) {
      BitSet rows = new BitSet(batch.size());
      for (int number = 0; number < members.length; number++) {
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
        }
      }
    }

    private void lookUp(Probe probe) {
      long[] values = probe.value().values().apply(batch).values();
      int rowMask = Comparison.rowMask(values.length);
      long[] keys = new long[batch.size()];
      for (int row = 0; row < keys.length; row++) {
        keys[row] = probe.keyOf(values[row & rowMask]);
      }
      table.find(keys, this::addCandidates);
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
      return idle.get(check.slot()) ? none : most[check.slot()];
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
      spent[account] += (short) (START_ROWS + rows.cardinality());
      if (spent[account] < batch.size()) {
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

    private void settle(Check check) {
      BitSet rows = most[check.slot()];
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
      if (rows.isEmpty()) {
        idle.set(slot);
      }
    }
  }
}
