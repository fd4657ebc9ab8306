package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.FakeNode;
import skytile.world.Unavailable;

class PublishedAlertsTest {
  /** A node sends nothing else while a shard is away. */
  @Test
  @Timeout(30)
  void heartbeatsDoNotKeepIngestWaitingForEver() throws Exception {
    try (FakeNode node =
            new FakeNode(
                exchange -> {
                  FakeNode.begin(exchange, 200, Map.of(), new byte[0]);
                  try (var stream =
                      new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())
                          .create(FakeNode.EITHER, exchange.getResponseBody())) {
                    while (!Thread.currentThread().isInterrupted()) {
                      stream.append(FakeNode.progress(0));
                      stream.flush();
                      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                    }
                  }
                });
        Client client =
            new Client(new Endpoints(List.of(node.url()), Optional.empty(), Optional.empty()))) {
      PublishedAlerts alerts = new PublishedAlerts(client, Duration.ofSeconds(1));
      assertThatThrownBy(() -> alerts.read(1, 2, _ -> {}))
          .isInstanceOf(Unavailable.class)
          .hasMessageContaining("no alert of exposures 1 to 2");
    }
  }
}
