package skytile.publish.kafka;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IORunnable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import skytile.broker.Broker;

/**
 * A real broker behind a relay, which can say that every partition ends at 0. So does a broker that
 * has been cut off from its controller since they were made, while others take their records. It
 * can also deny its topics, as one does that has yet to hear of them.
 */
final class StaleBroker implements AutoCloseable {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();
  private static final Set<ApiKeys> AGED =
      Set.of(
          ApiKeys.LIST_OFFSETS, ApiKeys.FETCH, ApiKeys.METADATA, ApiKeys.DESCRIBE_TOPIC_PARTITIONS);

  private final ServerSocket relay = new ServerSocket(0, 0, HERE);
  private final int port;
  private final int controllerPort;
  private final UUID cluster = UUID.randomUUID();
  private final Path folder;
  private final Properties properties = new Properties();
  private final AtomicInteger emptyListings = new AtomicInteger();
  private final AtomicInteger deniedDescriptions = new AtomicInteger();
  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicInteger connections = new AtomicInteger();
  private final AtomicLong answeredBytes = new AtomicLong();
  private final AtomicInteger writes = new AtomicInteger();
  private final AtomicInteger fetches = new AtomicInteger();
  private final AtomicInteger fetchesOfAlerts = new AtomicInteger();
  private final Map<String, Uuid> staleTopics = new ConcurrentHashMap<>();
  private volatile boolean isStale;
  private volatile Uuid lackedTopic = Uuid.ONE_UUID;
  private volatile boolean holdsWrites;
  private volatile boolean holdsFetches;
  private volatile long nanosPerByte;
  private volatile byte[] lastWrite = {};
  private volatile boolean hasQuota;
  private volatile long describedNanos;
  private volatile boolean hidesIds;
  private Broker broker;

  StaleBroker(Path folder, Map<String, String> settings) throws IOException {
    this.folder = folder;
    try (ServerSocket one = new ServerSocket(0, 0, HERE);
        ServerSocket other = new ServerSocket(0, 0, HERE)) {
      port = one.getLocalPort();
      controllerPort = other.getLocalPort();
    }
    String controller = address(controllerPort);
    try (var usual = Broker.class.getResourceAsStream("broker.properties")) {
      properties.load(Objects.requireNonNull(usual));
    }
    properties.putAll(
        Map.of(
            "node.id", "0",
            "process.roles", "broker,controller",
            "controller.quorum.voters", "0@" + controller,
            "listeners", "PLAINTEXT://" + address(port) + ",CONTROLLER://" + controller,
            "advertised.listeners", "PLAINTEXT://" + address()));
    properties.putAll(settings);
    Thread.startVirtualThread(this::serve);
    broker = Broker.start(folder, cluster, properties);
  }

  String address() {
    return address(relay.getLocalPort());
  }

  Map<String, Object> access() {
    return Map.of("bootstrap.servers", address());
  }

  void setStale(boolean stale) {
    isStale = stale;
  }

  /** While it is stale, it also says that every offset of this topic lies past the end. */
  void lackRecordsOf(String topic) throws Exception {
    lackedTopic = idOf(topic);
  }

  /** Does both for just this topic. */
  void setStale(String topic, boolean stale) throws Exception {
    if (stale) {
      staleTopics.put(topic, idOf(topic));
    } else {
      staleTopics.remove(topic);
    }
  }

  private Uuid idOf(String topic) throws Exception {
    try (Admin admin = Admin.create(access())) {
      var described = admin.describeTopics(List.of(topic)).allTopicNames().get().values();
      return described.iterator().next().topicId();
    }
  }

  private boolean lacks(Uuid topic) {
    return (isStale && topic.equals(lackedTopic)) || staleTopics.containsValue(topic);
  }

  /** Answers no write, as a broker does that waits for followers which have left it. */
  void holdWrites(boolean holds) {
    holdsWrites = holds;
  }

  void holdFetches(boolean holds) {
    holdsFetches = holds;
  }

  /** Slows what each connection brings it, as its socket's buffer does on a long link. */
  void setNanosPerByte(long nanos) {
    nanosPerByte = nanos;
  }

  /** Empties every fetch for a second after each description of topics, as a tight quota does. */
  void setQuota(boolean isOn) {
    hasQuota = isOn;
  }

  /** Describes topics as brokers do that speak a protocol from before 2.8 among themselves. */
  void hideIds() {
    hidesIds = true;
  }

  /** How many requests to write have come, those that it holds included. */
  int writes() {
    return writes.get();
  }

  /** Passes on the last write by a new connection, as a proxy may, and waits for its answer. */
  void repeatLastWrite() throws IOException {
    try (Socket server = new Socket(HERE, port)) {
      DataOutputStream out = new DataOutputStream(server.getOutputStream());
      byte[] write = lastWrite;
      out.writeInt(write.length);
      out.write(write);
      new DataInputStream(server.getInputStream()).readInt();
    }
  }

  /** Of every kind, from all clients. */
  int requests() {
    return requests.get();
  }

  int connections() {
    return connections.get();
  }

  /** Of all its answers. */
  long answeredBytes() {
    return answeredBytes.get();
  }

  int fetches() {
    return fetches.get();
  }

  /** Only those leave out aborted records. */
  int fetchesOfAlerts() {
    return fetchesOfAlerts.get();
  }

  /** Says that it has no topics, to so many of the next requests for them all. */
  void listNoTopics(int times) {
    emptyListings.set(times);
  }

  /** Says that the topics are unknown, to so many of the next requests to describe some. */
  void denyTopics(int times) {
    deniedDescriptions.set(times);
  }

  /** A second broker, of id 1, whose link to the controller can be cut. */
  final class Second implements AutoCloseable {
    private final ServerSocket link = new ServerSocket(0, 0, HERE);
    private final List<Socket> linked = new CopyOnWriteArrayList<>();
    private final Broker second;

    Second(Path folder) throws IOException {
      Properties own = new Properties();
      own.putAll(properties);
      own.remove("advertised.listeners");
      own.putAll(
          Map.of(
              "node.id", "1",
              "process.roles", "broker",
              "controlled.shutdown.enable", "false",
              "controller.quorum.voters", "0@" + address(link.getLocalPort()),
              "listeners", "PLAINTEXT://" + address(0)));
      Thread.startVirtualThread(this::serveLink);
      second = Broker.start(folder, cluster, own);
    }

    void cutOff() throws IOException {
      link.close();
      for (Socket socket : linked) {
        socket.close();
      }
    }

    @Override
    public void close() throws IOException {
      second.stop();
      link.close();
    }

    private void serveLink() {
      try {
        while (true) {
          Socket from = link.accept();
          Socket to = new Socket(HERE, controllerPort);
          linked.add(from);
          Thread.startVirtualThread(() -> pass(from, to, request -> request));
          Thread.startVirtualThread(() -> pass(to, from, answer -> answer));
        }
      } catch (IOException _) {
        // The link is cut.
      }
    }
  }

  /** The bytes of a topic's first partition. */
  long size(String topic) throws IOException {
    return Files.size(log(topic));
  }

  /** Restarts as after a power cut that has left only so many of those bytes. */
  void restartWith(String topic, long size) throws IOException {
    whileStopped(() -> cut(topic, size));
  }

  private void cut(String topic, long size) throws IOException {
    Path log = log(topic);
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw");
        Stream<Path> others = Files.list(log.getParent())) {
      file.setLength(size);
      for (Path other : others.filter(it -> it.toString().matches(".*(index|snapshot)")).toList()) {
        Files.delete(other);
      }
    }
    Files.delete(folder.resolve("data/.kafka_cleanshutdown"));
  }

  /** Restarts with all its files as {@link #snapshot} found them. */
  void restore(Path snapshot) throws IOException {
    whileStopped(
        () -> {
          PathUtils.deleteDirectory(folder);
          PathUtils.copyDirectory(snapshot, folder);
        });
  }

  void restart() throws IOException {
    whileStopped(() -> {});
  }

  void snapshot(Path to) throws IOException {
    whileStopped(() -> PathUtils.copyDirectory(folder, to));
  }

  private void whileStopped(IORunnable change) throws IOException {
    broker.stop();
    broker.awaitStop();
    change.run();
    broker = Broker.start(folder, cluster, properties);
  }

  private Path log(String topic) {
    return folder.resolve("data/" + topic + "-0/" + "0".repeat(20) + ".log");
  }

  @Override
  public void close() throws IOException {
    broker.stop();
    relay.close();
  }

  private static String address(int port) {
    return HERE.getHostAddress() + ":" + port;
  }

  private void serve() {
    while (!relay.isClosed()) {
      try {
        Socket client = relay.accept();
        Socket server = connectFor(client);
        connections.incrementAndGet();
        Map<Integer, RequestHeader> asked = new ConcurrentHashMap<>();
        Thread.startVirtualThread(() -> pass(client, server, request -> noted(request, asked)));
        Thread.startVirtualThread(() -> pass(server, client, answer -> aged(answer, asked)));
      } catch (IOException _) {
        // The relay is closed, or the broker is not up and its client will ask again.
      }
    }
  }

  private Socket connectFor(Socket client) throws IOException {
    try {
      return new Socket(HERE, port);
    } catch (IOException down) {
      client.close();
      throw down;
    }
  }

  private ByteBuffer noted(ByteBuffer request, Map<Integer, RequestHeader> asked) {
    ByteBuffer body = request.duplicate();
    RequestHeader header = RequestHeader.parse(body);
    requests.incrementAndGet();
    if (header.apiKey() == ApiKeys.FETCH
        && FetchRequest.parse(new ByteBufferAccessor(body), header.apiVersion()).isolationLevel()
            == IsolationLevel.READ_COMMITTED) {
      fetchesOfAlerts.incrementAndGet();
    }
    if (header.apiKey() == ApiKeys.PRODUCE) {
      lastWrite = Utils.toArray(request);
      writes.incrementAndGet();
    }
    fetches.addAndGet(header.apiKey() == ApiKeys.FETCH ? 1 : 0);
    while ((holdsWrites && header.apiKey() == ApiKeys.PRODUCE)
        || (holdsFetches && header.apiKey() == ApiKeys.FETCH)) {
      LockSupport.parkNanos(10_000_000);
    }
    if (nanosPerByte > 0) {
      Utils.sleep(request.remaining() * nanosPerByte / 1_000_000);
    }
    if (header.apiKey() == ApiKeys.DESCRIBE_TOPIC_PARTITIONS) {
      describedNanos = System.nanoTime();
    }
    if (AGED.contains(header.apiKey())) {
      asked.put(header.correlationId(), header);
    }
    return request;
  }

  private ByteBuffer aged(ByteBuffer answer, Map<Integer, RequestHeader> asked) {
    answeredBytes.addAndGet(answer.remaining());
    RequestHeader question = asked.remove(answer.getInt(0));
    if (question == null
        || (question.apiKey() == ApiKeys.FETCH && !isStale && !hasQuota && staleTopics.isEmpty())) {
      return answer;
    }
    ApiMessage told = AbstractResponse.parseResponse(answer, question).data();
    switch (told) {
      case ListOffsetsResponseData ends ->
          ends.topics().stream()
              .filter(topic -> isStale || staleTopics.containsKey(topic.name()))
              .forEach(
                  topic -> topic.partitions().forEach(each -> each.setOffset(0).setLeaderEpoch(0)));
      case FetchResponseData fetched
          when hasQuota && System.nanoTime() - describedNanos < 1_000_000_000 ->
          fetched.setThrottleTimeMs(50).setSessionId(0).responses().clear();
      case FetchResponseData fetched ->
          fetched.responses().stream()
              .filter(topic -> lacks(topic.topicId()))
              .flatMap(topic -> topic.partitions().stream())
              .forEach(
                  each ->
                      each.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code())
                          .setRecords(MemoryRecords.EMPTY));
      case MetadataResponseData all when !all.topics().isEmpty() && takeOne(emptyListings) ->
          all.topics().clear();
      case DescribeTopicPartitionsResponseData some when takeOne(deniedDescriptions) ->
          some.topics()
              .forEach(each -> each.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
      case DescribeTopicPartitionsResponseData some when hidesIds ->
          some.topics().forEach(each -> each.setTopicId(Uuid.ZERO_UUID));
      default -> {}
    }
    ResponseHeader header = question.toResponseHeader();
    return RequestUtils.serialize(
        header.data(), header.headerVersion(), told, question.apiVersion());
  }

  private static boolean takeOne(AtomicInteger left) {
    return left.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  private static void pass(Socket from, Socket to, UnaryOperator<ByteBuffer> change) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      DataInputStream in = new DataInputStream(from.getInputStream());
      DataOutputStream out = new DataOutputStream(to.getOutputStream());
      while (true) {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        ByteBuffer frame = change.apply(ByteBuffer.wrap(bytes));
        out.writeInt(frame.remaining());
        out.write(frame.array(), frame.position(), frame.remaining());
      }
    } catch (IOException _) {
      // One side has hung up.
    }
  }
}
