package skytile.telescope;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A seal may list logs and pictures beside its tables, and those are only hashed. This finds a file
 * among them whose rows would be left out in that way.
 */
final class UnreadTables {
  private static final Pattern PACKED = Pattern.compile("(?i)\\.(bz2|xz|zst|lz4|zip|z|fz)$");

  /** What a chip that has crashed may leave behind. */
  private static final Pattern REMAINS = Pattern.compile("(?i).*\\.(log|err|out|missing|done)");

  private static final Pattern CHIP_NUMBER = Pattern.compile("(?<![0-9])[0-9]{1,3}(?![0-9])");

  private UnreadTables() {}

  /** Why one of these files may be a table that is not read, and what to do. */
  static Optional<String> among(Set<Path> listed) {
    Set<Path> tables = listed.stream().filter(FileNames::isTable).collect(toSet());
    Set<String> names = tables.stream().map(it -> keyOf(it, FileNames.bare(it))).collect(toSet());
    Set<String> shapes =
        tables.stream().map(it -> keyOf(it, shapeOf(FileNames.bare(it)))).collect(toSet());
    for (Path each : listed) {
      Matcher packed = PACKED.matcher(FileNames.nameOf(each));
      Path unpacked = packed.find() ? FileNames.withoutEnding(each, packed.group()) : each;
      if (FileNames.isTable(unpacked) && !tables.contains(unpacked)) {
        return Optional.of(each + ", but only gzip is read; unpack it");
      }
      if (!tables.contains(each) && isAnotherChip(each, names, shapes)) {
        return Optional.of(
            each
                + ", which is named like a chip's table, but not as a format that is read;"
                + " convert it or rename it");
      }
    }
    return Optional.empty();
  }

  /** Such as {@code 1.dat} beside {@code 0.csv}, unless there is a {@code 1.csv}. */
  private static boolean isAnotherChip(Path file, Set<String> names, Set<String> shapes) {
    String name = FileNames.nameOf(file);
    if (REMAINS.matcher(name).matches()) {
      return false;
    }
    for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
      String bare = name.substring(0, dot);
      if (shapes.contains(keyOf(file, shapeOf(bare))) && !names.contains(keyOf(file, bare))) {
        return true;
      }
    }
    return false;
  }

  private static String shapeOf(String name) {
    return CHIP_NUMBER.matcher(name).replaceAll("0");
  }

  private static String keyOf(Path file, String name) {
    return FileNames.folderOf(file) + "/" + name;
  }
}
