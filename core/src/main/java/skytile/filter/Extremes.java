package skytile.filter;

/**
 * The lowest and the highest value of each column in some objects' rows, as the nearest doubles.
 * Both are NaN where all are null.
 */
public interface Extremes {
  double lowest(int column);

  double highest(int column);
}
