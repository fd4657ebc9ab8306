package skytile.bench;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * One anonymous connection of a flood in Kafka's protocol. Unlike a stock consumer it asks only the
 * one node. If that is on this machine, each client comes from a loopback address of its own.
 */
final class KafkaCaller implements AutoCloseable {
  private final Flooder.Target target;
  private final Socket socket;
  private int calls;

  KafkaCaller(int client, Flooder.Target target) throws IOException {
    this.target = target;
    var node = new InetSocketAddress(target.node().getHost(), target.node().getPort());
    InetAddress own =
        node.getHostString().startsWith("127.")
            ? InetAddress.ofLiteral("127.18.%s.%s".formatted(client / 250, 1 + client % 250))
            : null;
    Socket plain = new Socket(node.getAddress(), node.getPort(), own, 0);
    plain.setTcpNoDelay(true);
    socket =
        "https".equals(target.node().getScheme())
            ? target.tls().createSocket(plain, node.getHostString(), node.getPort(), true)
            : plain;
  }

  /** Fails if the node serves no part of the request. */
  <T extends AbstractResponse> T call(AbstractRequest request, Class<T> type) throws IOException {
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "flood", calls++);
    ByteBuffer body = request.serializeWithHeader(header);
    byte[] frame = new byte[Integer.BYTES + body.remaining()];
    ByteBuffer.wrap(frame).putInt(body.remaining()).put(body);
    socket.getOutputStream().write(frame);
    DataInputStream in = new DataInputStream(socket.getInputStream());
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    target.bytes().accept(bytes.length);
    AbstractResponse response = AbstractResponse.parseResponse(ByteBuffer.wrap(bytes), header);
    int status = statusOf(response);
    target.statuses().accept(status);
    if (status >= 400) {
      throw new Flood.Refused();
    }
    return type.cast(response);
  }

  /** A node that leads only some partitions refuses the others, and a full quota is no mistake. */
  private static int statusOf(AbstractResponse response) {
    Set<Errors> errors =
        response.errorCounts().keySet().stream()
            .filter(it -> it != Errors.NONE && it != Errors.NOT_LEADER_OR_FOLLOWER)
            .collect(Collectors.toSet());
    if (errors.isEmpty()) {
      return 200;
    }
    if (errors.contains(Errors.GROUP_AUTHORIZATION_FAILED)) {
      return 429;
    }
    return errors.stream().allMatch(it -> it.exception() instanceof RetriableException) ? 503 : 400;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
