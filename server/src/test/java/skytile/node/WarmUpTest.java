package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  /** A node gives up far sooner, but tests run without the optimizing compiler. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @Test
  void everyMadeUpDetectionBecomesAnAlertAndNothingIsLeftBehind(@TempDir Path dir)
      throws Exception {
    List<ByteArrayOutputStream> streams = new ArrayList<>();
    byte[] magic = DataFileConstants.MAGIC;
    WarmUp.play(
        dir,
        PATIENCE,
        buffer -> {
          byte[] bytes = ByteBufUtil.getBytes(buffer);
          if (Arrays.equals(Arrays.copyOf(bytes, magic.length), magic)) {
            streams.add(new ByteArrayOutputStream());
          }
          streams.getLast().writeBytes(bytes);
        });
    assertThat(streams).hasSize(24);
    for (ByteArrayOutputStream stream : streams) {
      try (var alerts =
          new DataFileStream<GenericRecord>(
              new ByteArrayInputStream(stream.toByteArray()), new GenericDatumReader<>())) {
        assertThat(
                StreamSupport.stream(alerts.spliterator(), false)
                    .filter(it -> it.hasField("alertId"))
                    .count())
            .isEqualTo(10_000);
      }
    }
    assertThat(dir).isEmptyDirectory();
    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> thread.getName().startsWith("rehearsal-"))
        .allSatisfy(thread -> assertThat(thread.join(Duration.ofMinutes(1))).isTrue());
  }

  /** A busy machine runs out of time, with streams in the middle of their blocks. */
  @Test
  void oneThatIsCutShortLeaksNoBuffer(@TempDir Path dir) throws InterruptedException {
    Thread player = Thread.currentThread();
    for (int last : new int[] {2, 5, 12, 30, 70}) {
      AtomicInteger buffers = new AtomicInteger();
      Consumer<ByteBuf> reader =
          _ -> {
            if (buffers.incrementAndGet() == last) {
              player.interrupt();
            }
          };
      assertThatThrownBy(() -> WarmUp.play(dir, PATIENCE, reader))
          .isInstanceOf(InterruptedException.class);
    }
    assertThat(BufferLeaks.found()).isEmpty();
  }
}
