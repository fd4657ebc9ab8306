package skytile.filter;

import java.util.List;
import java.util.Map;

/** Passes alerts whose detection lies in none of a list's cones. */
public final class Exclusion extends Filter {
  private final List<Screen.Clause> clauses;
  private final Map<Object, Long> sharedBytes;

  public Exclusion(Watchlist cones) {
    super(cones.condition.not(), cones.isCostly(), cones.memoryBytes());
    clauses = cones.clauses(true);
    sharedBytes = cones.sharedBytes();
  }

  @Override
  public Map<Object, Long> sharedBytes() {
    return sharedBytes;
  }

  @Override
  List<Screen.Clause> clauses() {
    return clauses;
  }
}
