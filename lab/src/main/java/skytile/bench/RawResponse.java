package skytile.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.avro.file.DataFileConstants;
import skytile.client.Endpoints;
import skytile.client.Subscription;
import skytile.world.BadInput;

/**
 * The chunked body of one request, read from the socket into a direct buffer and never copied. An
 * HTTP library would cost more than the server that is being measured.
 */
final class RawResponse implements Closeable {
  /** Large enough that system calls cost little, and small enough to stay in a core's cache. */
  static final int BUFFER_BYTES = 256 << 10;

  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  /** An answer that says to try later, or elsewhere. */
  static final class Refusal extends IOException {
    Refusal(String answer) {
      super(answer);
    }
  }

  private final SocketChannel socket;
  private final ByteBuffer buffer;
  private ReadableByteChannel in;
  private long leftInChunk;

  RawResponse(ByteBuffer buffer) throws IOException {
    this.socket = SocketChannel.open();
    this.in = socket;
    this.buffer = buffer.limit(0);
  }

  /**
   * Takes a loopback address, if the node has one. A node shares its limits out by address, and
   * real subscribers each have their own.
   */
  void comeFrom(int number, URI node) throws IOException {
    if (node.getHost().startsWith("127.")) {
      InetAddress own = InetAddress.ofLiteral("127.1." + number / 250 + "." + (1 + number % 250));
      socket.bind(new InetSocketAddress(own, 0));
    }
  }

  void get(Endpoints cluster, URI node, String target, String accept) throws IOException {
    request(cluster, node, target, accept, Optional.empty());
  }

  /** Sends a GET, or a POST if there is something to post, and reads up to the body. */
  void request(
      Endpoints cluster, URI node, String target, String accept, Optional<Subscription.Body> posted)
      throws IOException {
    boolean tls = node.getScheme().equals("https");
    int port = node.getPort() >= 0 ? node.getPort() : tls ? 443 : 80;
    Socket plain = socket.socket();
    plain.connect(new InetSocketAddress(node.getHost(), port), CONNECT_TIMEOUT_MILLIS);
    Socket wire =
        tls
            ? cluster.tls().getSocketFactory().createSocket(plain, node.getHost(), port, true)
            : plain;
    in = tls ? Channels.newChannel(wire.getInputStream()) : socket;
    String request =
        "%s %s HTTP/1.1\r\nHost: %s\r\nAccept: %s\r\n%s\r\n"
            .formatted(
                posted.isPresent() ? "POST" : "GET",
                target,
                node.getAuthority(),
                accept,
                posted.map(RawResponse::headers).orElse(""));
    plain.setTcpNoDelay(true);
    wire.getOutputStream().write(request.getBytes(US_ASCII));
    if (posted.isPresent()) {
      wire.getOutputStream().write(posted.get().bytes());
    }
    String status = line();
    while (!line().isEmpty()) {
      // No header matters here.
    }
    if (status.startsWith("HTTP/1.1 4")) {
      throw new BadInput("%s to %s: %s".formatted(status, target, US_ASCII.decode(buffer)));
    }
    if (!status.startsWith("HTTP/1.1 200")) {
      throw new Refusal((status + " " + US_ASCII.decode(buffer)).replaceAll("\\s+", " "));
    }
  }

  private static String headers(Subscription.Body posted) {
    return "Content-Type: %s\r\nContent-Length: %s\r\n"
        .formatted(posted.contentType(), posted.bytes().length);
  }

  /** Reads the header of an Avro container, and gives its schema. */
  String readAvroHeader() throws IOException {
    String schema = "";
    skip(DataFileConstants.MAGIC.length);
    for (long entries = readLong(); entries != 0; entries = readLong()) {
      for (long i = 0; i < entries; i++) {
        String key = readText();
        String value = readText();
        schema = key.equals(DataFileConstants.SCHEMA) ? value : schema;
      }
    }
    skip(DataFileConstants.SYNC_SIZE);
    return schema;
  }

  private String readText() throws IOException {
    byte[] text = new byte[(int) readLong()];
    readInto(text, 0, text.length);
    return new String(text, UTF_8);
  }

  void readInto(byte[] bytes, int offset, int count) throws IOException {
    read(count, ByteBuffer.wrap(bytes, offset, count)::put);
  }

  int leftInChunk() {
    return (int) leftInChunk;
  }

  /** False at the last chunk. A cut throws. */
  boolean hasMore() throws IOException {
    if (leftInChunk == 0) {
      String size = line();
      leftInChunk = Long.parseLong(size.isEmpty() ? line() : size, 16);
    }
    return leftInChunk > 0;
  }

  /** An Avro long. */
  long readLong() throws IOException {
    long zigzag = 0;
    for (int shift = 0; ; shift += 7) {
      requireBytes();
      leftInChunk--;
      byte next = buffer.get();
      zigzag |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return zigzag >>> 1 ^ -(zigzag & 1);
      }
    }
  }

  /** Shows the next bytes to a reader, in as many pieces as they arrive in. */
  void read(long count, Consumer<ByteBuffer> reader) throws IOException {
    for (long left = count; left > 0; ) {
      requireBytes();
      int piece = (int) Math.min(Math.min(left, leftInChunk), buffer.remaining());
      reader.accept(buffer.slice(buffer.position(), piece));
      buffer.position(buffer.position() + piece);
      leftInChunk -= piece;
      left -= piece;
    }
  }

  void readChunk(Consumer<ByteBuffer> reader) throws IOException {
    read(leftInChunk, reader);
  }

  void skip(long count) throws IOException {
    read(count, _ -> {});
  }

  private void requireBytes() throws IOException {
    if (!hasMore()) {
      throw new IllegalStateException("the stream ended cleanly in the middle of a block");
    }
    fill();
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (char next = 0; next != '\n'; line.append(next)) {
      fill();
      next = (char) buffer.get();
    }
    return line.toString().strip();
  }

  private void fill() throws IOException {
    while (!buffer.hasRemaining()) {
      if (in.read(buffer.clear()) < 0) {
        throw new EOFException("the stream was cut");
      }
      buffer.flip();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
