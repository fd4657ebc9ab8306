package skytile.publish.send;

import java.util.List;
import java.util.function.Supplier;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.publish.range.ResumeDigest;
import skytile.publish.range.StreamRange;

/** Knows what one stream's next {@link ProgressMark} says. */
final class ProgressTracker {
  private final StreamRange range;
  private final Supplier<String> digestEnding;
  private List<DecidedExposure> ahead = List.of();
  private int next;
  private long completeThrough;
  private ResumeDigest digest;
  private Recipe recipe;

  ProgressTracker(StreamRange range, Supplier<String> digestEnding) {
    this.range = range;
    this.digestEnding = digestEnding;
    recipe = range.recipe();
    completeThrough = range.from() - 1;
    digest = range.digest();
  }

  void expect(List<DecidedExposure> exposures) {
    ahead = exposures;
    next = 0;
  }

  /** Notes that an exposure has begun, and says whether that is news. */
  boolean begin(long exposureId) {
    if (digest.asOf() == exposureId) {
      return false;
    }
    while (ahead.get(next).id() != exposureId) {
      next++;
    }
    digest = ResumeDigest.of(ahead.get(next));
    ExposureRecord exposure = ahead.get(next).exposure();
    if (exposureId <= range.lastSaved() && !recipe.isOf(exposure)) {
      recipe = range.liveRecipe().edition().backAt(exposure).map(Recipe::of).orElse(recipe);
    }
    return true;
  }

  void complete(long exposureId) {
    begin(exposureId);
    completeThrough = exposureId;
  }

  /** That of the exposure reached, or the newest once only unsaved exposures remain. */
  AlertSchema likelySchema() {
    boolean isLive = completeThrough >= range.lastSaved() && completeThrough < range.until();
    return isLive ? liveSchema() : recipe.schema();
  }

  /** That of the exposures that are still to be saved. */
  AlertSchema liveSchema() {
    return range.liveRecipe().schema();
  }

  ProgressMark mark(boolean isLast) {
    return new ProgressMark(completeThrough, digest + digestEnding.get(), isLast);
  }
}
