package skytile.filter;

import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import skytile.alert.AlertColumns;
import skytile.filter.Term.Condition;
import skytile.sky.Cone;

/**
 * Passes alerts for which an SQL condition is true. The language is in docs/reference/filters.md.
 */
public final class Where implements Filter {
  /** A generous bound: a term takes a few small objects, and at least two characters. */
  private static final int BYTES_PER_CHARACTER = 64;

  private final Condition condition;
  private final String text;
  private final boolean isCostly;

  private Where(Condition condition, String text, boolean isCostly) {
    this.isCostly = isCostly;
    this.condition = condition;
    this.text = text;
  }

  /**
   * Checks and compiles a condition.
   *
   * @throws skytile.world.BadInput with the place of the mistake, and a remedy
   */
  public static Where parse(String text) {
    Compiler compiler = new Compiler(new WhereText(text));
    Condition condition = compiler.compile();
    return new Where(condition, text, compiler.isCostly());
  }

  public String text() {
    return text;
  }

  @Override
  public BitSet passing(AlertColumns alerts) {
    return alerts.size() == 0 ? new BitSet() : condition.truth().apply(alerts).yes();
  }

  @Override
  public boolean reaches(Cone field) {
    return condition.scope().mayHold().fields().test(field);
  }

  @Override
  public Optional<Set<Long>> objects() {
    return condition.scope().mayHold().objects();
  }

  @Override
  public boolean isCostly() {
    return isCostly;
  }

  @Override
  public long memoryBytes() {
    return (long) BYTES_PER_CHARACTER * text.length();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Where that && text.equals(that.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }
}
