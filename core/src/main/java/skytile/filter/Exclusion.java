package skytile.filter;

/** Passes alerts whose detection lies in none of a list's cones. */
public final class Exclusion extends Filter {
  public Exclusion(Watchlist cones) {
    super(cones.condition.not(), cones.isCostly(), cones.memoryBytes());
  }
}
