package skytile.serve.api;

import java.util.BitSet;
import java.util.List;
import skytile.exposure.Chips;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.Rider;
import skytile.publish.lookup.Lookups;
import skytile.save.access.ClusterLedger;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** The operator's order to withdraw an exposure, or some of its chips. */
public final class WithdrawalRoute {
  /**
   * The answer.
   *
   * @param emptyChips those of the order that are known to have no detection and no coverage
   */
  private record Answer(long exposureId, WithdrawnView withdrawn, List<Integer> emptyChips) {}

  private final ClusterLedger ledger;
  private final Lookups lookups;

  public WithdrawalRoute(ClusterLedger ledger, Lookups lookups) {
    this.ledger = ledger;
    this.lookups = lookups;
  }

  public Route route() {
    return Route.of("POST", "/v1/admin/withdrawals/{exposureId}", this::withdraw)
        .taking("reason", "chips", "evenIfEmpty")
        .needing(Route.Access.ADMIN);
  }

  private Response withdraw(Call call) {
    long id = call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE);
    Query query = call.query();
    String reason = Rider.Withdrawal.checkedReason(query.text("reason").orElse(""));
    List<Integer> chips =
        query.text("chips").map(Chips::parse).orElseGet(BitSet::new).stream().boxed().toList();
    boolean evenIfEmpty = query.flag("evenIfEmpty").orElse(false);
    ExposureRecord exposure =
        Call.await(lookups.exposure(id))
            .orElseThrow(() -> new HttpError(404, "no exposure " + id + " has been saved"));
    List<Integer> empty = emptyAmong(chips, id);
    BadInput.require(
        evenIfEmpty || chips.isEmpty() || !empty.equals(chips) || isLogged(id, chips),
        ("exposure %s has no detection and no coverage on chips %s, so nothing was withdrawn."
                + " Check the numbers. If a receipt names this order, add --even-if-empty")
            .formatted(id, Chips.format(chips)));
    var _ = Call.await(ledger.add(Rider.Withdrawal.of(exposure, chips, reason)));
    WithdrawnView withdrawn =
        WithdrawnView.of(exposure, Call.await(ledger.withdrawals(id, id)))
            .orElseThrow(() -> new Unavailable("exposure " + id + " was lost meanwhile"));
    return Response.json(200, new Answer(id, withdrawn, empty));
  }

  /** An earlier try, whose answer was lost, may have come while the tiles could not tell. */
  private boolean isLogged(long exposureId, List<Integer> chips) {
    return Call.await(ledger.withdrawals(exposureId, exposureId)).stream()
        .anyMatch(it -> it.order().chips().equals(chips));
  }

  /** Only the tiles know. A withdrawal does not wait for a backlog, or for tiles that are down. */
  private List<Integer> emptyAmong(List<Integer> chips, long exposureId) {
    if (chips.isEmpty() || Call.await(ledger.freshDecided()) < exposureId) {
      return List.of();
    }
    try {
      BitSet known = Call.await(lookups.chipsOf(exposureId));
      return chips.stream().filter(chip -> !known.get(chip)).toList();
    } catch (Unavailable _) {
      return List.of();
    }
  }
}
