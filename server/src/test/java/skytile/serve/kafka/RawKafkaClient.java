package skytile.serve.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** A socket to a test's own front, for what a stock client would not send. */
final class RawKafkaClient implements AutoCloseable {
  private final Socket socket = new Socket();

  RawKafkaClient(int port) throws IOException {
    this(InetAddress.getLoopbackAddress().getHostAddress(), port);
  }

  RawKafkaClient(String host, int port) throws IOException {
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout(120_000);
    socket.connect(new InetSocketAddress(host, port));
  }

  static RequestHeader header(ApiMessage request, int version) {
    return new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "raw", 7);
  }

  /** Without its size. */
  static byte[] bytesOf(ApiMessage request, int version) {
    RequestHeader header = header(request, version);
    return Utils.toArray(
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version));
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  void send(byte[] request) throws IOException {
    write(ByteBuffer.allocate(4 + request.length).putInt(request.length).put(request).array());
  }

  /** Reads no more of the next answer than this. */
  int receiveSize() throws IOException {
    return new DataInputStream(socket.getInputStream()).readInt();
  }

  ByteBuffer receive() throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    byte[] answer = new byte[in.readInt()];
    in.readFully(answer);
    return ByteBuffer.wrap(answer);
  }

  <T> T receive(ApiMessage request, int version, Class<T> type) throws IOException {
    return type.cast(AbstractResponse.parseResponse(receive(), header(request, version)).data());
  }

  <T> T ask(ApiMessage request, int version, Class<T> type) throws IOException {
    send(bytesOf(request, version));
    return receive(request, version, type);
  }

  boolean hasAnswer() throws IOException {
    return socket.getInputStream().available() > 0;
  }

  /** Blocks until the front closes the connection or sends a byte. */
  boolean isClosedUnanswered() throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
