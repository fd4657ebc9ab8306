package skytile.telescope;

import static skytile.telescope.TestFiles.write;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skytile.exposure.Chips;

/** A watched folder for tables with a column of chips. */
abstract class WatchedCamera extends WatchedInbox {
  static final String ALL_COVERED =
      COVERAGE + "1,900,0,0,9,0,9,9,0,9\n2,900,0,0,9,0,9,9,0,9\n3,900,0,0,9,0,9,9,0,9\n";

  void watch(String chips) throws IOException {
    rig.statesChips = !chips.isEmpty();
    if (rig.statesChips && !chips.equals("any")) {
      rig.chips = Chips.parse(chips);
    }
    rig.restart();
  }

  void sealEntry(String name, String text) throws IOException {
    write(inbox, name, text);
    Sealer.seal(inbox.resolve(Path.of(name).getName(0)));
  }

  static String table(int id, int... chips) {
    return IntStream.of(chips)
        .mapToObj(chip -> chip + "," + row(id, id, chip))
        .collect(Collectors.joining("", "chip," + TestFiles.HEADER, ""));
  }
}
