package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The checks that follow every test can fail. */
@Isolated
class LeakChecksTest {
  @Test
  @Timeout(60)
  void aBufferThatIsDroppedIsFound() throws InterruptedException {
    Unpooled.directBuffer(1).writeByte(0);
    List<String> found;
    do {
      found = BufferLeaks.found();
    } while (found.isEmpty());
    assertThat(found).singleElement().asString().contains("aBufferThatIsDroppedIsFound");
  }

  @Test
  void aLeakInANodesLogIsFoundAndTheLogIsKept(@TempDir Path dir, @TempDir Path kept)
      throws IOException {
    Path log = Files.createDirectory(dir.resolve("node-0")).resolve("node.log");
    Files.writeString(dir.resolve("rows-1"), "no log");
    Files.writeString(log, "warmed up\n");
    assertThat(ProcessLogs.leakIn(List.of(dir))).isEmpty();

    assertThat(ProcessLogs.keep(List.of(dir), kept)).isTrue();
    Path copy = kept.resolve(dir.getFileName());
    assertThat(copy.resolve("node-0/node.log")).hasContent("warmed up");
    assertThat(copy.resolve("rows-1")).doesNotExist();

    Files.writeString(log, "LEAK: ByteBuf.release() was not called\n");
    assertThat(ProcessLogs.leakIn(List.of(dir))).isPresent();
    Files.delete(log);
  }
}
