package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skytile.world.BadInput;

/**
 * The files that one run of ingest is given. Files that the user names count as finished, so they
 * need no marker; but any sign of a writer at work refuses them.
 */
record Inputs(
    List<Path> paths,
    List<Path> tables,
    List<Path> skips,
    List<Path> missingChips,
    long fingerprint) {
  static Inputs of(List<Path> paths, Consumer<String> notes) throws IOException {
    List<Path> tables = new ArrayList<>();
    List<Path> skips = new ArrayList<>();
    List<Path> missingChips = new ArrayList<>();
    for (Path path : paths) {
      if (!Files.exists(path)) {
        throw new NoSuchFileException(path.toString());
      }
      Listing listing = Listing.below(path);
      if (!listing.temporary().isEmpty()) {
        throw new BadInput(unfinished(listing.temporary().getFirst()));
      } else if (Listing.isTemporary(path.toAbsolutePath().normalize())) {
        throw new BadInput(unfinished(path));
      }
      for (Path file : listing.named()) {
        if (FileNames.isSkipped(file)) {
          skips.add(file);
        } else if (FileNames.isMissingChip(file)) {
          missingChips.add(file);
        } else if (!Files.isRegularFile(file)) {
          throw new BadInput(file + " is not a plain file");
        } else if (file.equals(path) || FileNames.isTable(file)) {
          Optional<String> sign = Writers.signOfWork(file);
          BadInput.require(sign.isEmpty(), sign.orElse(""));
          tables.add(file);
        } else {
          notes.accept("ignoring " + file + ", which is not named as a table");
        }
      }
    }
    BadInput.require(!tables.isEmpty(), "there are no table files in " + paths);
    List<Path> distinct = tables.stream().distinct().toList();
    return new Inputs(paths, distinct, skips, missingChips, Arrival.fingerprint(distinct));
  }

  List<Path> files() {
    return Stream.concat(tables.stream(), missingChips.stream()).toList();
  }

  static String unfinished(Path temporary) {
    return "%s has the name of an unfinished file; if it was abandoned, delete it, or add %s to its name"
        .formatted(temporary, FileNames.SKIP);
  }

  /** Returns once the last write is a second old, and throws if there was one since the listing. */
  void awaitStillness() throws IOException, InterruptedException {
    long lastMillis = 0;
    for (Path file : tables) {
      lastMillis = Math.max(lastMillis, Files.getLastModifiedTime(file).toMillis());
    }
    long quietMillis = Readiness.BRIEFLY.toMillis();
    Thread.sleep(Math.clamp(lastMillis + quietMillis - System.currentTimeMillis(), 0, quietMillis));
    BadInput.require(
        equals(of(paths, _ -> {})),
        "the files changed while they were read, so they are still being written; nothing was"
            + " sent");
  }
}
