package skytile.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;
import skytile.exposure.Rider;
import skytile.world.BadInput;

/**
 * A withdrawal that was given in the survey which some exposures come from.
 *
 * @param chips rising, or none for all
 * @param since the first exposure whose alerts heeded it, or null if none has
 */
public record PastWithdrawal(
    long exposureId, List<Integer> chips, @Nullable Long since, String reason) {
  public PastWithdrawal {
    chips = List.copyOf(chips);
    var _ = Rider.Withdrawal.checkedReason(reason);
    BadInput.require(
        since == null || since > exposureId, "a withdrawal holds only from a later exposure on");
    BadInput.require(
        chips.equals(
            chips.stream()
                .filter(it -> it >= 0 && it <= Ids.MAX_CHIP)
                .sorted()
                .distinct()
                .toList()),
        "the chips of a withdrawal must rise, from 0 to " + Ids.MAX_CHIP);
  }

  public static PastWithdrawal of(Rider.Withdrawal order, @Nullable Long since) {
    return new PastWithdrawal(order.exposureId(), order.chips(), since, order.reason());
  }

  /** Whether the alerts of this exposure heed it. */
  public boolean holdsAt(long id) {
    return since != null && since <= id;
  }
}
