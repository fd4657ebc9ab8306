package skytile.publish.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class of tests a new broker. No two such classes may run at once. */
abstract class OneBroker {
  static StaleBroker broker;
  static Admin admin;

  @BeforeAll
  static void startBroker(@TempDir Path folder) throws IOException {
    broker = new StaleBroker(folder, Map.of());
    admin = Admin.create(broker.access());
  }

  static void delete(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    while (admin.listTopics().names().get().contains(topic)) {
      Thread.sleep(10);
    }
  }

  @AfterAll
  static void stopBroker() throws IOException {
    admin.close();
    broker.close();
  }
}
