package skytile.filter;

import java.util.List;

/** Passes alerts whose detection lies in none of a list's cones. */
public final class Exclusion extends Filter {
  private final List<Screen.Clause> clauses;

  public Exclusion(Watchlist cones) {
    super(cones.condition.not(), cones.isCostly(), cones.memoryBytes());
    clauses = cones.clauses(true);
  }

  @Override
  List<Screen.Clause> clauses() {
    return clauses;
  }
}
