package skytile.publish.kafka;

import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AbortTransactionOptions;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;

/**
 * Open transactions whose producers no coordinator knows, as after a power cut that kept a record
 * and lost the coordinator's log. No fence or timeout ends one, and no reader gets past it.
 */
final class OrphanedTransactions {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanedTransactions.class);

  private OrphanedTransactions() {}

  /** Throws {@link BadInput} if there is one that the publisher may not end. */
  static void abort(Admin admin, TopicPartition partition)
      throws ExecutionException, InterruptedException {
    List<ProducerState> producers =
        admin
            .describeProducers(
                List.of(partition),
                new DescribeProducersOptions().timeoutMs(KafkaSettings.CALL_MILLIS))
            .partitionResult(partition)
            .get()
            .activeProducers();
    for (ProducerState producer : producers) {
      if (producer.currentTransactionStartOffset().isPresent() && !isKnown(admin, producer)) {
        abort(admin, partition, producer);
      }
    }
  }

  /** It fails unless every broker answers. */
  private static boolean isKnown(Admin admin, ProducerState producer)
      throws ExecutionException, InterruptedException {
    ListTransactionsOptions its =
        new ListTransactionsOptions()
            .filterProducerIds(List.of(producer.producerId()))
            .timeoutMs(KafkaSettings.CALL_MILLIS);
    return !admin.listTransactions(its).all().get().isEmpty();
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
