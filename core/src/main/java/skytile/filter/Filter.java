package skytile.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.catalog.CatalogLabel;
import skytile.exposure.Column;
import skytile.exposure.ExposureRecord;
import skytile.filter.Term.Condition;
import skytile.sky.Cone;

/**
 * Chooses alerts by their scalar fields. Many are run together by a {@link FilterIndex}. Immutable,
 * and safe on any thread.
 */
public sealed class Filter permits Where, Watchlist, Exclusion, SkyRegion, Filter.Both {
  /** A generous bound on how far a detection lies from its object's anchor, at any match radius. */
  public static final double ANCHOR_REACH_ARCSEC = 60;

  private static final long OF_DETECTION =
      Form.bitsOf(EnumSet.range(AlertField.ALERT_ID, AlertField.FLAGS)) | Form.CATALOG;

  private static final long OF_EXPOSURE =
      Form.bitsOf(EnumSet.of(AlertField.EXPOSURE_ID, AlertField.MJD, AlertField.BAND));

  final Condition condition;
  final Gate gate;
  private final boolean isCostly;
  private final long memoryBytes;

  Filter(Condition condition, boolean isCostly, long memoryBytes) {
    this.condition = condition;
    this.isCostly = isCostly;
    this.memoryBytes = memoryBytes;
    gate = Gate.of(condition);
  }

  /** A new set of the rows whose alerts pass. */
  public final BitSet passing(AlertColumns alerts) {
    return mayPass(alerts, -1L);
  }

  /**
   * A new set of the rows that may pass, by some fields and the declared columns. A gate has no NOT
   * above a check, so taking the other checks for true loses no row.
   */
  public final BitSet mayPass(AlertColumns alerts, Set<AlertField> known) {
    return mayPass(alerts, Form.bitsOf(known) | Form.CATALOG);
  }

  /** False only if an exposure's id, time or band rules out all its alerts. */
  public final boolean mayPass(ExposureRecord exposure) {
    if ((condition.form().fields & OF_EXPOSURE) == 0) {
      return true;
    }
    AlertColumns shared =
        AlertColumns.of(
            Map.of(
                AlertField.EXPOSURE_ID, new long[] {exposure.id()},
                AlertField.BAND, new long[] {exposure.band().code()}),
            Map.of(AlertField.MJD, new double[] {exposure.mjd()}),
            1);
    return !mayPass(shared, OF_EXPOSURE).isEmpty();
  }

  private BitSet mayPass(AlertColumns alerts, long known) {
    TestedRows batch = TestedRows.of(alerts);
    BitSet rows = new BitSet(alerts.size());
    rows.set(0, alerts.size());
    gate.narrow(
        rows,
        (check, some) -> {
          if ((check.condition().form().fields & ~known) == 0) {
            check.test(batch, some);
          }
        });
    return rows;
  }

  /**
   * False only if no alert whose detection lies in the field can pass. It usually takes
   * microseconds, but a million cones whose rims lie beside the field take about 10 ms.
   */
  public final boolean reaches(Cone field) {
    return condition.scope().mayHold().fields().test(field);
  }

  /** Present if no alert of any other object can pass. */
  public final Optional<Set<Long>> objects() {
    return condition.scope().mayHold().objects();
  }

  /** A new set of the columns that it reads. */
  public final Set<AlertField> fields() {
    return Form.fieldsIn(condition.form().fields);
  }

  /** Whether it names a declared column. */
  public final boolean reads(Column column) {
    return condition.form().has(Form.declared(column));
  }

  /** Whether it names a value of a previous detection. */
  public final boolean readsPrevious() {
    return (condition.form().fields & Form.PREVIOUS) != 0;
  }

  /** Its distinct calls of {@code near}. */
  List<Near> calls() {
    return List.of();
  }

  /** Those that it reads. */
  public final List<CatalogLabel> catalogs() {
    return calls().stream().map(Near::catalog).distinct().toList();
  }

  /** Those of its parts that can be sent. */
  List<Screen.Clause> clauses() {
    return List.of();
  }

  /** False if the detection and its object's id decide. */
  public final boolean needsHistory() {
    return needsHistory(condition.form());
  }

  static boolean needsHistory(Form form) {
    return (form.fields & ~OF_DETECTION) != 0;
  }

  /** About how much heap this filter holds, with its part of an index. */
  public final long memoryBytes() {
    return memoryBytes;
  }

  /** The part of that which is in lists, by a key that is equal where filters share one copy. */
  public Map<Object, Long> sharedBytes() {
    return Map.of();
  }

  /** Whether it takes many times as long as usual filters do. */
  public final boolean isCostly() {
    return isCostly;
  }

  /** The watchlist whose matches are to come with each alert, if any are. */
  public Optional<Watchlist> toMatch() {
    return Optional.empty();
  }

  /** Passes what both pass. */
  public final Filter and(Filter other) {
    return new Both(this, other);
  }

  /** Passes what either passes. It is not sent to other nodes, and tells no matches. */
  public final Filter or(Filter other) {
    return new Filter(
        condition.or(other.condition), isCostly || other.isCostly, memoryBytes + other.memoryBytes);
  }

  /**
   * Filters are equal if their conditions are made alike, and they tell the same list's matches.
   */
  @Override
  @SuppressWarnings("ReferenceEquality") // Lists of the same cones may give them other names.
  public final boolean equals(Object other) {
    return other instanceof Filter that
        && toMatch().orElse(null) == that.toMatch().orElse(null)
        && condition.form().equals(that.condition.form());
  }

  @Override
  public final int hashCode() {
    return condition.form().hashCode() + System.identityHashCode(toMatch().orElse(null));
  }

  /** {@code Arrays.hashCode} would often collide on the round numbers of cells' edges. */
  static long fingerprintOf(LongStream numbers) {
    return numbers.sequential().reduce(1, (hash, next) -> HashCommon.murmurHash3(hash + next));
  }

  static final class Both extends Filter {
    private final Optional<Watchlist> toMatch;
    private final List<Screen.Clause> clauses;
    private final List<Near> calls;
    private final Map<Object, Long> sharedBytes = new HashMap<>();

    Both(Filter first, Filter second) {
      super(
          first.condition.and(second.condition),
          first.isCostly || second.isCostly,
          first.memoryBytes + second.memoryBytes);
      toMatch = first.toMatch().or(second::toMatch);
      clauses = Stream.concat(first.clauses().stream(), second.clauses().stream()).toList();
      calls = Stream.concat(first.calls().stream(), second.calls().stream()).distinct().toList();
      sharedBytes.putAll(first.sharedBytes());
      sharedBytes.putAll(second.sharedBytes());
    }

    /** A filter, and something beside it that all who have an equal key share. */
    Both(Filter only, Object key, long bytes) {
      super(only.condition, only.isCostly, only.memoryBytes + bytes);
      toMatch = only.toMatch();
      clauses = only.clauses();
      calls = only.calls();
      sharedBytes.putAll(only.sharedBytes());
      sharedBytes.put(key, bytes);
    }

    @Override
    public Map<Object, Long> sharedBytes() {
      return sharedBytes;
    }

    @Override
    List<Near> calls() {
      return calls;
    }

    @Override
    List<Screen.Clause> clauses() {
      return clauses;
    }

    @Override
    public Optional<Watchlist> toMatch() {
      return toMatch;
    }
  }
}
