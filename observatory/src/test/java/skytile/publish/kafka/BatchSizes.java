package skytile.publish.kafka;

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Notes the latest producer's size of batch. The publisher's consumer gets the same properties. */
public final class BatchSizes
    implements ProducerInterceptor<byte[], byte[]>, ConsumerInterceptor<byte[], byte[]> {
  static final Map<String, String> PROPERTIES =
      Map.of(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG, BatchSizes.class.getName());

  static volatile int latest;

  @Override
  public void configure(Map<String, ?> properties) {
    if (properties.get(ProducerConfig.BATCH_SIZE_CONFIG) instanceof Integer bytes) {
      latest = bytes;
    }
  }

  @Override
  public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
    return record;
  }

  @Override
  public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
    return records;
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

  @Override
  public void close() {}
}
