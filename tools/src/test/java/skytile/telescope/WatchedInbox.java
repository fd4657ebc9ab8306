package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty folder with a watcher on it. */
abstract class WatchedInbox {
  @TempDir Path dir;
  Path inbox;
  WatchRig rig;

  @BeforeEach
  void start() throws IOException {
    inbox = Files.createDirectory(dir.resolve("inbox"));
    rig = new WatchRig(inbox);
    rig.restart();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }
}
