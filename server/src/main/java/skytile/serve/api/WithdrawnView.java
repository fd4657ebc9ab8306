package skytile.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import skytile.exposure.ExposureRecord;
import skytile.save.ledger.LoggedWithdrawal;

/**
 * What is withdrawn of an exposure, as the public sees it.
 *
 * @param reason those of all its orders
 * @param chips absent for all of them
 */
record WithdrawnView(String reason, Optional<List<Integer>> chips, List<Order> orders) {
  record Order(String reason, Optional<List<Integer>> chips, Optional<Long> since) {
    static Order of(LoggedWithdrawal logged) {
      return new Order(
          logged.order().reason(),
          Optional.of(logged.order().chips()).filter(it -> !it.isEmpty()),
          logged.since());
    }
  }

  /** From the withdrawals of its id, of which some may be those of a lost exposure. */
  static Optional<WithdrawnView> of(ExposureRecord exposure, List<LoggedWithdrawal> logged) {
    List<Order> orders =
        logged.stream().filter(it -> it.order().isOf(exposure)).map(Order::of).toList();
    if (orders.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> chips =
        orders.stream()
            .flatMap(it -> it.chips().stream())
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .toList();
    return Optional.of(
        new WithdrawnView(
            orders.stream().map(Order::reason).distinct().collect(Collectors.joining("; ")),
            Optional.of(chips).filter(_ -> orders.stream().allMatch(it -> it.chips().isPresent())),
            orders));
  }
}
