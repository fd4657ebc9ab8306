package skytile.publish.kafka;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AbortTransactionOptions;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;

/**
 * What a power cut leaves if the positions' partition reached the disk and the coordinator's log
 * did not. The coordinator has then forgotten a producer, or is stuck on an old transaction whose
 * marker the partition refuses. No fence or timeout ends either, and no reader gets past what is
 * open.
 */
final class OrphanedTransactions {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanedTransactions.class);
  private static final Set<TransactionState> ENDING =
      Set.of(
          TransactionState.PREPARE_ABORT,
          TransactionState.PREPARE_COMMIT,
          TransactionState.PREPARE_EPOCH_FENCE);

  /** Tells one transaction from every other, even of the same id. */
  record Stuck(String id, long producerId, int epoch, OptionalLong startMillis) {}

  private OrphanedTransactions() {}

  /** Those that began before an offset. Throws {@link BadInput} if the publisher may not. */
  static void abort(Admin admin, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    for (ProducerState producer : OpenTransactions.before(admin, partition, offset)) {
      if (isOrphan(admin, partition, producer)) {
        abort(admin, partition, producer);
      }
    }
  }

  /**
   * For an id that has been waited for in vain: its transaction, if that is being ended with an
   * epoch that the partition has reached, or has forgotten by now. Empty if the brokers do not say.
   */
  static Optional<Stuck> stuck(Admin admin, TopicPartition partition, String id)
      throws InterruptedException {
    try {
      TransactionDescription told =
          admin
              .describeTransactions(
                  List.of(id),
                  new DescribeTransactionsOptions().timeoutMs(KafkaSettings.CALL_MILLIS))
              .description(id)
              .get();
      boolean isStuck =
          ENDING.contains(told.state())
              && OpenTransactions.producers(admin, partition).stream()
                  .filter(producer -> producer.producerId() == told.producerId())
                  .allMatch(producer -> producer.producerEpoch() >= told.producerEpoch());
      return isStuck
          ? Optional.of(
              new Stuck(id, told.producerId(), told.producerEpoch(), told.transactionStartTimeMs()))
          : Optional.empty();
    } catch (ExecutionException _) {
      return Optional.empty();
    }
  }

  private static boolean isOrphan(Admin admin, TopicPartition partition, ProducerState producer)
      throws ExecutionException, InterruptedException {
    for (TransactionListing known : OpenTransactions.listed(admin, producer)) {
      if (stuck(admin, partition, known.transactionalId()).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static void abort(Admin admin, TopicPartition partition, ProducerState producer)
      throws ExecutionException, InterruptedException {
    long start = producer.currentTransactionStartOffset().orElseThrow();
    AbortTransactionSpec orphan =
        new AbortTransactionSpec(
            partition,
            producer.producerId(),
            (short) producer.producerEpoch(),
            Math.max(0, producer.coordinatorEpoch().orElse(0)));
    try {
      admin
          .abortTransaction(
              orphan, new AbortTransactionOptions().timeoutMs(KafkaSettings.CALL_MILLIS))
          .all()
          .get();
    } catch (ExecutionException failure) {
      BadInput.require(
          !(failure.getCause() instanceof ClusterAuthorizationException),
          ("topic '%s' has an open transaction that the brokers seem to have forgotten. If"
                  + " 'kafka-transactions.sh find-hanging' lists it, run its 'abort --topic %s"
                  + " --partition %s --start-offset %s'")
              .formatted(partition.topic(), partition.topic(), partition.partition(), start));
      throw failure;
    }
    LOG.warn("aborted a forgotten transaction at offset {} of {}", start, partition);
  }
}
