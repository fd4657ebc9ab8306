package skytile.serve.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.Rider;
import skytile.save.access.ClusterLedger;
import skytile.save.ledger.DeclarationService.Declare;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.world.Unavailable;

/**
 * The orders that one machine was loaded with. Backups of the same exposures differ if an order
 * came between them, so the cluster's founder may have lacked some.
 */
record LoadedOrders(ClusterLedger ledger, BackupContents loaded) {
  /** Gives the cluster those that it lacks. Fails as {@code BadInput} if it refuses them. */
  CompletableFuture<?> handOn() {
    if (loaded.outlook().isEmpty()) {
      return completedFuture(null);
    }
    return standing(loaded.waiting()).thenCompose(this::add).thenCompose(this::declare);
  }

  private CompletableFuture<?> declare(Outlook theirs) {
    CompletableFuture<?> done = completedFuture(null);
    SurveyDeclarations read = new SurveyDeclarations(theirs.declarations());
    for (LoggedDeclaration it : loaded.against(theirs).declarationsToRepeat()) {
      long standing = read.find(it.kind(), it.name()).map(LoggedDeclaration::number).orElse(0L);
      var order = new Declare(it.kind(), it.name(), it.document(), Optional.of(standing));
      done =
          done.thenCompose(_ -> ledger.declare(order))
              .thenAccept(
                  all -> {
                    if (!order.isMetBy(all)) {
                      throw new Unavailable("the " + it.describe() + " has just changed");
                    }
                  });
    }
    return done;
  }

  /** An exposure may be replaced between its look-up and the order. */
  private CompletableFuture<Outlook> add(List<Rider> orders) {
    return ledger
        .add(orders)
        .exceptionallyCompose(
            failure ->
                standing(orders)
                    .thenCompose(
                        left ->
                            left.size() < orders.size()
                                ? add(left)
                                : CompletableFuture.failedFuture(failure)));
  }

  /** All but the withdrawals of exposures that the cluster has replaced or passed over. */
  private CompletableFuture<List<Rider>> standing(List<Rider> orders) {
    CompletableFuture<List<Rider>> kept = completedFuture(new ArrayList<>());
    for (Rider order : orders) {
      kept =
          kept.thenCompose(
              list ->
                  stands(order)
                      .thenApply(
                          does -> {
                            if (does) {
                              list.add(order);
                            }
                            return list;
                          }));
    }
    return kept;
  }

  private CompletableFuture<Boolean> stands(Rider order) {
    return order instanceof Rider.Withdrawal of && of.exposureId() > loaded.through()
        ? ledger
            .exposures(of.exposureId(), 0, 1)
            .thenApply(next -> next.stream().allMatch(of::isOf))
        : completedFuture(true);
  }
}
