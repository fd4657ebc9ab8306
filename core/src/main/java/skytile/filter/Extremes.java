package skytile.filter;

/**
 * The lowest and the highest value of each column in some objects' rows, as the nearest doubles.
 * Both are NaN where all are null.
 */
public interface Extremes {
  /** They rule nothing out. */
  Extremes UNKNOWN =
      new Extremes() {
        @Override
        public double lowest(int column) {
          return Double.NEGATIVE_INFINITY;
        }

        @Override
        public double highest(int column) {
          return Double.POSITIVE_INFINITY;
        }
      };

  double lowest(int column);

  double highest(int column);
}
