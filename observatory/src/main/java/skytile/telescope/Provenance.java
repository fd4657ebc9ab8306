package skytile.telescope;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What is known of some staged files, beside their rows.
 *
 * @param files tables, and those that say that one is missing
 * @param seals for each sealed file, by its {@link FileNames#absolute} path, the longest seal
 * @param roots the folders that the operator chose. The names below them are the writer's
 * @param precedents of the exposures that were sent before
 */
record Provenance(
    Kind kind, List<Path> files, Map<Path, Seal> seals, Set<Path> roots, WidestTables precedents) {
  enum Kind {
    GIVEN,
    WATCHED_FILE,

    /** An entry of several files, with a seal of them all. */
    WATCHED_AS_ONE,

    /** An entry of several files, each of which is vouched for by itself or by a promise. */
    WATCHED_PARTS
  }

  boolean isWatched() {
    return kind != Kind.GIVEN;
  }

  /** The seal that lists all of these files. */
  Optional<Path> sealOfAll(List<Path> some) {
    List<Path> all = some.stream().map(FileNames::absolute).toList();
    return Optional.ofNullable(seals.get(all.getFirst()))
        .filter(seal -> seal.hashes().keySet().containsAll(all))
        .map(seal -> FileNames.absolute(seal.file()));
  }
}
