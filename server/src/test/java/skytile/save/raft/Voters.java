package skytile.save.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import skytile.cluster.GivenUp;
import skytile.cluster.Member;
import skytile.node.RealWorld;
import skytile.wire.Envelope;
import skytile.wire.Wire;
import skytile.world.Folders;
import skytile.world.Futures;
import skytile.world.Network;
import skytile.world.Network.Reply;
import skytile.world.World;

/** Real logs on real folders in one process, joined by a network that reorders and can be cut. */
final class Voters implements AutoCloseable {
  record Node(int id, RatisLog log, Copy copy) {}

  private record Link(int from, int to) {}

  /** One call, by the simple name of its request. */
  record Call(int from, int to, String kind, byte[] bytes) {
    <Q> Q as(Class<Q> type) {
      return type.cast(Wire.decode(type, bytes, headerBytes()));
    }

    int headerBytes() {
      return 2 + kind.length() + Integer.BYTES;
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Path root;
  private final UUID cluster = UUID.randomUUID();
  private final List<Member> first;
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final RealWorld threads = new RealWorld("", bugs::add);
  private final World world = threads.world();
  private final Executor wire = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, Function<byte[], CompletableFuture<Reply>>> listening =
      new ConcurrentHashMap<>();
  private final Set<Link> cut = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> bytesASecond = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> heartbeats = new ConcurrentHashMap<>();
  private final Map<Long, String> applied = new ConcurrentHashMap<>();
  private final List<String> acknowledged = new CopyOnWriteArrayList<>();
  private volatile List<Member> listed;
  private volatile Duration betweenSites = Duration.ZERO;
  private volatile Predicate<Call> lost = _ -> false;
  private volatile Function<Call, Duration> replyDelay = _ -> Duration.ZERO;

  Voters(Path root, int count) {
    this.root = root;
    this.first = members(IntStream.range(0, count).toArray());
    this.listed = first;
    first.forEach(member -> RatisLog.found(settings(member.id())));
    first.forEach(member -> start(member.id()));
  }

  static List<Member> members(int... ids) {
    return IntStream.of(ids).mapToObj(id -> new Member(id, "host", 10 * id, "", true)).toList();
  }

  LogSettings settings(int id) {
    return new LogSettings(
        cluster, members(id).getFirst(), first, listed, folder(id), root.resolve("marks-" + id));
  }

  /** The nodes that the settings name from each node's next start on. */
  void list(int... ids) {
    listed = members(ids);
  }

  /** Asks until a leader has made these the voters. */
  void changeTo(int... ids) {
    await(
        "the voters to be " + Arrays.toString(ids),
        () ->
            leader().log().setVoters(members(ids)).handle((_, failure) -> failure == null).join());
  }

  Path folder(int id) {
    return root.resolve("log-" + id);
  }

  Node node(int id) {
    return nodes.get(id);
  }

  Node start(int id) {
    Node node = new Node(id, new RatisLog(world, network(id), settings(id)), new Copy(applied));
    node.log().start(node.copy());
    nodes.put(id, node);
    return node;
  }

  /** All fall silent at once. */
  void stop(int... ids) {
    List<Node> stopping = IntStream.of(ids).mapToObj(nodes::remove).toList();
    stopping.forEach(node -> listening.remove(node.id()));
    stopping.stream()
        .map(node -> CompletableFuture.runAsync(() -> io(node.log()::close), wire))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** What a stopped node's machine forgets when it boots. */
  void reboot(int id) {
    io(() -> FileUtils.deleteFully(settings(id).marksFolder()));
  }

  void wipe(int id) {
    io(() -> FileUtils.deleteFully(folder(id)));
  }

  static void flip(Path path, long position) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int old = file.read();
      file.seek(position);
      file.write(old ^ 4);
    }
  }

  static List<Path> files(Path folder) throws IOException {
    return Folders.liveFilesUnder(folder).stream().map(folder::resolve).toList();
  }

  List<Path> segments(int id) throws IOException {
    return files(folder(id).resolve("ratis")).stream()
        .filter(file -> file.getFileName().toString().startsWith("log_"))
        .toList();
  }

  /** The operator's command, with no check of the tiles. It gives up whichever node is silent. */
  CompletableFuture<RatisLog.WentOn> goOn(int id) {
    return goOn(id, new GivenUp(IntStream.range(0, 10).boxed().toList()));
  }

  CompletableFuture<RatisLog.WentOn> goOn(int id, GivenUp without) {
    return node(id).log().goOn(without, _ -> CompletableFuture.completedFuture(null));
  }

  /** Gives the command until one node takes it. */
  void awaitGoOn(int id) {
    await("the order", () -> goOn(id).handle((_, failure) -> failure == null).join());
  }

  /** Loses what one node sends to another, be it request or reply. */
  void cut(int from, int to) {
    cut.add(new Link(from, to));
  }

  /** Delays each message to or from the node by its size, so that heartbeats still pass. */
  void slow(int id, long rate) {
    bytesASecond.put(id, rate);
  }

  /** Deals the nodes to three sites that are this round trip apart. */
  void spread(Duration roundTrip) {
    betweenSites = roundTrip.dividedBy(2);
  }

  /** Refuses these calls, in place of any that were named before. */
  void lose(Predicate<Call> calls) {
    lost = calls;
  }

  void delayReplies(Function<Call, Duration> delay) {
    replyDelay = delay;
  }

  /** Delivers another request of a call's kind in its place, and gives the reply. */
  byte[] askInstead(Call call, Record request) {
    byte[] header = Arrays.copyOf(call.bytes(), call.headerBytes());
    Reply reply =
        listening.get(call.to()).apply(Wire.encode(header, request.getClass(), request)).join();
    return (byte[]) Wire.decode(byte[].class, reply.bytes(), 1);
  }

  /** Delivers a call once more, and waits for its reply. */
  void repeat(Call call) {
    listening.get(call.to()).apply(call.bytes()).join();
  }

  int heartbeatsFrom(int id) {
    return heartbeats.getOrDefault(id, 0);
  }

  /** How often the node has been let in. */
  long starts(int id) throws IOException {
    byte[] owner = Files.readAllBytes(folder(id).resolve("voter"));
    return Envelope.decode(LogFolder.Owner.class, owner, "voter").orElseThrow().starts();
  }

  /** Waits until some node is stopped, and gives the reason. */
  Throwable awaitStop() {
    for (long waited = 0; bugs.isEmpty() && waited < PATIENCE.toMillis(); waited += 10) {
      rest(Duration.ofMillis(10));
    }
    assertThat(bugs).as("reasons to stop").isNotEmpty();
    return bugs.getFirst();
  }

  /** For a test that gives up entries, once the node that applied them has been stopped. */
  void forgive() {
    bugs.clear();
    applied.clear();
    acknowledged.clear();
  }

  void heal() {
    cut.clear();
  }

  Optional<Node> leading() {
    return nodes.values().stream()
        .filter(node -> node.copy().term() > 0)
        .max((a, b) -> Long.compare(a.copy().term(), b.copy().term()));
  }

  Node leader() {
    List<Node> found = new ArrayList<>();
    await("a leader", () -> leading().map(found::add).isPresent());
    return found.getFirst();
  }

  int[] others(int id) {
    return nodes.keySet().stream().filter(it -> it != id).sorted().mapToInt(it -> it).toArray();
  }

  /** Tries once. An entry that is acknowledged is owed from then on. */
  CompletableFuture<Long> append(Node node, String name, int bytes) {
    return node.log()
        .append(Copy.entry(name, bytes))
        .thenApply(
            index -> {
              acknowledged.add(name);
              return index;
            });
  }

  /** Tries until some leader acknowledges it. */
  long save(String name, int bytes) {
    long[] index = {0};
    await(
        "saving " + name,
        () -> {
          try {
            index[0] = append(leader(), name, bytes).join();
            return true;
          } catch (CompletionException _) {
            return false;
          }
        });
    return index[0];
  }

  /** The cluster takes a new entry, and then these nodes hold all that was ever acknowledged. */
  void assertNothingLost(int... ids) {
    String last = "check-" + UUID.randomUUID();
    List<String> owed = List.copyOf(acknowledged);
    save(last, 100);
    for (int id : ids) {
      await("node " + id + " to catch up", () -> node(id).copy().names().contains(last));
      Set<String> held = Set.copyOf(node(id).copy().names());
      assertThat(owed).filteredOn(name -> !held.contains(name)).as("lost").isEmpty();
    }
  }

  void await(String what, BooleanSupplier done) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!done.getAsBoolean()) {
      assertThat(bugs).isEmpty();
      if (System.nanoTime() > deadline) {
        throw new AssertionError(
            "gave up waiting for %s: %s"
                .formatted(
                    what,
                    nodes.values().stream()
                        .map(it -> it.id() + " " + it.log().waitingFor())
                        .toList()));
      }
      rest(Duration.ofMillis(10));
    }
  }

  /** Watches for the length of several elections. */
  void assertNoLeader() {
    for (int i = 0; i < 30; i++) {
      assertThat(leading()).isEmpty();
      rest(Duration.ofMillis(100));
    }
  }

  static void rest(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private Network network(int self) {
    return new Network() {
      private Function<byte[], CompletableFuture<Reply>> handler;

      @Override
      public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
        int to = port / 10;
        Call call = new Call(self, to, new String(request, 2, request[1], US_ASCII), request);
        if (call.kind().equals("Heartbeat")) {
          heartbeats.merge(self, 1, Integer::sum);
        }
        var receiver = listening.get(to);
        if (receiver == null || !handler.equals(listening.get(self)) || lost.test(call)) {
          return Futures.unavailable("refused");
        }
        return carry(self, to, request)
            .thenCompose(receiver)
            .thenCompose(it -> after(replyDelay.apply(call), it))
            .thenCompose(it -> carry(to, self, it));
      }

      @Override
      public void serve(Function<byte[], CompletableFuture<Reply>> handler) {
        this.handler = handler;
        listening.put(self, handler);
      }
    };
  }

  private static <T> CompletableFuture<T> after(Duration delay, T message) {
    return delay.isZero()
        ? CompletableFuture.completedFuture(message)
        : new CompletableFuture<T>()
            .completeOnTimeout(message, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private <T> CompletableFuture<T> carry(int from, int to, T message) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (cut.contains(new Link(from, to))) {
            rest(Duration.ofSeconds(2)); // as a silent connection is given up
            throw new UncheckedIOException(new IOException("cut"));
          }
          if (from % 3 != to % 3 && betweenSites.isPositive()) {
            rest(betweenSites);
          }
          Stream.of(from, to)
              .map(bytesASecond::get)
              .filter(Objects::nonNull)
              .forEach(
                  rate ->
                      rest(
                          Duration.ofMillis(
                              1000L
                                  * (message instanceof Reply reply
                                          ? reply.bytes()
                                          : (byte[]) message)
                                      .length
                                  / rate)));
          return message;
        },
        wire);
  }

  private interface Io {
    void run() throws IOException;
  }

  private static void io(Io step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    stop(others(-1));
    threads.close();
    assertThat(bugs).isEmpty();
  }
}
