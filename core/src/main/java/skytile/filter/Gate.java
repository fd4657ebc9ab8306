package skytile.filter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.filter.Ladder.Rung;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Whole;

/**
 * A condition as ANDs and ORs of checks, with each NOT pushed down into a check. Only the rows in
 * which a check is true matter then, and each check need see only those that the others have left.
 */
sealed interface Gate {
  /** Decides the checks for one batch. */
  interface Judge {
    /** Clears the rows in which a check is not true. */
    void narrow(Check check, BitSet rows);

    /** A set that has every row in which it is true, if one is at hand. Nobody changes it. */
    default @Nullable BitSet atMost(Check check) {
      return null;
    }
  }

  /** Clears the rows that do not pass. */
  void narrow(BitSet rows, Judge judge);

  /** False only if no row passes. It works nothing out. */
  boolean mayPass(Judge judge);

  Stream<Check> checks();

  Gate replacing(UnaryOperator<Check> replacement);

  static Gate of(Condition condition) {
    boolean isNegated = condition.shape() instanceof Shape.Not;
    return switch ((isNegated ? condition.not() : condition).shape()) {
      case Shape.Both both when isNegated -> new Any(parts(both, Condition::not));
      case Shape.Both both -> new All(parts(both, it -> it));
      case Shape.IsTrue(Condition inner) when !isNegated -> of(inner);
      case Keys keys when !isNegated -> new Check(condition, null, keys, Check.NO_SLOT);
      case Shape.Compared compared -> Check.of(condition, compared.turned(), isNegated);
      default -> new Check(condition, null, null, Check.NO_SLOT);
    };
  }

  /**
   * The operands of a run of ANDs: the cheapest first, and of equals what the detection decides.
   */
  private static Gate[] parts(Shape.Both both, UnaryOperator<Condition> sign) {
    List<Condition> parts = new ArrayList<>();
    addParts(both.first(), parts);
    addParts(both.second(), parts);
    return parts.stream()
        .sorted(
            Comparator.comparingInt((Condition part) -> part.form().steps)
                .thenComparing(part -> Filter.needsHistory(part.form())))
        .map(sign.andThen(Gate::of))
        .toArray(Gate[]::new);
  }

  private static void addParts(Condition condition, List<Condition> parts) {
    if (condition.shape() instanceof Shape.Both(Condition first, Condition second)) {
      addParts(first, parts);
      addParts(second, parts);
    } else {
      parts.add(condition);
    }
  }

  private static Gate[] replacingIn(Gate[] parts, UnaryOperator<Check> replacement) {
    return Arrays.stream(parts).map(part -> part.replacing(replacement)).toArray(Gate[]::new);
  }

  /**
   * A condition that is not taken apart.
   *
   * @param slot its number in a {@link FilterIndex}, which all equal checks share
   */
  record Check(Condition condition, @Nullable Rung rung, @Nullable Keys keys, int slot)
      implements Gate {
    private static final int NO_SLOT = -1;

    /** What it costs to pick a row out, and to put its result back. */
    private static final int SELECTING_STEPS = 6;

    private static Check of(Condition condition, Shape.Compared compared, boolean isNegated) {
      Keys keys =
          !isNegated
                  && compared instanceof Shape.Compared(Whole left, Comparison how, Whole right)
                  && how == Comparison.EQUAL
                  && right.form().isConstant()
              ? Keys.of(left, LongStream.of(right.constant()))
              : null;
      return new Check(condition, Rung.of(compared, isNegated), keys, NO_SLOT);
    }

    /** Clears the rows in which the condition is not true. If they are few, it tests no others. */
    void test(TestedRows batch, BitSet rows) {
      long steps = condition.form().steps;
      boolean areFew = rows.cardinality() * (steps + SELECTING_STEPS) < batch.size() * steps;
      TestedRows some = areFew ? batch.select(rows) : batch;
      BitSet yes = condition.truth().apply(some).yes();
      if (some.size() == batch.size()) {
        rows.and(yes);
        return;
      }
      for (int each = 0, row = -1; each < some.size(); each++) {
        row = rows.nextSetBit(row + 1);
        if (!yes.get(each)) {
          rows.clear(row);
        }
      }
    }

    @Override
    public void narrow(BitSet rows, Judge judge) {
      if (!rows.isEmpty()) {
        judge.narrow(this, rows);
      }
    }

    @Override
    public boolean mayPass(Judge judge) {
      BitSet most = judge.atMost(this);
      return most == null || !most.isEmpty();
    }

    @Override
    public Stream<Check> checks() {
      return Stream.of(this);
    }

    @Override
    public Gate replacing(UnaryOperator<Check> replacement) {
      return replacement.apply(this);
    }
  }

  record All(Gate[] parts) implements Gate {
    @Override
    public void narrow(BitSet rows, Judge judge) {
      for (Gate part : parts) {
        BitSet most = part instanceof Check check ? judge.atMost(check) : null;
        if (most != null) {
          rows.and(most);
        }
      }
      for (int each = 0; each < parts.length && !rows.isEmpty(); each++) {
        parts[each].narrow(rows, judge);
      }
    }

    @Override
    public boolean mayPass(Judge judge) {
      int each = 0;
      while (each < parts.length && parts[each].mayPass(judge)) {
        each++;
      }
      return each == parts.length;
    }

    @Override
    public Stream<Check> checks() {
      return Arrays.stream(parts).flatMap(Gate::checks);
    }

    @Override
    public Gate replacing(UnaryOperator<Check> replacement) {
      return new All(replacingIn(parts, replacement));
    }
  }

  record Any(Gate[] parts) implements Gate {
    @Override
    public void narrow(BitSet rows, Judge judge) {
      BitSet failing = (BitSet) rows.clone();
      for (Gate part : parts) {
        if (part.mayPass(judge)) {
          BitSet passing = (BitSet) failing.clone();
          part.narrow(passing, judge);
          failing.andNot(passing);
        }
      }
      rows.andNot(failing);
    }

    @Override
    public boolean mayPass(Judge judge) {
      for (Gate part : parts) {
        if (part.mayPass(judge)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public Stream<Check> checks() {
      return Arrays.stream(parts).flatMap(Gate::checks);
    }

    @Override
    public Gate replacing(UnaryOperator<Check> replacement) {
      return new Any(replacingIn(parts, replacement));
    }
  }
}
