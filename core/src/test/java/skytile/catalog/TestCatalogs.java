package skytile.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.table.Mapping;
import skytile.table.input.CatalogReader;
import skytile.table.input.TableFile;

/** Makes catalogues of CSV. */
public final class TestCatalogs {
  private TestCatalogs() {}

  public static CatalogLabel add(CatalogShelf shelf, String name, String csv) {
    List<String> hashes = new ArrayList<>();
    try {
      TableFile.readCopy(
          out -> out.write(csv.getBytes(UTF_8)),
          name,
          Mapping.NONE,
          (_, table) ->
              hashes.add(
                  CatalogWriter.write(
                      new CatalogReader(table, Mapping.NONE, Optional.empty(), false),
                      shelf::put)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return shelf.label(name, hashes.getFirst());
  }
}
