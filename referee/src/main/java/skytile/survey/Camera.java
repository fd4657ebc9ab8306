package skytile.survey;

import java.util.List;
import java.util.stream.IntStream;
import skytile.exposure.Coverage;
import skytile.sky.Position;

/** A square of 9.6 square degrees, cut into 20 by 10 chips. */
public final class Camera {
  public static final int CHIPS = 200;
  public static final double SIDE_ARCSEC = 11_154;

  /** To a corner. */
  public static final double RADIUS_DEG = SIDE_ARCSEC / Math.sqrt(2) / 3600;

  /** The noise of a faint source on an average night: a 5 sigma limit of magnitude 24. */
  public static final double SKY_NOISE_NJY = 180;

  private static final int COLUMNS = 20;
  private static final int ROWS = CHIPS / COLUMNS;

  private Camera() {}

  /** Every chip, at one depth. */
  public static Coverage coverage(TangentPlane pointing, double limitFlux) {
    return Coverage.of(
        IntStream.range(0, CHIPS)
            .mapToObj(
                chip -> {
                  int column = chip % COLUMNS;
                  int row = chip / COLUMNS;
                  return new Coverage.Chip(
                      chip,
                      (float) limitFlux,
                      List.of(
                          corner(pointing, column, row),
                          corner(pointing, column + 1, row),
                          corner(pointing, column + 1, row + 1),
                          corner(pointing, column, row + 1)));
                })
            .toList());
  }

  private static Position corner(TangentPlane pointing, double column, double row) {
    return pointing
        .direction((column / COLUMNS - 0.5) * SIDE_ARCSEC, (row / ROWS - 0.5) * SIDE_ARCSEC)
        .position();
  }

  /** The chip at an offset from the centre, or -1 off the edge. */
  public static int chip(double eastArcsec, double northArcsec) {
    double x = eastArcsec / SIDE_ARCSEC + 0.5;
    double y = northArcsec / SIDE_ARCSEC + 0.5;
    return x >= 0 && x < 1 && y >= 0 && y < 1
        ? COLUMNS * (int) (y * ROWS) + (int) (x * COLUMNS)
        : -1;
  }
}
