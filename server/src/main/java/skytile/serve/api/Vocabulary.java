package skytile.serve.api;

import java.util.List;
import java.util.function.Predicate;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.Catalogs;
import skytile.exposure.Column;
import skytile.save.access.CatalogRequests;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;

/** What a survey has declared that its filters may name. */
public record Vocabulary(List<Column> columns, Catalogs catalogs) {
  public static final Vocabulary NONE = new Vocabulary(List.of(), Catalogs.NONE);

  /** Each is declared under {@link CatalogLabel#keyOf} its name. */
  public static final DeclarationKind<CatalogLabel> CATALOGS =
      new DeclarationKind<>(CatalogRequests.KIND, CatalogLabel.class);

  public static Vocabulary of(Outlook outlook, CatalogShelf shelf) {
    return new Vocabulary(outlook.edition().columns(), new Catalogs(catalogsIn(outlook), shelf));
  }

  /** Oldest first. */
  public static List<CatalogLabel> catalogsIn(Outlook outlook) {
    return List.copyOf(CATALOGS.all(new SurveyDeclarations(outlook.declarations())).values());
  }

  /** With only some of the catalogues. */
  public Vocabulary keeping(Predicate<CatalogLabel> isKept) {
    return new Vocabulary(
        columns,
        new Catalogs(catalogs.labels().stream().filter(isKept).toList(), catalogs.shelf()));
  }
}
