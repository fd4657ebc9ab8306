package skytile.verify;

import java.util.List;

/**
 * A row of an exposure's coverage.
 *
 * @param corners the ra and dec of each of the four, in turn
 */
public record SentChip(int chip, float limitFlux, List<Double> corners) {
  Point corner(int index) {
    return Point.of(corners.get(2 * (index % 4)), corners.get(2 * (index % 4) + 1));
  }
}
