package skytile.catalog;

import java.util.List;
import java.util.Optional;

/** The catalogues that a filter may name, and where this process has their files. */
public record Catalogs(List<CatalogLabel> labels, CatalogShelf shelf) {
  public static final Catalogs NONE = new Catalogs(List.of(), CatalogShelf.EMPTY);

  /** In any letter case. */
  public Optional<CatalogLabel> find(String name) {
    return labels.stream().filter(it -> it.name().equalsIgnoreCase(name)).findAny();
  }
}
