package skytile.publish.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;

/** A topic's settings, as the brokers' operator sees them. */
final class TopicConfigs {
  private TopicConfigs() {}

  static String get(Admin admin, String name, String key) throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    return admin.describeConfigs(List.of(topic)).all().get().get(topic).get(key).value();
  }

  static void setPolicy(Admin admin, String name, String policy) throws Exception {
    set(admin, name, "cleanup.policy", policy);
  }

  /** Returns once the broker has heard of it. */
  static void set(Admin admin, String name, String key, String value) throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    AlterConfigOp set = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(topic, List.of(set))).all().get();
    while (!admin.listTopics().names().get().contains(name)
        || !get(admin, name, key).equals(value)) {
      Thread.sleep(10);
    }
  }
}
