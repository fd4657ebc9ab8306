package skytile.serve.kafka;

import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import skytile.publish.pull.Subscriptions;
import skytile.publish.topic.ServedTopics;
import skytile.publish.topic.SurveyHistory;
import skytile.publish.topic.TopicDefinition;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.serve.kafka.BrokerView.Broker;
import skytile.world.SimulatedDisk;

/** Some Kafka fronts on one survey, in this process. Each has its own counts and limits. */
public final class TestFronts implements AutoCloseable {
  static final int MAX_GROUP_BYTES = 64 << 10;

  private final SharedCoordinatorStore store = new SharedCoordinatorStore();
  private final List<KafkaFront> fronts = new ArrayList<>();
  private final List<KafkaServer> servers = new ArrayList<>();
  private volatile BrokerView view;

  public TestFronts(
      int count, SurveyHistory survey, Subscriptions alerts, Supplier<KafkaLimits> limits) {
    this(count, survey, alerts, limits, Optional.empty(), (_, _) -> Optional.empty());
  }

  TestFronts(
      int count,
      SurveyHistory survey,
      Subscriptions alerts,
      Supplier<KafkaLimits> limits,
      Optional<SslContext> tls,
      KafkaLogins logins) {
    view = new BrokerView("test", 0, List.of(), 0);
    List<Broker> brokers = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      var topics = new ServedTopics(survey, alerts, _ -> new SimulatedDisk(1));
      int self = id;
      var groups =
          new ConsumerGroups(store, MAX_GROUP_BYTES, topics, () -> view.coordinator() == self);
      fronts.add(new KafkaFront(id, () -> view, topics, groups, logins, limits.get()));
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      servers.add(new KafkaServer(address, tls.map(only -> _ -> only), fronts.getLast()));
      brokers.add(new Broker(id, "127.0.0.1", servers.getLast().port(), true));
    }
    view = new BrokerView("test", 1, brokers, 0);
    serve(TopicDefinition.ALERTS);
  }

  public static List<TopicPartition> partitionsOf(TopicDefinition topic) {
    return IntStream.range(0, topic.partitions())
        .mapToObj(it -> new TopicPartition(topic.name(), it))
        .toList();
  }

  public void serve(TopicDefinition... topics) {
    fronts.forEach(front -> front.topics().serve(List.of(topics)));
  }

  public String addresses() {
    return String.join(",", view.live().stream().map(it -> it.host() + ":" + it.port()).toList());
  }

  /** It starts at the beginning, and has the stock settings but for these. */
  public KafkaConsumer<Long, ByteBuffer> consumer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.putIfAbsent("bootstrap.servers", addresses());
    all.putIfAbsent("auto.offset.reset", "earliest");
    return new KafkaConsumer<>(all, new LongDeserializer(), new ByteBufferDeserializer());
  }

  public Admin admin(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", addresses());
    return Admin.create(all);
  }

  /** Returns once each partition's leader has counted all that is decided. */
  void awaitCounted() {
    try (var consumer = consumer(Map.of())) {
      var _ = consumer.endOffsets(partitionsOf(TopicDefinition.ALERTS));
    }
  }

  SharedCoordinatorStore store() {
    return store;
  }

  /** Cuts a front's connections, and gives its work to the others. */
  public void kill(int id) {
    servers.get(id).close();
    List<Broker> brokers = new ArrayList<>(view.brokers());
    brokers.set(id, new Broker(id, "127.0.0.1", port(id), false));
    int coordinator = brokers.stream().filter(Broker::isLive).findFirst().orElseThrow().id();
    view = new BrokerView("test", view.epoch() + 1, brokers, coordinator);
  }

  int port(int id) {
    return servers.get(id).port();
  }

  KafkaFront front(int id) {
    return fronts.get(id);
  }

  @Override
  public void close() {
    servers.forEach(KafkaServer::close);
    fronts.forEach(front -> front.groups().close());
    fronts.forEach(front -> front.topics().close());
  }
}
