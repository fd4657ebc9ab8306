package skytile.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFilesTest {
  /** The reserves are such that what others write meanwhile makes no difference. */
  @Test
  void aDataDiskTakesFilesUnlessItIsAtItsReserve(@TempDir Path data) {
    assertThat(new SpillFiles.Place(data, -SpillFiles.ROOM_BYTES).folderOfNextFile())
        .isEqualTo(data);
    assertThat(new SpillFiles.Place(data, data.toFile().getTotalSpace()).folderOfNextFile())
        .isEqualTo(SpillFiles.TEMPORARY);
  }
}
