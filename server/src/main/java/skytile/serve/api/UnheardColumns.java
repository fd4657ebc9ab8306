package skytile.serve.api;

import java.util.function.Supplier;
import skytile.catalog.CatalogShelf;
import skytile.filter.Where;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.world.Unavailable;

/**
 * A mirror may not have heard of a column or a catalogue, and a 400 would keep its client from
 * asking a node.
 */
public final class UnheardColumns {
  private UnheardColumns() {}

  /** Makes an answer, in which a name is a mistake only if the cluster lacks it too. */
  public static <T> T vouching(LedgerClient ledger, Supplier<T> answer) {
    if (!ledger.mayTrail()) {
      return answer.get();
    }
    Vocabulary known = names(ledger);
    try {
      return answer.get();
    } catch (Where.UnknownName mistake) {
      try {
        Call.await(ledger.catchUpPast(0));
      } catch (Unavailable why) {
        throw new Unavailable(
            "%s (But the cluster may have more columns or catalogs: %s)"
                .formatted(mistake.getMessage(), why.getMessage()));
      }
      throw names(ledger).equals(known)
          ? mistake
          : new Unavailable(
              "this mirror has just heard of a column or a catalog; send the request again");
    }
  }

  private static Vocabulary names(LedgerClient ledger) {
    return Vocabulary.of(Call.await(ledger.outlook()), CatalogShelf.EMPTY);
  }
}
