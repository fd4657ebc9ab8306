package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
  @Test
  void theKernelAcceptsAdviceOnAnyStretchOfAFile(@TempDir Path folder) throws IOException {
    Files.write(folder.resolve("run"), new byte[1_000_003]);
    long before = ReadAhead.REFUSALS.get();
    for (int position = 1; position < 1_000_000; position += 37_001) {
      try (Disk.Input file = new FolderDisk(folder).open("run").orElseThrow()) {
        file.read(position, 1_000_003 - position);
      }
    }

    assertThat(ReadAhead.REFUSALS).hasValue(before);
  }

  /** A file that is open for reading cannot be mapped past its end. */
  @Test
  void aFileThatCannotBeMappedGoesWithoutAdvice(@TempDir Path folder) throws IOException {
    try (FileChannel file = FileChannel.open(Files.createFile(folder.resolve("run")));
        ReadAhead advice = new ReadAhead(file, 100)) {
      assertThat(advice.isCached(0, 100)).isFalse();
    }
  }

  @Test
  void adviceThatIsNotAlignedToAPageIsSeenToFail() {
    assertThat(ReadAhead.advise(ReadAhead.PAGE_BYTES + 1, 1)).isNotZero();
  }
}
