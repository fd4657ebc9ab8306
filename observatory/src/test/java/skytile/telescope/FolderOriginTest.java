package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FolderOriginTest {
  private static final String ROOT = "20 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n";

  private static String originWith(String mount) {
    return FolderOrigin.of(Path.of("/mnt/a raft/inbox"), ROOT + mount);
  }

  @Test
  void aShareDiffersFromItsMountPointWhereverEitherIsBound() {
    String share = originWith("30 20 0:41 / /mnt/a\\040raft rw - nfs4 srv:/x rw");
    String away = originWith("");

    assertThat(share).isEqualTo("nfs4:/inbox/").isNotEqualTo(away);
    assertThat(originWith("31 20 0:77 /inbox /mnt/a\\040raft/inbox rw - nfs4 srv:/x rw"))
        .isEqualTo(share);
    assertThat(originWith("32 20 8:1 /mnt/a\\040raft /mnt/a\\040raft rw - ext4 /dev/sda1 rw"))
        .isEqualTo(away);
    assertThat(originWith("33 20 8:2 / /mnt/a rw - ext4 /dev/sdb1 rw")).isEqualTo(away);
    assertThat(originWith("34 20 8:2 / /mnt rw - ext4 /dev/sdb1 rw")).isNotEqualTo(away);
  }
}
