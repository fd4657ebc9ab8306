package skytile.coverage;

import java.util.List;
import java.util.Optional;

/**
 * Some exposures whose coverage holds a place, by rising id, each with its depth there.
 *
 * @param next the first id that was not looked at, if any is left that may hold the place
 */
public record VisitPage(List<UpperLimit> visits, Optional<Long> next) {
  /** A place, and ranges of ids and of times that include both their ends. */
  public record VisitsWanted(
      double raDeg, double decDeg, long fromId, long asOf, double fromMjd, double untilMjd) {
    public VisitsWanted from(long id) {
      return new VisitsWanted(raDeg, decDeg, id, asOf, fromMjd, untilMjd);
    }
  }
}
