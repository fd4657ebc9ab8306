package skytile.save.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.coverage.PoseShelf;
import skytile.limit.SpillFiles;

class PoseFileTest {
  private final List<FileChannel> files = new ArrayList<>();
  private boolean isDiskFull;
  private final PoseFile shelf =
      new PoseFile(
          () -> {
            if (isDiskFull) {
              throw new IOException("No space left on device");
            }
            files.add(SpillFiles.open());
            return files.getLast();
          });

  @AfterEach
  void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }

  @Test
  void itGivesAnExposuresOwnPoseOrNothing() {
    List<Long> ids = List.of(1L, 7L, 7L + PoseFile.SLOTS, Long.MAX_VALUE);
    ids.forEach(id -> shelf.put(id, pose(id)));

    assertThat(ids)
        .map(shelf::get)
        .containsExactly(pose(1), null, pose(ids.get(2)), pose(ids.get(3)));
    assertThat(List.of(0L, 2L, PoseFile.SLOTS - 1L)).map(shelf::get).containsOnlyNulls();
  }

  @Test
  void noDamagedByteGoesUnnoticed() throws IOException {
    shelf.put(0, pose(0));
    FileChannel file = files.getFirst();
    for (int at = 0; at < file.size(); at++) {
      ByteBuffer one = ByteBuffer.allocate(1);
      file.read(one, at);
      file.write(ByteBuffer.wrap(new byte[] {(byte) (one.get(0) ^ 4)}), at);
      assertThat(shelf.get(0)).isNull();
      shelf.put(0, pose(0));
      assertThat(shelf.get(0)).isEqualTo(pose(0));
    }
  }

  @Test
  void aFailedFileLosesOnlyItsPoses() throws IOException {
    isDiskFull = true;
    shelf.put(1, pose(1));
    isDiskFull = false;
    shelf.put(2, pose(2));
    files.getFirst().close();
    assertThat(shelf.get(2)).isNull();
    shelf.put(3, pose(3));

    assertThat(List.of(1L, 2L, 3L)).map(shelf::get).containsExactly(null, null, pose(3));
  }

  private static ByteBuffer pose(long id) {
    byte[] bytes = new byte[PoseShelf.BYTES];
    new Random(id).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
