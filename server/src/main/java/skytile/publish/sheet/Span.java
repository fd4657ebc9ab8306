package skytile.publish.sheet;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skytile.alert.Recipe;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.owner.ListScope;
import skytile.publish.range.StreamRange;
import skytile.sky.Ranges;

/**
 * Consecutive exposures that are listed together: a large one alone, or many small ones, so that
 * they do not each cost a round of messages. Nothing is sent until the last is published.
 *
 * @param isBlank whether nobody wants any of their alerts, which are then not listed
 * @param screening present if only the alerts that pass a screen are listed. See {@link Strides}
 */
public record Span(
    List<DecidedExposure> exposures,
    Recipe recipe,
    ListScope scope,
    boolean isBlank,
    Optional<Screening> screening) {
  /** A larger exposure has a span to itself, which every subscriber then shares. */
  private static final int SMALL_DETECTIONS = 1000;

  private static final int SPAN_DETECTIONS = 16_000;

  /** Every shard reads the coverage of a sheet's fields, which must stay cached meanwhile. */
  private static final int SHEET_EXPOSURES = 16;

  private static final int FEW_ROWS = 256;

  /**
   * Names a span's alerts.
   *
   * @param first past {@code last} if none are listed
   * @param screening the name of its screening, or empty
   */
  public record Key(long first, long last, Recipe recipe, ListScope scope, String screening) {
    /** Whether it was listed for more than one filter's sake. */
    public boolean isCommon() {
      return scope.patch().isEmpty() && screening.isEmpty();
    }
  }

  /**
   * The span that begins these exposures. It has none after one that ends the range, and unless it
   * is blank, none that lies outside the range.
   *
   * @param recipe that of the first
   * @param isReached whether anybody may want an alert of an exposure
   */
  public static Span first(
      List<DecidedExposure> ahead,
      Recipe recipe,
      StreamRange range,
      Predicate<ExposureRecord> isReached,
      ListScope scope) {
    ExposureRecord first = ahead.getFirst().exposure();
    boolean isBlank = !range.holds(first) || !isReached.test(first);
    int end = 1;
    int detections = counted(first, scope);
    for (int at = 1; at < ahead.size() && !range.mayEndAt(ahead.get(at - 1).exposure()); at++) {
      ExposureRecord next = ahead.get(at).exposure();
      detections += counted(next, scope);
      boolean fits =
          isBlank
              ? !range.holds(next) || !isReached.test(next)
              : range.holds(next) && detections <= SPAN_DETECTIONS && recipe.isOf(next);
      if (!fits) {
        break;
      }
      end = isBlank || isReached.test(next) ? at + 1 : end;
    }
    return new Span(
        List.copyOf(ahead.subList(0, end)),
        recipe,
        isBlank ? ListScope.ALL : scope,
        isBlank,
        Optional.empty());
  }

  /** Whatever its size, an exposure has few alerts in a small patch. */
  private static int counted(ExposureRecord exposure, ListScope scope) {
    if (exposure.detections() <= SMALL_DETECTIONS) {
      return exposure.detections();
    }
    return scope.patch().isEmpty() ? SPAN_DETECTIONS + 1 : SMALL_DETECTIONS;
  }

  public ExposureRecord last() {
    return exposures.getLast().exposure();
  }

  public Key key() {
    long first = isBlank ? last().id() + 1 : exposures.getFirst().id();
    return new Key(first, last().id(), recipe, scope, screening.map(Screening::name).orElse(""));
  }

  /** Of all its exposures but those that its screening passes over. */
  long wantedDetections() {
    return exposures.stream()
        .filter(it -> screening.isEmpty() || Ranges.contains(screening.get().exposures(), it.id()))
        .mapToLong(it -> it.exposure().detections())
        .sum();
  }

  /** The most rows of a sheet, if so many alerts were listed, and any sheet may have so many. */
  public int sheetRows(int listed, int most) {
    long even = Math.max(FEW_ROWS, (long) listed * SHEET_EXPOSURES / exposures.size());
    return screening.isEmpty() ? most : (int) Math.min(most, even);
  }

  /** About how many alerts are listed, if a screen passes all. */
  public long rows() {
    return isBlank || !scope.patch().isEmpty() ? 0 : wantedDetections() / scope.part().count();
  }
}
