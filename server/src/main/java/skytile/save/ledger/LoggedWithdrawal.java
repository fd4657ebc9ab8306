package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import skytile.exposure.Rider;

/**
 * A withdrawal, whether it has taken effect or not.
 *
 * @param since the exposure that carries it, once one is saved
 */
public record LoggedWithdrawal(Rider.Withdrawal order, Optional<Long> since) {
  /** Those among a survey's riders that withdraw the exposures in a range, in order. */
  public static List<LoggedWithdrawal> among(
      List<Rider.Carried> carried, List<Rider> waiting, long first, long last) {
    List<LoggedWithdrawal> found = new ArrayList<>();
    BiConsumer<Rider, Optional<Long>> take =
        (rider, since) -> {
          if (rider instanceof Rider.Withdrawal it
              && it.exposureId() >= first
              && it.exposureId() <= last) {
            found.add(new LoggedWithdrawal(it, since));
          }
        };
    carried.forEach(it -> take.accept(it.rider(), Optional.of(it.exposureId())));
    waiting.forEach(it -> take.accept(it, Optional.empty()));
    return found;
  }
}
