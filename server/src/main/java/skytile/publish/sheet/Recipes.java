package skytile.publish.sheet;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import skytile.alert.Recipe;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.save.access.LedgerClient;

/**
 * The recipes of the exposures that a node has streamed, with their columns. A row only names
 * those, so the ledger is asked once after each declaration. Any thread may use it.
 */
public final class Recipes {
  private final LedgerClient ledger;
  private final CopyOnWriteArrayList<Recipe> known = new CopyOnWriteArrayList<>();

  public Recipes(LedgerClient ledger) {
    this.ledger = ledger;
    known.add(Recipe.of(Recipe.NEWEST));
  }

  /**
   * An exposure's. After this, it and those of all earlier exposures are {@linkplain #find found}.
   */
  public CompletableFuture<Recipe> learn(ExposureRecord exposure) {
    return find(exposure)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> ledger.edition(exposure).thenApply(this::keep));
  }

  public Optional<Recipe> find(ExposureRecord exposure) {
    for (int at = known.size() - 1; at >= 0; at--) {
      if (known.get(at).isOf(exposure)) {
        return Optional.of(known.get(at));
      }
    }
    return known.stream()
        .flatMap(it -> it.edition().backAt(exposure).stream())
        .findFirst()
        .map(this::keep);
  }

  private Recipe keep(Edition edition) {
    Recipe recipe = Recipe.of(edition);
    known.addIfAbsent(recipe);
    return recipe;
  }
}
