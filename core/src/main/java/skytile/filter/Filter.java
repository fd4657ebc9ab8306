package skytile.filter;

import java.util.BitSet;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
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
      EnumSet.range(AlertField.ALERT_ID, AlertField.FLAGS).stream()
          .mapToLong(field -> Form.field(field).fields)
          .sum();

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
    TestedRows batch = TestedRows.of(alerts);
    BitSet rows = new BitSet(alerts.size());
    rows.set(0, alerts.size());
    gate.narrow(rows, (check, some) -> check.test(batch, some));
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

  static final class Both extends Filter {
    private final Optional<Watchlist> toMatch;

    Both(Filter first, Filter second) {
      super(
          first.condition.and(second.condition),
          first.isCostly || second.isCostly,
          first.memoryBytes + second.memoryBytes);
      toMatch = first.toMatch().or(second::toMatch);
    }

    @Override
    public Optional<Watchlist> toMatch() {
      return toMatch;
    }
  }
}
