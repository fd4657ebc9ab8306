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
import skytile.world.WeakValues;

/** What a survey has declared that its filters may name. */
public record Vocabulary(List<Column> columns, Catalogs catalogs) {
  public static final Vocabulary NONE = new Vocabulary(List.of(), Catalogs.NONE);

  /** Each is declared under {@link CatalogLabel#keyOf} its name. */
  public static final DeclarationKind<CatalogLabel> CATALOGS =
      new DeclarationKind<>(CatalogRequests.KIND, CatalogLabel.class);

  /** Filters keep the labels that they name, and a wide one takes more than a whole filter. */
  private static final WeakValues<CatalogLabel, CatalogLabel> LABELS = new WeakValues<>();

  public static Vocabulary of(Outlook outlook, CatalogShelf shelf) {
    return new Vocabulary(outlook.edition().columns(), new Catalogs(catalogsIn(outlook), shelf));
  }

  /** Oldest first. */
  public static List<CatalogLabel> catalogsIn(Outlook outlook) {
    return CATALOGS.all(new SurveyDeclarations(outlook.declarations())).values().stream()
        .map(it -> LABELS.get(copyOf(it), () -> it))
        .toList();
  }

  private static CatalogLabel copyOf(CatalogLabel label) {
    return new CatalogLabel(
        label.name(), label.hash(), label.rows(), label.bytes(), label.columns());
  }

  /** With only some of the catalogues. */
  public Vocabulary keeping(Predicate<CatalogLabel> isKept) {
    return new Vocabulary(
        columns,
        new Catalogs(catalogs.labels().stream().filter(isKept).toList(), catalogs.shelf()));
  }
}
