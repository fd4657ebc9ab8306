package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import skytile.save.rejoin.HighWaterMark;
import skytile.save.rejoin.LogPosition;

@EnabledOnOs(OS.LINUX)
class HighWaterFileTest {
  @TempDir Path root;
  private LogSettings settings;

  @BeforeEach
  void leaveAMark() throws IOException {
    var self = Voters.members(0);
    settings =
        new LogSettings(
            UUID.randomUUID(), self.getFirst(), self, List.of(), root, root.resolve("marks"));
    promise(1);
    assertThat(stored().term()).isOne();
  }

  @Test
  void noPromiseIsMadeWhileAnOldMarkMayLieWhereItCannotBeCleared() throws IOException {
    Path hidden = Files.move(settings.marksFolder(), root.resolve("hidden"));
    Files.createFile(settings.marksFolder());

    assertThatThrownBy(() -> promise(2)).hasMessageContaining("marks-dir");

    Files.delete(settings.marksFolder());
    Files.move(hidden, settings.marksFolder());
    promise(2);
    assertThat(stored().term()).isEqualTo(2);
  }

  /** A file that was never loaded is as one whose folder was refused. */
  @Test
  void aPromiseThatIsKeptOnlyInMemoryClearsTheOldMark() throws IOException {
    try (HighWaterFile file = new HighWaterFile(settings)) {
      file.raise(2, LogPosition.FOUNDING, LogPosition.NONE);
    }

    assertThat(stored()).isEqualTo(HighWaterMark.NONE);
  }

  private void promise(long term) throws IOException {
    try (HighWaterFile file = new HighWaterFile(settings)) {
      file.load();
      file.raise(term, LogPosition.FOUNDING, LogPosition.NONE);
    }
  }

  private HighWaterMark stored() throws IOException {
    try (HighWaterFile file = new HighWaterFile(settings)) {
      file.load();
      return file.get();
    }
  }
}
