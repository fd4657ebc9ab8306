package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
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
  /** Only against a hang. A node's own limit is judged by processor time. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final int CORES = 4;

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

  @Test
  void itGivesUpAtItsLimitAndLeavesNothingBehind(@TempDir Path dir) {
    assertThatThrownBy(() -> WarmUp.play(dir, Duration.ofMillis(100), _ -> {}))
        .isInstanceOf(TimeoutException.class);
    assertThat(dir).isEmptyDirectory();
  }

  /**
   * Its processor time, and the time in which all its threads sleep, hardly depend on what else the
   * machine does. They are those of a new JVM with the optimizing compiler, since compiling is most
   * of a node's rehearsal.
   */
  @Test
  void itsWorkFitsIntoANodesLimit(@TempDir Path dir) throws Exception {
    ProcessBuilder jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xms2g",
                "-XX:ActiveProcessorCount=" + CORES,
                "-cp",
                System.getProperty("java.class.path"),
                Alone.class.getName(),
                dir.toString())
            .redirectErrorStream(true);
    jvm.environment().remove("JAVA_TOOL_OPTIONS");
    Process rehearsal = jvm.start();
    List<String> said = rehearsal.inputReader().readAllLines();
    assertThat(rehearsal.waitFor()).as("%s", said).isZero();
    assertThat(Duration.parse(Files.readString(dir.resolve("needed")))).isLessThan(WarmUp.LIMIT);
  }

  static final class Alone {
    private static final Duration LOOK = Duration.ofMillis(100);

    private Alone() {}

    static void main(String[] arguments) throws Exception {
      Path dir = Path.of(arguments[0]);
      FutureTask<Boolean> rehearsal =
          new FutureTask<>(
              () -> {
                WarmUp.play(dir, PATIENCE, _ -> {});
                return true;
              });
      Thread player = Thread.ofPlatform().start(rehearsal);
      Duration slept = Duration.ZERO;
      while (!player.join(LOOK)) {
        slept = awakeThreads() > 1 ? slept : slept.plus(LOOK);
      }
      rehearsal.get();
      Duration used = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
      Files.writeString(dir.resolve("needed"), used.dividedBy(CORES).plus(slept).toString());
    }

    /** The kernel counts a thread that waits for a core or the disk, where Java may not. */
    private static int awakeThreads() throws IOException {
      int awake = 0;
      try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
        for (Path thread : threads) {
          try {
            awake += Files.readString(thread.resolve("stat")).contains(") S ") ? 0 : 1;
          } catch (IOException _) {
            awake++; // It has only just ended.
          }
        }
      }
      return awake;
    }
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
