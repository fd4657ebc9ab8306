package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class WatcherRegressionTest extends WatchedInbox {
  @Test
  void theChecksumFileOfOneEntryDoesNotHoldUpTheNext() throws Exception {
    for (int id = 1; id <= 2; id++) {
      writeSealed(inbox, "e" + id + ".csv", table(id, id, 0));
      assertThat(rig.settle()).hasSize(id);
      Thread.sleep(20); // So that the clock that stamps files has moved.
      write(inbox, ".e" + id + ".csv.crc", "crc");
    }
  }

  @Test
  void finishedPartsDoNotShowThatTheirFolderIsWhole() throws Exception {
    rig.chips = new BitSet(); // any
    rig.restart();
    writeSealed(inbox, "e1/part-0.csv", table(1, 1, 0));
    waitsFor("nothing shows that all its chips have come");

    writeSealed(inbox, "e1/part-1.csv", table(1, 1, 1));
    Sealer.seal(inbox.resolve("e1"));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }
}
