package skytile.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelOption;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.world.Futures;

class ChunkedBodyTest {
  private final Random random = new Random(1);
  private final byte[] bytes = new byte[20 << 20];
  private final ByteBuffer borrowed = ByteBuffer.allocateDirect(1 << 20);
  private final AtomicInteger shortWrites = new AtomicInteger();

  @Test
  void whatIsOfferedArrivesHoweverItIsCutAndNoBufferIsKept(@TempDir Path dir) throws Exception {
    random.nextBytes(bytes);
    Route route =
        Route.get(
            "/offered",
            call -> {
              call.caller().connection().config().setOption(ChannelOption.SO_SNDBUF, 100_000);
              return new Response.Streamed(
                  "a/b", Map.of(), body -> body.execute(() -> offer(body, 0)));
            });
    try (ProbeServer server = new ProbeServer(dir, HttpLimits.DEFAULT, route);
        InputStream in =
            URI.create("http://127.0.0.1:" + server.port + "/offered").toURL().openStream()) {
      assertThat(ByteBuffer.wrap(in.readAllBytes()).mismatch(ByteBuffer.wrap(bytes))).isEqualTo(-1);
    }
    assertThat(shortWrites).hasValueGreaterThan(1);
  }

  private void offer(ChunkedBody body, int from) {
    if (from == bytes.length) {
      body.end();
      return;
    }
    int length =
        Math.min(bytes.length - from, 1 + random.nextInt(random.nextBoolean() ? 300 : 1 << 20));
    borrowed.put(0, bytes, from, length);
    List<ByteBuffer> pieces = new ArrayList<>();
    for (int at = 0, count; at < length; at += count) {
      count = Math.min(length - at, random.nextInt(1 << random.nextInt(17)));
      pieces.add(
          random.nextInt(4) == 0
              ? ByteBuffer.wrap(bytes, from + at, count)
              : borrowed.slice(at, count));
    }
    int taken = body.offer(pieces);
    borrowed.put(0, new byte[length]);
    shortWrites.addAndGet(taken < length ? 1 : 0);
    Futures.whenDone(body.writable(), () -> body.execute(() -> offer(body, from + taken)));
  }
}
