package skytile.filter;

/**
 * Counts the steps that some parties take together. Until a budget is spent any may take what it
 * needs, and after that only an equal share of it. So all take at most twice the budget.
 */
final class SharedWork {
  private final long budget;
  private final long share;
  private final long[] byParty;
  private long all;

  SharedWork(long budget, int parties) {
    this.budget = budget;
    share = budget / Math.max(1, parties);
    byParty = new long[parties];
  }

  long leftFor(int party) {
    return Math.max(budget - all, share - byParty[party]);
  }

  void charge(int party, long steps) {
    byParty[party] += steps;
    all += steps;
  }
}
