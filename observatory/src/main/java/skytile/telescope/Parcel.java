package skytile.telescope;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The files that are read together.
 *
 * @param files tables, and those that say that one is missing
 * @param hashes what seals demand of these and of other files, by {@link FileNames#absolute} path
 * @param missingChips those that the exposure goes without, rising
 */
record Parcel(List<Path> files, Map<Path, String> hashes, List<Integer> missingChips) {
  /** Of files that no seal speaks for. */
  static Parcel of(List<Path> files) {
    return new Parcel(files, Map.of(), List.of());
  }

  /** The same without any file of these chips. */
  Parcel without(List<Integer> chips) {
    Parcel rest = except(file -> FileNames.isOfChips(file, chips));
    return new Parcel(rest.files, rest.hashes, chips);
  }

  Parcel except(Predicate<Path> isLeftOut) {
    Map<Path, String> rest = new HashMap<>(hashes);
    rest.keySet().removeIf(isLeftOut);
    return new Parcel(files.stream().filter(isLeftOut.negate()).toList(), rest, missingChips);
  }
}
