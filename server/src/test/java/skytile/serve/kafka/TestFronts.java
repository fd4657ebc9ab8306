package skytile.serve.kafka;

import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import skytile.cluster.security.Tokens;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.offsets.PageFolder;
import skytile.publish.pull.Subscriptions;
import skytile.publish.topic.CountFolders;
import skytile.publish.topic.ServedTopics;
import skytile.publish.topic.SurveyHistory;
import skytile.publish.topic.TopicDefinition;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.serve.http.Guests;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.HttpServer;
import skytile.serve.http.OtherProtocol;
import skytile.serve.kafka.BrokerView.Broker;
import skytile.world.Disk;
import skytile.world.SimulatedDisk;

/** Some Kafka fronts on one survey, in this process. Each has its own counts and limits. */
public final class TestFronts implements AutoCloseable {
  static final int MAX_GROUP_BYTES = 64 << 10;

  private static final class InMemory implements CountFolders {
    private final Map<UUID, Disk> disks = new ConcurrentHashMap<>();

    @Override
    public PageFolder of(UUID topic) {
      return PageFolder.direct(disks.computeIfAbsent(topic, _ -> new SimulatedDisk(1)));
    }

    @Override
    public boolean has(UUID topic) {
      return disks.containsKey(topic);
    }

    @Override
    public void keepOnly(Set<UUID> topics) {
      disks.keySet().retainAll(topics);
    }

    @Override
    public boolean countsForAll(UUID topic) {
      return true;
    }

    @Override
    public List<byte[]> ofPeer(int attempt, UUID topic, int firstPage) {
      return List.of();
    }
  }

  private final SharedCoordinatorStore store = new SharedCoordinatorStore();
  private final List<KafkaFront> fronts = new ArrayList<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private final CompletableFuture<Void> thawed = new CompletableFuture<>();
  private volatile int frozen = -1;
  private volatile BrokerView view;
  private volatile Optional<List<TopicDefinition>> unheard = Optional.empty();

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
    this(count, survey, alerts, limits, tls, logins, MAX_GROUP_BYTES, _ -> MemoryShare.DEFAULT_MIB);
  }

  TestFronts(
      int count,
      SurveyHistory survey,
      Subscriptions alerts,
      Supplier<KafkaLimits> limits,
      Optional<SslContext> tls,
      KafkaLogins logins,
      long maxGroupBytes,
      IntUnaryOperator memoryMibOf) {
    view = new BrokerView("test", List.of(), 0);
    List<Broker> brokers = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      var topics = new ServedTopics(survey, alerts, new InMemory(), List.of());
      int self = id;
      var groups =
          new ConsumerGroups(
              store,
              maxGroupBytes,
              memoryMibOf.applyAsInt(id),
              topics,
              () -> view.coordinator() == self);
      KafkaFront front =
          new KafkaFront(
              id,
              () -> viewAt(self),
              new Departures(System::nanoTime),
              new MemberShares(System::nanoTime, it -> fronts.forEach(to -> to.shares().hear(it))),
              topics,
              () -> unheard.ifPresent(topics::serve),
              groups,
              logins,
              new SharedRefusals(System::nanoTime, this::tellAll));
      fronts.add(front);
      KafkaLimits own = limits.get();
      OtherProtocol kafka =
          (channel, origin, _) -> KafkaConnection.open(channel, origin, front, own);
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      servers.add(
          new HttpServer(
              address,
              tls.map(only -> _ -> only),
              new Tokens(Path.of("none")),
              List.of(),
              Map::of,
              HttpLimits.DEFAULT,
              new Guests(_ -> Optional.empty(), Optional.of(kafka))));
      brokers.add(new Broker(id, "127.0.0.1", servers.getLast().port(), true));
    }
    view = new BrokerView("test", brokers, 0);
    serve(TopicDefinition.ALERTS);
  }

  private CompletableFuture<?> tellAll(SharedRefusals.TellRefusals news) {
    fronts.forEach(front -> front.refusals().hear(news));
    return CompletableFuture.completedFuture(true);
  }

  static KafkaLimits usualLimits() {
    return new KafkaLimits(
        new Limiter("connections", 1000),
        new Limiter("input", 32 << 20),
        new Limiter("unsent", 64 << 20),
        32 << 20,
        KafkaLimits.FIRST_FETCH_BYTES,
        Duration.ofSeconds(3),
        Duration.ofMinutes(10));
  }

  public static List<TopicPartition> partitionsOf(TopicDefinition topic) {
    return IntStream.range(0, topic.partitions())
        .mapToObj(it -> new TopicPartition(topic.name(), it))
        .toList();
  }

  public void serve(TopicDefinition... topics) {
    fronts.forEach(front -> front.topics().serve(List.of(topics)));
  }

  /** Each front has these only once it asks what is declared. */
  void declareUnheard(TopicDefinition... topics) {
    unheard = Optional.of(List.of(topics));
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

  SharedCoordinatorStore store() {
    return store;
  }

  /** Cuts a front's connections, and gives its work to the others. */
  public void kill(int id) {
    servers.get(id).close();
    leaveOut(id);
  }

  /** Gives a front's work to the others. */
  void leaveOut(int id) {
    List<Broker> brokers = new ArrayList<>(view.brokers());
    brokers.set(id, new Broker(id, "127.0.0.1", port(id), false));
    int coordinator = brokers.stream().filter(Broker::isLive).findFirst().orElseThrow().id();
    view = new BrokerView("test", brokers, coordinator);
    fronts.forEach(front -> front.departures().hear(view));
  }

  /** It keeps its connections, and answers nothing. */
  void freeze(int id) {
    frozen = id;
  }

  boolean holdsRequest() {
    return thawed.getNumberOfDependents() > 0;
  }

  void thaw() {
    thawed.complete(null);
  }

  private BrokerView viewAt(int id) {
    if (id == frozen) {
      thawed.join();
    }
    return view;
  }

  int port(int id) {
    return servers.get(id).port();
  }

  KafkaFront front(int id) {
    return fronts.get(id);
  }

  @Override
  public void close() {
    thaw();
    servers.forEach(HttpServer::close);
    fronts.forEach(front -> front.groups().close());
    fronts.forEach(front -> front.topics().close());
  }
}
