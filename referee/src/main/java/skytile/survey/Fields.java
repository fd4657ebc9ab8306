package skytile.survey;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import skytile.sky.Position;
import skytile.sky.Vector;

/** Where the telescope points, and in which order. */
final class Fields {
  private static final double STEP_DEG = 2.8;
  private static final Vector GALACTIC_CENTRE = Vector.of(266.4, -28.9);
  private static final Vector SOUTH_GALACTIC_POLE = Vector.of(12.9, -27.1);

  private Fields() {}

  /** The crowded fields are spread evenly among the others. */
  static List<Position> of(SurveyPlan plan) {
    List<Position> grid = grid();
    List<Position> crowded =
        grid.stream().filter(Fields::isOnThePlane).sorted(nearest(GALACTIC_CENTRE)).toList();
    List<Position> fields =
        new ArrayList<>(
            grid.stream()
                .filter(field -> Math.abs(field.vector().galacticLatitudeDeg()) > 12)
                .sorted(nearest(SOUTH_GALACTIC_POLE))
                .limit(plan.fields() - plan.crowdedFields())
                .toList());
    for (int i = 0; i < plan.crowdedFields(); i++) {
      fields.add((2 * i + 1) * plan.fields() / (2 * plan.crowdedFields()), crowded.get(i));
    }
    if (plan.awkward()) {
      fields.addAll(AwkwardSources.FIELDS);
    }
    return fields;
  }

  static boolean isOnThePlane(Position field) {
    return Math.abs(field.vector().galacticLatitudeDeg()) < 2;
  }

  private static List<Position> grid() {
    List<Position> grid = new ArrayList<>();
    for (int row = -31; row <= 31; row++) {
      int columns =
          (int) Math.ceil(360 / STEP_DEG * StrictMath.cos(Math.toRadians(row * STEP_DEG)));
      for (int column = 0; column < columns; column++) {
        grid.add(new Position(360.0 * column / columns, row * STEP_DEG));
      }
    }
    return grid;
  }

  private static Comparator<Position> nearest(Vector to) {
    return Comparator.comparingDouble(field -> field.vector().chordSquared(to));
  }
}
