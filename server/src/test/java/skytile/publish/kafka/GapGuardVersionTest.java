package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;

class GapGuardVersionTest {
  @Test
  void aTopicWithNoIdIsAskedForByItsName() {
    var end = new FetchRequest.PartitionData(Uuid.ZERO_UUID, 5, -1, 0, Optional.empty());
    FetchRequest sent = GapGuard.fetch(Map.of(new TopicPartition("alerts", 0), end)).build();

    FetchRequestData received = new FetchRequestData(sent.serialize(), sent.version());
    assertThat(received.topics().getFirst().topic()).isEqualTo("alerts");
  }
}
