package skytile.serve.catalogs;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.save.ledger.Outlook;
import skytile.serve.api.Vocabulary;
import skytile.world.BadInput;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;

/** Brings the files of the declared catalogues into a backup, and back out of it. */
public final class CatalogBackups {
  private CatalogBackups() {}

  /**
   * Adds the files that a backup lacks, and replaces any that are damaged. It deletes none.
   *
   * @param post gives the body of a node's answer to a path
   */
  public static void update(Path backup, Outlook outlook, Function<String, byte[]> post) {
    List<CatalogLabel> all = Vocabulary.catalogsIn(outlook);
    if (!all.isEmpty()) {
      CatalogShelf shelf = shelfIn(backup);
      all.forEach(it -> shelf.fill(it.hash(), file -> post.apply(CatalogRoutes.COPIES + file)));
    }
  }

  /** Gives them to a node that has yet to start. */
  public static void restore(Path backup, Optional<Outlook> outlook, Path data) {
    for (CatalogLabel catalog : outlook.map(Vocabulary::catalogsIn).orElse(List.of())) {
      try {
        shelfIn(data).fill(catalog.hash(), shelfIn(backup)::read);
      } catch (Unavailable e) {
        throw new BadInput(
            "the backup's catalog %s is not whole: %s".formatted(catalog.name(), e.getMessage()));
      }
    }
  }

  private static CatalogShelf shelfIn(Path folder) {
    return new CatalogShelf(new FolderDisk(folder.resolve(CatalogShelf.FOLDER)), 0);
  }
}
