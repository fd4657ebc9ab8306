package skytile.save.access;

import skytile.cluster.Request;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.SurveyDeclarations;

/** What nodes ask each other about catalogues, which each of them keeps whole. */
public final class CatalogRequests {
  /** The kind of their declarations. */
  public static final String KIND = "catalog";

  /** Asks for one file by its hash. */
  public record GetCatalogFile(String hash) implements Request.Query<byte[]> {}

  /** Has a node fetch a catalogue, declared or not, and asks whether all of it is synced there. */
  public record HoldCatalog(String hash) implements Request<Boolean> {}

  /** Asks whether a node has synced all that stand, as of this declaration or a later one. */
  public record HoldsCatalogs(long declaration) implements Request<Boolean> {}

  private CatalogRequests() {}

  /** The number of the declaration of the newest that stands, or 0. */
  public static long newestIn(SurveyDeclarations all) {
    return all.of(KIND).stream().mapToLong(LoggedDeclaration::number).max().orElse(0);
  }
}
