package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PageCacheTest {
  private static final int MIB = 1 << 20;

  /** Not in the temporary folder, which may be in memory. */
  @Test
  void aCopysReadLeavesColdPagesColdAndCachedOnesCached() throws IOException {
    Path folder = Files.createTempDirectory(Files.createDirectories(Path.of("target")), "cache");
    Disk disk = new FolderDisk(folder);
    byte[] bytes = new byte[32 * MIB];
    new SplittableRandom(1).nextBytes(bytes);
    disk.write("run", bytes);
    try (Disk.Input file = disk.open("run").orElseThrow()) {
      file.evict();
      assertThat(cachedShare(file)).isLessThan(0.1);
      assertThat(file.read(MIB, 1 << 16)).hasSize(1 << 16);

      for (int at = 0; at < bytes.length; at += MIB) {
        assertThat(file.readOnce(at, MIB)).isEqualTo(Arrays.copyOfRange(bytes, at, at + MIB));
      }
      assertThat(file.isCached(MIB, 1 << 16)).isTrue();
      assertThat(cachedShare(file)).isLessThan(0.1);
    } finally {
      disk.delete("run");
      Files.delete(folder);
    }
  }

  private static double cachedShare(Disk.Input file) {
    return LongStream.range(0, file.size() >> 16)
        .map(at -> file.isCached(at << 16, 1) ? 1 : 0)
        .average()
        .orElseThrow();
  }
}
