package skytile.serve.catalogs;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.save.ledger.Outlook;
import skytile.serve.api.Vocabulary;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;

/**
 * Brings the files of the declared catalogues into a backup, and back out of it. A catalogue can be
 * added again and exposures cannot, so one that the source lacks holds up neither step. An empty
 * file says that the lack is known.
 */
public final class CatalogBackups {
  private static final String REMEDY = " Add its table again, or remove it.";

  private CatalogBackups() {}

  /**
   * Adds the files that a backup lacks, and replaces any that are damaged. It deletes none, and
   * gives a sentence for each catalogue that the source could not give whole.
   *
   * @param post gives the body of a node's answer to a path
   */
  public static List<String> update(Path backup, Outlook outlook, Function<String, byte[]> post) {
    Disk top = new FolderDisk(backup);
    List<String> lacks = new ArrayList<>();
    for (CatalogLabel catalog : Vocabulary.catalogsIn(outlook)) {
      try {
        shelfIn(backup).fill(catalog.hash(), file -> post.apply(CatalogRoutes.COPIES + file));
        if (top.has(noteOf(catalog))) {
          top.delete(noteOf(catalog));
        }
      } catch (Unavailable e) {
        top.write(noteOf(catalog), new byte[0]);
        lacks.add(notWhole("backup", catalog, e));
      }
    }
    return lacks;
  }

  /**
   * Gives them to a node that has yet to start, and returns a sentence for each that the backup is
   * known to lack.
   */
  public static List<String> restore(Path backup, Optional<Outlook> outlook, Path data) {
    List<String> lacks = new ArrayList<>();
    for (CatalogLabel catalog : outlook.map(Vocabulary::catalogsIn).orElse(List.of())) {
      try {
        shelfIn(data).fill(catalog.hash(), shelfIn(backup)::read);
      } catch (Unavailable e) {
        Path note = backup.resolve(noteOf(catalog));
        BadInput.require(
            Files.exists(note),
            "%s To restore without it, make the empty file %s"
                .formatted(notWhole("backup", catalog, e), note));
        lacks.add(notWhole("backup", catalog, e) + REMEDY);
      }
    }
    return lacks;
  }

  /** Reads those in a node's data, and gives a sentence for each that is not whole. */
  public static List<String> lackedBy(Path data, Optional<Outlook> outlook) {
    List<String> lacks = new ArrayList<>();
    for (CatalogLabel catalog : outlook.map(Vocabulary::catalogsIn).orElse(List.of())) {
      CatalogShelf shelf = shelfIn(data);
      try {
        shelf.filesOf(catalog.hash()).forEach(shelf::read);
      } catch (Unavailable e) {
        lacks.add(notWhole("mirror", catalog, e) + REMEDY);
      }
    }
    return lacks;
  }

  private static String noteOf(CatalogLabel catalog) {
    return "catalog-lacking-" + catalog.hash();
  }

  private static String notWhole(String owner, CatalogLabel catalog, Unavailable why) {
    return "the %s's catalog %s is not whole: %s."
        .formatted(owner, catalog.name(), why.getMessage());
  }

  private static CatalogShelf shelfIn(Path folder) {
    return new CatalogShelf(new FolderDisk(folder.resolve(CatalogShelf.FOLDER)), 0);
  }
}
