package skytile.serve.kafka;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.utils.Utils;
import skytile.limit.BytePace;
import skytile.limit.GroupAllowance;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.publish.topic.FutureWaits;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Answers the requests of one connection. They come one at a time, and may block their thread. */
final class KafkaSession implements AutoCloseable {
  /** The connection once it has logged in, when it counts as its group and not its address. */
  private record InGroup(Holder connection, Origin origin) implements Holder {
    @Override
    public State state() {
      return connection.state();
    }

    @Override
    public long waitedNanos() {
      return connection.waitedNanos();
    }

    @Override
    public boolean takesTurns() {
      return connection.takesTurns();
    }

    @Override
    public void evict() {
      connection.evict();
    }
  }

  private final KafkaFront front;
  private final KafkaLimits limits;
  private final Holder connection;
  private final InetAddress address;
  private final String reachedAt;
  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();
  private final SaslLogin login;
  private final IgnoredAssignment ignored;
  private final StaleView stale;
  private final Bystander bystander;
  private final FetchWindow window;
  private ClientInformation software = ClientInformation.EMPTY;
  private Holder client;
  private OpenPartitions partitions;
  private Limiter.Permit slot;

  /** Throws {@link Unavailable} at the limit on connections. */
  KafkaSession(
      KafkaFront front,
      KafkaLimits limits,
      Holder connection,
      LongSupplier linkNanos,
      InetAddress address,
      String reachedAt) {
    this.reachedAt = reachedAt;
    this.front = front;
    this.limits = limits;
    this.connection = connection;
    this.address = address;
    login = new SaslLogin(front.logins());
    ignored = new IgnoredAssignment(front);
    stale = new StaleView(front.departures());
    bystander = new Bystander(front, address.getHostAddress());
    window = new FetchWindow(limits.firstFetchBytes(), System::nanoTime, linkNanos);
    client = connection;
    partitions = new OpenPartitions(client, limits.input(), front.refusals());
    slot = limits.connections().take(client, 1);
  }

  /** It throws if the connection must be closed. */
  KafkaAnswer answer(ByteBuffer bytes) {
    front.requireServing();
    long decodedBytes = (long) bytes.remaining() * KafkaLimits.DECODED_BYTES_A_BYTE;
    KafkaAnswer answer = new KafkaAnswer(limits.unsent(), client);
    try (var input = limits.input().await(client, decodedBytes, 0, limits.stall())) {
      if (login.awaitsBareToken()) {
        SaslAuthenticateResponseData reply = authenticate(Utils.toArray(bytes));
        BadInput.require(reply.errorCode() == Errors.NONE.code(), "the login has failed");
        answer.set(reply.authBytes());
      } else {
        KafkaRequest request = KafkaRequest.decode(bytes);
        request
            .bytesWhileWaiting(bytes.limit())
            .ifPresent(it -> input.resize(Math.min(it, decodedBytes)));
        try (var _ = GroupListings.include(request) ? GroupListings.awaitTurn(client) : null) {
          ApiMessage body = ignored.amend(handle(request, answer));
          if (stale.isKafkaPython()) {
            bystander.see(request, body);
          }
          answer.set(request.header().toResponseHeader(), body, request.version());
        }
      }
      return answer;
    } catch (RuntimeException e) {
      answer.close();
      throw e;
    }
  }

  /** Ends the wait of a request in progress, since the client has gone. Any thread may call. */
  void abandon() {
    abandoned.complete(null);
  }

  /** For when no request is in progress, and none has come for a while. False if it must close. */
  boolean rest() {
    partitions.closeReaders();
    // The doubts of a refused offset would be lost with the connection.
    return !stale.hangsUp(bystander::whileQuiet) || partitions.refusals().size() > 0;
  }

  /** For when no request is in progress. */
  @Override
  public void close() {
    partitions.close();
    slot.close();
    login.group().ifPresent(it -> it.closeStream(client));
  }

  private ApiMessage handle(KafkaRequest request, KafkaAnswer answer) {
    return switch (request.body()) {
      case ApiVersionsRequest it -> {
        stale.askedForVersions();
        software =
            new ClientInformation(
                it.data().clientSoftwareName(), it.data().clientSoftwareVersion());
        yield request.versions();
      }
      case HeartbeatRequest it
          when stale.hangsUp(() -> bystander.atHeartbeat(it.data().memberId())) ->
          throw new Unavailable("a node has left, of which the client may not know");
      case SaslHandshakeRequest it -> login.begin(it);
      case SaslAuthenticateRequest it -> authenticate(it.data().authBytes());
      default -> serve(request, login.name(), answer);
    };
  }

  private SaslAuthenticateResponseData authenticate(byte[] token) {
    SaslAuthenticateResponseData reply = login.answer(token);
    if (login.group().isPresent()) {
      close();
      client = new InGroup(connection, login.group().get().origin());
      partitions = new OpenPartitions(client, limits.input(), front.refusals());
      slot = limits.connections().take(client, 1);
    }
    return reply;
  }

  private ApiMessage serve(KafkaRequest request, String name, KafkaAnswer answer) {
    front.catchUpUnlessKnown(request.topics().map(front.topics()::find));
    partitions.refusals().begin(address.getHostAddress(), request.header(), software);
    partitions.roundedSeeks().begin(software);
    return switch (request.body()) {
      case MetadataRequest it -> new MetadataAnswers(front, view()).metadata(it, answer);
      case FindCoordinatorRequest it -> new MetadataAnswers(front, view()).coordinator(it);
      case ListOffsetsRequest it -> new OffsetAnswers(front, partitions, abandoned).list(it);
      case FetchRequest it -> fetch(request.header().clientId(), it.data(), answer);
      case ProduceRequest it -> ToolAnswers.refuse(it.data());
      case DescribeConfigsRequest it -> ToolAnswers.configs(it.data(), front, limits);
      case DescribeAclsRequest _ -> ToolAnswers.acls();
      default ->
          new GroupAnswers(
                  front,
                  ConsumerGroups.contextOf(request.header(), address, software),
                  name,
                  abandoned,
                  limits.idle())
              .answer(request);
    };
  }

  private BrokerView view() {
    return front.view().get().reachedAt(reachedAt);
  }

  /** A connection that fetches is one of its group's streams. */
  private FetchResponseData fetch(String clientId, FetchRequestData request, KafkaAnswer answer) {
    login.group().ifPresent(it -> it.openStream(client));
    long windowBytes = window.open();
    if (stale.refusesFetch(() -> bystander.atFetch(clientId, request))) {
      return Fetching.refusal(request);
    }
    Optional<BytePace> pace = login.group().flatMap(GroupAllowance::pace);
    long deadlineNanos = Fetching.deadlineOf(request);
    long waitNanos = pace.map(BytePace::waitNanos).orElse(0L);
    if (waitNanos > 0) {
      FutureWaits.forAny(
          List.of(abandoned), Math.min(waitNanos, deadlineNanos - System.nanoTime()));
      if (pace.orElseThrow().waitNanos() > 0 && System.nanoTime() - deadlineNanos >= 0) {
        return new FetchResponseData();
      }
    }
    long mostBytes = Math.min(windowBytes, pace.map(BytePace::stepBytes).orElse(Integer.MAX_VALUE));
    long maxBytes = Math.min(request.maxBytes(), mostBytes);
    FetchResponseData response =
        new Fetching(front, limits, partitions, answer, maxBytes, deadlineNanos)
            .run(request, abandoned);
    partitions.refusals().share();
    pace.ifPresent(it -> it.charge(answer.reserved()));
    window.sent(answer.reserved());
    return response;
  }
}
