package skytile.serve.kafka;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Utils;
import skytile.limit.Holder;
import skytile.world.BadInput;

/** Answers the requests of one connection. They come one at a time, and may block their thread. */
final class KafkaSession implements AutoCloseable {
  private final KafkaFront front;
  private final Holder client;
  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();
  private final InetAddress address;
  private final OpenPartitions partitions;
  private final SaslLogin login;

  KafkaSession(KafkaFront front, Holder client, InetAddress address) {
    this.front = front;
    this.client = client;
    this.address = address;
    partitions = new OpenPartitions(client);
    login = new SaslLogin(front.logins());
  }

  /** It throws if the connection must be closed. */
  KafkaAnswer answer(ByteBuffer bytes) {
    KafkaLimits limits = front.limits();
    long decodedBytes = (long) bytes.remaining() * KafkaLimits.DECODED_BYTES_A_BYTE;
    KafkaAnswer answer = new KafkaAnswer(limits.unsent(), client);
    try (var _ = limits.input().await(client, decodedBytes, 0, limits.stall())) {
      if (login.awaitsBareToken()) {
        SaslAuthenticateResponseData reply = login.answer(Utils.toArray(bytes));
        BadInput.require(reply.errorCode() == Errors.NONE.code(), "the login has failed");
        answer.set(ByteBuffer.wrap(reply.authBytes()));
      } else {
        KafkaRequest request = KafkaRequest.decode(bytes);
        answer.set(request.encode(handle(request, answer)));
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

  /** For when no request is in progress. */
  @Override
  public void close() {
    partitions.close();
  }

  private ApiMessage handle(KafkaRequest request, KafkaAnswer answer) {
    return switch (request.body()) {
      case ApiVersionsRequest _ -> request.versions();
      case SaslHandshakeRequest it -> login.begin(it);
      case SaslAuthenticateRequest it -> login.answer(it.data().authBytes());
      default -> serve(request, login.name(), answer);
    };
  }

  private ApiMessage serve(KafkaRequest request, String name, KafkaAnswer answer) {
    return switch (request.body()) {
      case MetadataRequest it -> new MetadataAnswers(front).metadata(it);
      case ListOffsetsRequest it -> new OffsetAnswers(front).list(it);
      case OffsetsForLeaderEpochRequest it -> new OffsetAnswers(front).endsOfEpochs(it);
      case FetchRequest it -> new Fetching(front, partitions, answer, it.data()).run(abandoned);
      case ProduceRequest it -> refuse(it.data());
      default -> new GroupAnswers(front, contextOf(request), name, abandoned).answer(request);
    };
  }

  /** The coordinator takes only the header and the address from it. */
  private RequestContext contextOf(KafkaRequest request) {
    SecurityProtocol protocol = SecurityProtocol.PLAINTEXT;
    return new RequestContext(
        request.header(),
        "",
        address,
        KafkaPrincipal.ANONYMOUS,
        ListenerName.forSecurityProtocol(protocol),
        protocol,
        ClientInformation.EMPTY,
        false);
  }

  private static ProduceResponseData refuse(ProduceRequestData request) {
    BadInput.require(request.acks() != 0, "a producer that reads no answer cannot be refused");
    var answer = new ProduceResponseData();
    for (var topic : request.topicData()) {
      var ofTopic = new ProduceResponseData.TopicProduceResponse().setName(topic.name());
      for (var partition : topic.partitionData()) {
        ofTopic
            .partitionResponses()
            .add(
                new ProduceResponseData.PartitionProduceResponse()
                    .setIndex(partition.index())
                    .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
      }
      answer.responses().add(ofTopic);
    }
    return answer;
  }
}
