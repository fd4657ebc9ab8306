package skytile.serve.api;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.buffer.Unpooled;
import java.io.BufferedOutputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import skytile.exposure.DetectionLayout;
import skytile.publish.chunk.LongHistories;
import skytile.publish.chunk.LongHistories.Page;
import skytile.serve.http.Call;
import skytile.serve.http.StreamConnection;
import skytile.world.Unavailable;

/** An answer that is too long to hold. Its handler's thread waits while the client takes it. */
final class LongAnswer extends OutputStream {
  private static final int CHUNK_BYTES = 64 << 10;

  private final StreamConnection body;

  LongAnswer(StreamConnection body) {
    this.body = body;
  }

  /** What sends all that the content writes, and then ends the answer. */
  static Consumer<StreamConnection> sender(IOConsumer<OutputStream> content) {
    return body -> {
      OutputStream out = new BufferedOutputStream(new LongAnswer(body), CHUNK_BYTES);
      Uncheck.accept(content, out);
      Uncheck.run(out::flush);
      body.end();
    };
  }

  /** The same content, if it is short enough to hold. Making it takes twice its length. */
  static byte[] whole(IOConsumer<OutputStream> content) {
    ByteArrayBuilder out = new ByteArrayBuilder();
    Uncheck.accept(content, out);
    return out.toByteArray();
  }

  /** An object's Avro records, from this page on. Each further page is read when it is reached. */
  static Stream<byte[]> pages(
      LongHistories histories, DetectionLayout layout, long objectId, long asOf, Page first) {
    return Stream.iterate(
            first,
            Objects::nonNull,
            last ->
                last.isFull()
                    ? Call.await(histories.records(layout, objectId, asOf, last.lastId()))
                    : null)
        .map(Page::bytes);
  }

  /** Sends bytes that nobody changes. A client may stall for as long as nobody needs its room. */
  void send(byte[] bytes) {
    if (Boolean.FALSE.equals(body.write(List.of(Unpooled.wrappedBuffer(bytes))).join())) {
      throw new Unavailable("the client has left");
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    send(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  @Override
  public void write(int value) {
    send(new byte[] {(byte) value});
  }
}
