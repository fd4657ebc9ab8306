package skytile.archive;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds each past withdrawal its old place among exposures that are loaded or sent again, by rising
 * id. One of an exposure that is not among them is never due.
 */
public final class DueWithdrawals {
  private final List<PastWithdrawal> left;
  private final Set<Long> withdrawn;
  private final Set<Long> met = new HashSet<>();

  public DueWithdrawals(List<PastWithdrawal> all) {
    left = new ArrayList<>(all);
    withdrawn = all.stream().map(PastWithdrawal::exposureId).collect(Collectors.toSet());
  }

  /** Whether any is of this exposure. */
  boolean concern(long exposureId) {
    return withdrawn.contains(exposureId);
  }

  /** Those to give before the next exposure. */
  public List<PastWithdrawal> takeBefore(long exposureId) {
    List<PastWithdrawal> due = take(it -> it.holdsAt(exposureId));
    if (concern(exposureId)) {
      met.add(exposureId);
    }
    return due;
  }

  /** Those to give after the last. */
  public List<PastWithdrawal> takeRest() {
    return take(_ -> true);
  }

  private List<PastWithdrawal> take(Predicate<PastWithdrawal> isDue) {
    List<PastWithdrawal> due =
        left.stream().filter(isDue).filter(it -> met.contains(it.exposureId())).toList();
    left.removeIf(isDue);
    return due;
  }
}
