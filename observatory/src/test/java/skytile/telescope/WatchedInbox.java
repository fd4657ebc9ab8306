package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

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

  /** Checks that nothing is saved, and that the watcher's last message has these words. */
  void waitsFor(String words) throws IOException, InterruptedException {
    assertThat(rig.settle()).isEmpty();
    assertThat(lastHold()).contains(words);
  }

  /** The watcher's messages from the last one that says why it waits. */
  String lastHold() {
    String output = rig.output();
    int last = Math.max(output.lastIndexOf("waiting at"), output.lastIndexOf("holding the queue"));
    return output.substring(Math.max(0, last));
  }

  @AfterEach
  void stop() {
    rig.close();
  }
}
