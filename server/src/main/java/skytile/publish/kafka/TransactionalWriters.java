package skytile.publish.kafka;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * The publishers of releases up to 3.1. They store positions in transactions and do not read the
 * ones that follow, so only a fence stops one that still runs.
 */
final class TransactionalWriters {
  private static final Set<TransactionState> ENDING =
      Set.of(
          TransactionState.PREPARE_ABORT,
          TransactionState.PREPARE_COMMIT,
          TransactionState.PREPARE_EPOCH_FENCE);

  private TransactionalWriters() {}

  /** Under every id of the cluster: release 3.1 adds a number to one that seems stuck. */
  static void fence(Admin admin, UUID cluster) throws ExecutionException, InterruptedException {
    String first = "skytile-" + cluster;
    Set<String> ids = new HashSet<>(List.of(first));
    Set<String> ending = new HashSet<>();
    for (TransactionListing known : listed(admin)) {
      if (known.transactionalId().startsWith(first)) {
        ids.add(known.transactionalId());
      }
      if (ENDING.contains(known.state())) {
        ending.add(known.transactionalId());
      }
    }
    var limit = new FenceProducersOptions().timeoutMs(KafkaSettings.CALL_MILLIS);
    for (var fenced : admin.fenceProducers(ids, limit).fencedProducers().entrySet()) {
      try {
        fenced.getValue().get();
      } catch (ExecutionException failure) {
        // A power cut can leave a transaction that never ends, and nobody writes under its id.
        if (!ending.contains(fenced.getKey())) {
          throw failure;
        }
      }
    }
  }

  private static Collection<TransactionListing> listed(Admin admin)
      throws ExecutionException, InterruptedException {
    try {
      var limit = new ListTransactionsOptions().timeoutMs(KafkaSettings.CALL_MILLIS);
      return admin.listTransactions(limit).all().get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof UnsupportedVersionException) {
        return List.of(); // before Kafka 3, where no id ever seemed stuck
      }
      throw failure;
    }
  }
}
