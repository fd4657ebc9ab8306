package skytile.telescope;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.telescope.FileReading.Source;

/**
 * The signs that a seal's tables without rows are not those of the listed chips that lack rows,
 * although they are as many. One may be a dead chip's, or no chip's.
 *
 * @param withRows each of one chip
 */
record QuietTables(List<Source> withRows, List<Source> quiet, BitSet listed) {
  private static final Pattern COUNTER =
      Pattern.compile("(?s)(.*?)(?:([0-9]{1,9})|(?<![A-Za-z])([A-Za-z]))");

  /** A name as its last number or letter, and what comes before that. */
  private record Counted(String stem, int count) {
    static Counted of(Source table) {
      String name = FileNames.bare(table.file());
      Matcher parts = COUNTER.matcher(name);
      if (!parts.matches()) {
        return new Counted(name, 0);
      }
      return new Counted(
          parts.group(1),
          parts.group(2) == null ? parts.group(3).charAt(0) : Integer.parseInt(parts.group(2)));
    }

    Counted minus(int steps) {
      return new Counted(stem, count - steps);
    }
  }

  boolean mayBeOfOthers() {
    return quiet.stream().anyMatch(it -> !it.chips().isEmpty() && !it.chips().intersects(listed))
        || breaksTheCount()
        || liesInAGapOfTheList();
  }

  /** Where a, b and c are chips 0 to 2, neither {@code e} nor {@code streaks} is chip 3. */
  private boolean breaksTheCount() {
    Set<Counted> origins =
        withRows.stream().map(it -> Counted.of(it).minus(chipOf(it))).collect(toSet());
    if (withRows.size() < 2 || origins.size() > 1) {
      return false;
    }
    Counted origin = origins.iterator().next();
    for (Source table : quiet) {
      Counted name = Counted.of(table).minus(origin.count);
      // A count may leap, as from S02 to S10, so one far past the list says nothing.
      boolean isUnlisted =
          name.count >= 0 && name.count <= listed.length() && !listed.get(name.count);
      if (name.stem.equals(origin.stem)
          ? isUnlisted
          : !COUNTER.matcher(FileNames.bare(table.file())).matches()) {
        return true;
      }
    }
    return false;
  }

  /** Where the names sort as their chips do, a table's neighbours bound its chip. */
  private boolean liesInAGapOfTheList() {
    Map<Path, Integer> chips = new HashMap<>();
    quiet.forEach(table -> chips.put(table.file(), -1));
    withRows.forEach(table -> chips.put(table.file(), chipOf(table)));
    boolean isInAGap = false;
    int last = -1;
    int between = 0;
    for (Path file : FileNames.inOrder(chips.keySet())) {
      int chip = chips.getOrDefault(file, -1);
      if (chip < 0) {
        between++;
      } else if (chip <= last) {
        return false;
      } else {
        int room = listed.get(last + 1, chip).cardinality();
        isInAGap |= last >= 0 && room < chip - last - 1 && between > room;
        last = chip;
        between = 0;
      }
    }
    return isInAGap;
  }

  private static int chipOf(Source table) {
    return table.chips().nextSetBit(0);
  }
}
