package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import skytile.catalog.CatalogWriter;
import skytile.table.Mapping;
import skytile.table.input.CatalogReader;
import skytile.table.input.TableFile;
import skytile.world.BadInput;

/**
 * A table's file, and how it is read as a catalogue.
 *
 * @param only the own columns that are wanted, or empty for all
 */
record CatalogFile(Path path, Mapping mapping, Optional<List<String>> only, boolean skipsBadRows) {
  /**
   * Gives the catalogue's hash.
   *
   * @param taker gets each of its files, with that file's hash
   */
  String write(BiConsumer<String, byte[]> taker, Consumer<String> notes) throws IOException {
    List<String> hashes = new ArrayList<>();
    try {
      TableFile.read(
          path,
          mapping,
          (_, table) -> {
            if (!hashes.isEmpty()) {
              BadInput.require(
                  mapping.skipsOtherTables(),
                  "it has several tables of positions; give --skip-other-tables to take the first");
              return;
            }
            CatalogReader reader = new CatalogReader(table, mapping, only, skipsBadRows);
            hashes.add(CatalogWriter.write(reader, taker));
            reader.notes().forEach(notes);
          });
    } catch (BadInput e) {
      // The readers give the remedies of a watchlist.
      throw new BadInput(
          (path + ": " + e.getMessage())
              .replace("watchlistColumns=", "--columns ")
              .replace("watchlistUnits=", "--units ")
              .replaceFirst(
                  "--units \\S*radius=\\S+$", "$0. If it is no angle, give --columns radius="));
    }
    return hashes.getFirst();
  }

  /** The file as release 5.0 read it, if only that gives the hash of a stored catalogue. */
  Optional<CatalogFile> asStoredByRelease50(String hash) throws IOException {
    if (gives(hash)) {
      return Optional.empty();
    }
    for (Mapping earlier : CatalogReader.ofRelease50(mapping)) {
      CatalogFile file = new CatalogFile(path, earlier, only, skipsBadRows);
      if (file.gives(hash)) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  private boolean gives(String hash) throws IOException {
    try {
      return write((_, _) -> {}, _ -> {}).equals(hash);
    } catch (BadInput refused) {
      return false;
    }
  }
}
