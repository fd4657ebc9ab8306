package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.serve.backup.BackupRoutes;
import skytile.wire.Checksum;
import skytile.world.BadInput;
import skytile.world.Folders;

/** Commands that meet the wrong folder or release, or what a killed command has left. */
class OperatorMistakesTest {
  @TempDir Path root;

  @Test
  void aPlanForSeveralMachinesIsNotFilled() throws IOException {
    Path plan = plan();
    Path backup = Files.createDirectory(root.resolve("backup"));
    Folders.unzip(getClass().getResourceAsStream("/skytile/archive/backup-format-1.zip"), backup);

    CommandRun.of("restore", backup.toString(), "--dir", plan.toString()).failsSaying("--settings");
    CommandRun.of("load survey --exposures 1 --detections 10", plan).failsSaying("--settings");

    assertThat(plan.resolve("node-0/data")).doesNotExist();
  }

  @Test
  void aRekeyingEndsThoughAKilledOneLeftADraftOfAKey() throws IOException {
    Path plan = plan();
    Path next = plan.resolve("secrets/next");
    Files.createFile(Files.createDirectory(next).resolve(".draft1"));
    CommandRun.of("cluster rekey leaked", plan).succeeds();

    CommandRun.of("cluster rekey trust", plan).succeeds();
    Files.createFile(next.resolve(".draft2"));
    CommandRun.of("cluster rekey switch", plan).succeeds();
    CommandRun.of("cluster rekey retire", plan).succeeds();

    assertThat(next).doesNotExist();
  }

  @Test
  void aClusterOfRelease1IsNotReadForABackup() {
    byte[] head = {0, 0, 0, 0, 1};
    ByteBuffer.wrap(head).putInt(Checksum.of(head, Integer.BYTES, 1));

    assertThatThrownBy(() -> BackupRoutes.snapshot(_ -> head))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("a release before 4");
  }

  private Path plan() {
    Path plan = root.resolve("plan");
    CommandRun.of("cluster plan sky0.example.org --set shards=2", plan).succeeds();
    return plan;
  }
}
