package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds who holds up a partition's readers. It names a transactional id only while the brokers wait
 * for its producer, since a fence does not hasten a transaction that is being ended.
 */
final class OpenTransactions {
  private OpenTransactions() {}

  static List<String> idsOfEarliest(Admin admin, TopicPartition partition)
      throws ExecutionException, InterruptedException {
    return ids(admin, before(admin, partition, Long.MAX_VALUE).stream().limit(1).toList());
  }

  static List<String> idsBefore(Admin admin, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    return ids(admin, before(admin, partition, offset));
  }

  /** The producers whose open transaction began before an offset, the earliest first. */
  static List<ProducerState> before(Admin admin, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    return producers(admin, partition).stream()
        .filter(producer -> start(producer) < offset)
        .sorted(Comparator.comparingLong(OpenTransactions::start))
        .toList();
  }

  static List<ProducerState> producers(Admin admin, TopicPartition partition)
      throws ExecutionException, InterruptedException {
    return admin
        .describeProducers(
            List.of(partition), new DescribeProducersOptions().timeoutMs(KafkaSettings.CALL_MILLIS))
        .partitionResult(partition)
        .get()
        .activeProducers();
  }

  /** What the coordinators know of a producer. It fails unless every broker answers. */
  static Collection<TransactionListing> listed(Admin admin, ProducerState producer)
      throws ExecutionException, InterruptedException {
    ListTransactionsOptions its =
        new ListTransactionsOptions()
            .filterProducerIds(List.of(producer.producerId()))
            .timeoutMs(KafkaSettings.CALL_MILLIS);
    return admin.listTransactions(its).all().get();
  }

  private static List<String> ids(Admin admin, List<ProducerState> producers)
      throws ExecutionException, InterruptedException {
    List<String> ids = new ArrayList<>();
    for (ProducerState producer : producers) {
      for (TransactionListing known : listed(admin, producer)) {
        if (known.state() == TransactionState.ONGOING) {
          ids.add(known.transactionalId());
        }
      }
    }
    return ids;
  }

  private static long start(ProducerState producer) {
    return producer.currentTransactionStartOffset().orElse(Long.MAX_VALUE);
  }
}
