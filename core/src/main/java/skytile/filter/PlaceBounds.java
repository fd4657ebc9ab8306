package skytile.filter;

import java.util.Optional;
import java.util.function.Function;
import skytile.filter.Scope.Reach;
import skytile.sky.Cone;
import skytile.sky.Position;

/**
 * Finds the fields of the sky in which a bound on a coordinate, or on its size, may hold or fail.
 */
final class PlaceBounds {
  /** Holds all the values in a field. */
  private record Interval(double low, double high) {
    static Interval around(double middle, double reach) {
      return new Interval(middle - reach, middle + reach);
    }

    Interval abs() {
      return new Interval(Math.max(0, Math.max(low, -high)), Math.max(high, -low));
    }
  }

  /** Above the rounding of a latitude, even of one from an arcsine at a pole. */
  private static final double MARGIN_DEGREES = 1e-5;

  private static final Interval ALL_AROUND = new Interval(0, 360);

  private PlaceBounds() {}

  static Scope scopeOf(Shape.Compared compared) {
    Shape.Compared turned = compared.turned();
    return intervals(turned.left().form())
        .filter(_ -> turned.right().form().isConstant() && turned.comparison() != Comparison.EQUAL)
        .map(
            in -> {
              double bound = turned.right().toReal().constant();
              // Written so that a null bound, which neither holds nor fails, rules nothing out.
              Reach below = new Reach(field -> !(in.apply(field).low > bound), Optional.empty());
              Reach above = new Reach(field -> !(in.apply(field).high < bound), Optional.empty());
              return turned.comparison() == Comparison.AT_MOST
                  ? new Scope(below, above)
                  : new Scope(above, below);
            })
        .orElse(Scope.ANYWHERE);
  }

  private static Optional<Function<Cone, Interval>> intervals(Form form) {
    return switch (form.operator() instanceof String name ? name : "") {
      case "ra" -> Optional.of(PlaceBounds::ra);
      case "dec" ->
          Optional.of(
              field -> Interval.around(field.centre().position().decDeg(), radiusDeg(field)));
      case "galLat" ->
          Optional.of(
              field -> Interval.around(field.centre().galacticLatitudeDeg(), radiusDeg(field)));
      case "abs" -> intervals(form.operands().getFirst()).map(in -> in.andThen(Interval::abs));
      default -> Optional.empty();
    };
  }

  private static Interval ra(Cone field) {
    Position centre = field.centre().position();
    double radiusDeg = radiusDeg(field);
    double farthestDeg = Math.abs(centre.decDeg()) + radiusDeg;
    Interval ra =
        Interval.around(centre.raDeg(), radiusDeg / StrictMath.cos(Math.toRadians(farthestDeg)));
    return farthestDeg < 90 && ra.low > 0 && ra.high < 360 ? ra : ALL_AROUND;
  }

  private static double radiusDeg(Cone field) {
    return Math.toDegrees(2 * StrictMath.asin(Math.min(1, field.chord() / 2))) + MARGIN_DEGREES;
  }
}
