package skytile.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.UncheckedIOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Enclosure;
import skytile.world.Futures;
import skytile.world.Invariants;
import skytile.world.Network;
import skytile.world.Network.Reply;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * Typed calls between nodes. A call to this node itself passes the objects as they are. Any thread
 * may use it, and futures complete on any thread.
 *
 * <p>A request is a version byte, the length and letters of its tag, its sender's epoch, and its
 * wire form. A reply is an outcome byte and the wire form of the answer, or of the reason for
 * refusing.
 */
public final class Peers {
  /**
   * Asks for a sign of life.
   *
   * @param asksOfDisk to have false for an answer if the node's disk reads slowly
   * @param asksOfStreaming to have false for an answer if its disk is streaming, or its {@link
   *     Effort} is worth awaiting
   * @param busyPercent of the asker's cores
   */
  public record Ping(boolean asksOfDisk, boolean asksOfStreaming, int busyPercent)
      implements Request<Boolean> {
    public Ping() {
      this(false, false, 0);
    }

    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  /** The epoch of a node that has not yet checked its stored history against the leader's log. */
  public static final int UNSURE = -1;

  /** A request with its wire form, for sending to several nodes. */
  public static final class Encoded<R> {
    private final Request<R> request;
    private final Network.Lane lane;
    private final byte[] bytes;

    private Encoded(Request<R> request, Network.Lane lane, byte[] bytes) {
      this.lane = lane;
      this.request = request;
      this.bytes = bytes;
    }
  }

  private record Handler(
      Class<?> type, BiFunction<Object, Requester, CompletableFuture<?>> answer) {}

  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  static final Duration DEFAULT_LIMIT = Timeouts.LOST.multipliedBy(2);
  private static final int ANY_EPOCH = -2;
  private static final byte ANSWERED = 0;
  private static final byte UNAVAILABLE = 1;
  private static final byte BAD_INPUT = 2;

  /** Release 5.0 takes it for {@link #UNAVAILABLE}. */
  private static final byte FAULT = 3;

  private static final ClassValue<Type> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected Type computeValue(Class<?> request) {
          return Arrays.stream(request.getGenericInterfaces())
              .filter(
                  type ->
                      type instanceof ParameterizedType p
                          && Request.class.isAssignableFrom((Class<?>) p.getRawType()))
              .map(type -> ((ParameterizedType) type).getActualTypeArguments()[0])
              .findAny()
              .orElseThrow();
        }
      };

  private final int self;
  private final Scheduler loop;
  private final Network network;
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();
  private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
  private final PeerHealth health;
  private final Distances distances;
  private final LinkTrials linkTrials;
  private final Duties duties;
  private final Protocol protocol;

  private volatile IntSupplier epoch = () -> 0;

  public Peers(int self, List<Member> seeds, Scheduler loop, Network network) {
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.health = new PeerHealth(loop, this, network);
    this.distances = new Distances(loop, this);
    this.linkTrials = new LinkTrials(loop, this);
    this.duties = new Duties(loop);
    this.protocol = new Protocol(self, loop);
    learn(seeds);
    handle(Ping.class, ping -> CompletableFuture.completedFuture(health.answer(ping)));
    network.serve(this::answer);
  }

  public int self() {
    return self;
  }

  /** Fences requests: from now on they pass only between nodes of the same, known epoch. */
  public void keepWithin(IntSupplier ownEpoch) {
    epoch = ownEpoch;
  }

  /** Adds or updates addresses. */
  public void learn(List<Member> more) {
    more.forEach(member -> members.put(member.id(), member));
  }

  /** Every node whose address this one has learnt, by id. */
  public List<Member> known() {
    return members.values().stream().sorted(Comparator.comparingInt(Member::id)).toList();
  }

  public Optional<Member> member(int node) {
    return Optional.ofNullable(members.get(node));
  }

  public Protocol protocol() {
    return protocol;
  }

  public PeerHealth health() {
    return health;
  }

  public Distances distances() {
    return distances;
  }

  public LinkTrials linkTrials() {
    return linkTrials;
  }

  /** This node's own, which its peers judge it by. */
  public Duties duties() {
    return duties;
  }

  /** Registers a handler, which runs on the network's or the caller's thread and must not block. */
  public <R, Q extends Request<R>> void handle(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handleWhileWanted(type, (request, _) -> handler.apply(request));
  }

  /** The same, for queued work that should be dropped once its {@link Requester} has left. */
  public <R, Q extends Request<R>> void handleWhileWanted(
      Class<Q> type, BiFunction<Q, Requester, CompletableFuture<R>> handler) {
    Wire.prepare(type);
    Wire.prepare(REPLY_TYPES.get(type));
    handlers.put(
        Wire.tagOf(type),
        new Handler(type, (request, asker) -> handler.apply(type.cast(request), asker)));
  }

  /**
   * Answers a kind of request on the control thread. Such a handler may change that thread's state,
   * so an invariant that breaks in it stops the node. In any other it fails only the request, since
   * the retries of a bad read would stop every replica.
   */
  public <R, Q extends Request<R>> void handleOnLoop(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handle(
        type,
        request -> {
          CompletableFuture<R> answer = Futures.on(loop, () -> handler.apply(request));
          Futures.listen(answer, _ -> {}, this::stopIfBroken);
          return answer;
        });
  }

  private void stopIfBroken(Throwable failure) {
    if (failure instanceof Invariants.Broken bug) {
      loop.execute(
          () -> {
            throw bug;
          });
    }
  }

  public <R> CompletableFuture<R> call(int node, Request<R> request) {
    return call(node, request, DEFAULT_LIMIT);
  }

  /**
   * Fails with the handler's {@link BadInput}, or else with {@link Unavailable}. Cancelling it
   * frees what the network holds for it, and tells the handler that its {@link Requester} has left.
   */
  public <R> CompletableFuture<R> call(int node, Request<R> request, Duration limit) {
    return call(
        node,
        limit,
        wanted -> {
          if (node != self) {
            return send(node, encode(request), wanted);
          }
          var _ = epochOf(request);
          return run(Wire.tagOf(request.getClass()), _ -> request, wanted);
        });
  }

  /** The same, to another node whose address need not be known, and is not learnt. */
  public <R> CompletableFuture<R> call(Member member, Request<R> request, Duration limit) {
    return call(member.id(), limit, wanted -> send(member, encode(request), wanted));
  }

  /** The same, to another node. */
  public <R> CompletableFuture<R> call(int node, Encoded<R> message, Duration limit) {
    return call(node, limit, wanted -> send(node, message, wanted));
  }

  @SuppressWarnings("unchecked") // A handler's reply has the type that its request declares.
  private <R> CompletableFuture<R> call(
      int node, Duration limit, Function<CompletableFuture<?>, CompletableFuture<Object>> start) {
    CompletableFuture<R> result = new CompletableFuture<>();
    Futures.listen(
        Futures.attempt(() -> start.apply(result)),
        value -> result.complete((R) value),
        result::completeExceptionally);
    return Futures.within(loop, limit, result, () -> "node " + node + " did not answer in time");
  }

  /** {@link Network#knock} at a node's port. One whose address is unknown passes. */
  public CompletableFuture<Boolean> knock(int node, Duration limit) {
    return member(node)
        .map(it -> network.knock(it.host(), it.peerPort(), limit))
        .orElseGet(() -> CompletableFuture.completedFuture(true));
  }

  /** Opens the connection of a lane to another node, so that a later call finds it open. */
  public CompletableFuture<Boolean> connect(int node, Network.Lane lane) {
    Ping ping = new Ping();
    return node == self
        ? CompletableFuture.completedFuture(true)
        : call(node, new Encoded<>(ping, lane, encode(ping).bytes), Timeouts.ANSWER);
  }

  /** Copies all of the request's bytes, on the caller's thread. */
  public <R> Encoded<R> encode(Request<R> request) {
    String name = Wire.tagOf(request.getClass());
    byte[] header =
        ByteBuffer.allocate(headerBytes(name.length()))
            .put(Protocol.VERSION)
            .put((byte) name.length())
            .put(name.getBytes(US_ASCII))
            .putInt(epochOf(request))
            .array();
    return new Encoded<>(request, request.lane(), Wire.encode(header, request.getClass(), request));
  }

  /** Throws {@link Unavailable} if the request must wait until this node knows its epoch. */
  private int epochOf(Request<?> request) {
    int from = request.crossesEpochs() ? ANY_EPOCH : epoch.getAsInt();
    if (from == UNSURE) {
      throw outOfEpoch();
    }
    return from;
  }

  private CompletableFuture<Object> send(
      int node, Encoded<?> message, CompletableFuture<?> wanted) {
    Member member = members.get(node);
    return member == null
        ? Futures.unavailable("the address of node " + node + " is not known yet")
        : send(member, message, wanted);
  }

  private CompletableFuture<Object> send(
      Member member, Encoded<?> message, CompletableFuture<?> wanted) {
    int node = member.id();
    Request<?> request = message.request;
    long startNanos = loop.nanoTime();
    CompletableFuture<Reply> sent =
        network.call(node, member.host(), member.peerPort(), message.lane, message.bytes);
    Futures.whenDone(wanted, () -> sent.cancel(false));
    Type replyType = REPLY_TYPES.get(request.getClass());
    return sent.handle(
        (came, failure) -> {
          if (failure != null) {
            if (!sent.isCancelled()) {
              health.callFailed(node, message.lane, startNanos);
            }
            throw new Unavailable(
                "node " + node + " cannot be reached: " + Futures.cause(failure).getMessage());
          }
          if (!request.isLongPoll()) {
            health.answered(node, message.lane);
          }
          byte[] reply = came.bytes();
          return switch (reply[0]) {
            case ANSWERED -> Wire.decode(replyType, reply, 1, came.enclosures());
            case BAD_INPUT -> throw new BadInput((String) Wire.decode(String.class, reply, 1));
            case FAULT -> throw new HandlerFault((String) Wire.decode(String.class, reply, 1));
            default -> throw protocol.explain(node, reply);
          };
        });
  }

  private CompletableFuture<Reply> answer(byte[] request) {
    if (request.length < 2
        || request[0] != Protocol.VERSION
        || request[1] < 0
        || headerBytes(request[1]) > request.length) {
      return CompletableFuture.completedFuture(
          refusal(protocol.refuse(request.length == 0 ? 0 : request[0])));
    }
    String name = new String(request, 2, request[1], US_ASCII);
    Handler handler = handlers.get(name);
    if (handler == null) {
      return CompletableFuture.completedFuture(refusal(starting()));
    }
    int from = ByteBuffer.wrap(request).getInt(2 + name.length());
    if (from != ANY_EPOCH && from != epoch.getAsInt()) {
      return CompletableFuture.completedFuture(refusal(outOfEpoch()));
    }
    Type replyType = REPLY_TYPES.get(handler.type());
    CompletableFuture<Reply> wanted = new CompletableFuture<>();
    Futures.listen(
        run(name, type -> Wire.decode(type, request, headerBytes(name.length())), wanted)
            .thenApply(reply -> answered(replyType, reply)),
        wanted::complete,
        failure -> wanted.complete(refusal(failure)));
    return wanted;
  }

  private CompletableFuture<Object> run(
      String name, Function<Class<?>, Object> request, CompletableFuture<?> wanted) {
    Handler handler = handlers.get(name);
    if (handler == null) {
      return CompletableFuture.failedFuture(starting());
    }
    // Pools remember a requester for a while, so it must not hold the future with the reply.
    AtomicBoolean hasLeft = new AtomicBoolean();
    Futures.whenDone(wanted, () -> hasLeft.set(true));
    return Futures.attempt(
            () ->
                handler
                    .answer()
                    .apply(request.apply(handler.type()), hasLeft::get)
                    .<Object>thenApply(reply -> reply))
        .exceptionally(
            failure -> {
              throw switch (Futures.cause(failure)) {
                case Unavailable passing -> passing;
                case BadInput mistake -> mistake;
                case Throwable other -> {
                  LOG.error("answering {} failed", name, other);
                  String words = "node " + self + " failed: " + other;
                  yield other instanceof RuntimeException
                          && !(other instanceof UncheckedIOException)
                      ? new HandlerFault(words)
                      : new Unavailable(words);
                }
              };
            });
  }

  private static int headerBytes(int nameLength) {
    return 2 + nameLength + Integer.BYTES;
  }

  private Unavailable outOfEpoch() {
    return new Unavailable(
        protocol
            .whyNotServing()
            .orElse("node " + self + " has yet to hear from the log's present leader"));
  }

  private Unavailable starting() {
    return new Unavailable("node " + self + " does not answer that yet");
  }

  private static Reply answered(Type type, Object answer) {
    List<Enclosure> enclosures = new ArrayList<>();
    return new Reply(Wire.encode(new byte[] {ANSWERED}, type, answer, enclosures), enclosures);
  }

  private static Reply refusal(Throwable why) {
    byte outcome =
        switch (why) {
          case BadInput _ -> BAD_INPUT;
          case HandlerFault _ -> FAULT;
          default -> UNAVAILABLE;
        };
    return new Reply(
        Wire.encode(new byte[] {outcome}, String.class, String.valueOf(why.getMessage())));
  }
}
