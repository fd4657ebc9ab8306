package skytile.save.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skytile.save.files.FileFolder.Copy;
import skytile.world.Disk;
import skytile.world.SimulatedDisk;

class FileFolderTest {
  private static final byte[] BYTES = {1, 2, 3};

  private final SimulatedDisk disk = new SimulatedDisk(1);

  /** Each runs in place of one of the next syncs of the folder. */
  private final Queue<Runnable> syncs = new ArrayDeque<>();

  private final FileFolder folder =
      new FileFolder(
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("syncFolder") && !syncs.isEmpty()) {
                      syncs.remove().run();
                      return null;
                    }
                    try {
                      return method.invoke(disk, arguments);
                    } catch (InvocationTargetException e) {
                      throw e.getCause();
                    }
                  }));

  @Test
  void aWriteFailsIfAnothersSyncOfTheFolderFailsAfterItsRenaming() {
    syncs.add(
        () -> {
          assertThatThrownBy(() -> folder.write(copy(2), BYTES, true))
              .isInstanceOf(UncheckedIOException.class);
          disk.syncFolder();
        });
    syncs.add(this::failToSync);

    assertThatThrownBy(() -> folder.write(copy(1), BYTES, true))
        .hasMessageContaining("another sync");
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void theNextProcessDoubtsAReplacedNameWhoseSyncFailed() {
    folder.write(copy(1), BYTES, true);
    folder.write(copy(2), BYTES, true);
    syncs.add(this::failToSync);
    assertThat(catchThrowable(() -> folder.write(copy(1), BYTES, false)))
        .isInstanceOf(UncheckedIOException.class);

    FileFolder next = new FileFolder(disk);
    assertThat(next.open().copies()).containsExactly(copy(1), copy(2));
    assertThat(next.open().unsure()).containsExactly(copy(1));
    next.write(copy(1), next.read(copy(1)), false);
    assertThat(next.open().unsure()).isEmpty();
  }

  @Test
  void andANewOneThatCouldNotBeTakenBack() {
    syncs.add(
        () -> {
          disk.failAfter(0);
          disk.syncFolder();
        });
    assertThat(catchThrowable(() -> folder.write(copy(1), BYTES, true)))
        .isInstanceOf(UncheckedIOException.class);
    disk.heal();

    assertThat(new FileFolder(disk).open().unsure()).containsExactly(copy(1));
  }

  private void failToSync() {
    disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 1);
    try {
      disk.syncFolder();
    } finally {
      disk.heal();
    }
  }

  private static Copy copy(long id) {
    return new Copy(FileName.of(FileName.Kind.ROWS, id, BYTES), 0);
  }
}
