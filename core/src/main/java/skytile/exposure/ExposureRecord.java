package skytile.exposure;

import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;

/**
 * What the register keeps of an exposure, for ever.
 *
 * @param recipe the version of the alert schema and scores that its alerts are built with. It is
 *     fixed with its premises. Without them the decision fixes it, and until then it is a forecast.
 * @param decision once it is decided, from recipe 2 on
 * @param waitSeconds from acknowledgment to publication, if known. It is set at publication, and no
 *     alert or digest depends on it.
 * @param covered holds all of its chips, if it has coverage
 * @param newObjects how many objects its decision founded, if the release that decided it counted
 *     them. No alert or digest depends on it.
 * @param missingChips as in {@link Heading}
 * @param extraBytes what its extras take of memory. No alert or digest depends on it.
 * @param mayReplace whether release 4.1's record of losses put it in doubt. Its receipt tells this,
 *     and no alert or digest depends on it.
 * @param timeline the id of the one in which it was saved; 0 if that was before release 5, or by a
 *     load. No alert, digest or receipt depends on it.
 */
public record ExposureRecord(
    long id,
    double mjd,
    Band band,
    int detections,
    ContentHash hash,
    Footprint footprint,
    int recipe,
    Optional<DecisionHash> decision,
    OptionalDouble waitSeconds,
    Optional<Footprint> covered,
    OptionalInt newObjects,
    List<Integer> missingChips,
    int extraBytes,
    Optional<Premises> premises,
    boolean mayReplace,
    long timeline) {
  public ExposureRecord(
      long id,
      double mjd,
      Band band,
      int detections,
      ContentHash hash,
      Footprint footprint,
      int recipe) {
    this(
        id,
        mjd,
        band,
        detections,
        hash,
        footprint,
        recipe,
        Optional.empty(),
        OptionalDouble.empty(),
        Optional.empty(),
        OptionalInt.empty(),
        List.of(),
        0,
        Optional.empty(),
        false,
        0);
  }

  /** How many detections without extras take as much memory. Batches are bounded by it. */
  public int bulk() {
    return detections + extraBytes / DetectionRows.CORE_BYTES;
  }

  /** Those that take effect with it. */
  public List<Rider> riders() {
    return premises.map(Premises::riders).orElse(List.of());
  }

  /** As in {@link Premises#columnsMark}. */
  public long columnsMark() {
    return premises.isPresent() ? premises.get().columnsMark() : 0;
  }

  /** As in {@link Premises#losses}. */
  public int lossesBefore() {
    return premises.map(Premises::losses).orElse(0);
  }

  public ExposureRecord withMayReplace(boolean may) {
    return with(recipe, premises, decision, newObjects, waitSeconds, may, timeline);
  }

  public ExposureRecord savedIn(long timelineId) {
    return with(recipe, premises, decision, newObjects, waitSeconds, mayReplace, timelineId);
  }

  public ExposureRecord under(int fixedRecipe, Premises fixed) {
    return with(
        fixedRecipe, Optional.of(fixed), decision, newObjects, waitSeconds, mayReplace, timeline);
  }

  /** One that has premises keeps its own recipe. */
  public ExposureRecord decided(int fixedRecipe, DecisionHash decided, OptionalInt founded) {
    int kept = premises.isPresent() ? recipe : fixedRecipe;
    return with(kept, premises, Optional.of(decided), founded, waitSeconds, mayReplace, timeline);
  }

  public ExposureRecord withWait(OptionalDouble seconds) {
    return with(recipe, premises, decision, newObjects, seconds, mayReplace, timeline);
  }

  /** The same upload, with what the cluster has settled about it since. */
  private ExposureRecord with(
      int recipe,
      Optional<Premises> premises,
      Optional<DecisionHash> decision,
      OptionalInt newObjects,
      OptionalDouble waitSeconds,
      boolean mayReplace,
      long timeline) {
    return new ExposureRecord(
        id,
        mjd,
        band,
        detections,
        hash,
        footprint,
        recipe,
        decision,
        waitSeconds,
        covered,
        newObjects,
        missingChips,
        extraBytes,
        premises,
        mayReplace,
        timeline);
  }

  public static ExposureRecord of(Exposure exposure, int recipe) {
    return new ExposureRecord(
        exposure.id(),
        exposure.mjd(),
        exposure.band(),
        exposure.size(),
        ContentHash.of(exposure),
        Footprint.of(exposure),
        recipe,
        Optional.empty(),
        OptionalDouble.empty(),
        Footprint.of(exposure.coverage()),
        OptionalInt.empty(),
        exposure.missingChips(),
        exposure.extras().size(),
        Optional.empty(),
        false,
        0);
  }
}
