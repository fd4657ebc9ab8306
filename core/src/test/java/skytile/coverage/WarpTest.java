package skytile.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.exposure.Coverage;
import skytile.sky.Position;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;

class WarpTest {
  @Test
  void noPointOfAnEdgeLeavesTheMovedShapeByMoreThanTheBulge() {
    double greatestShare = 0;
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Cameras sky = new Cameras(0, new double[] {0, 90, -89.9, 50}[seed % 4]);
      List<Vector> from = new ArrayList<>();
      List<Vector> to = new ArrayList<>();
      while (from.size() < 30) {
        double east = random.nextDouble(-2, 2);
        double north = random.nextDouble(-2, 2);
        from.add(sky.at(east, north).vector());
        to.add(sky.at(east + random.nextDouble(0.01), north + random.nextDouble(0.01)).vector());
      }
      Warp warp = new Warp(Warp.Plane.of(sky.at(0, 0).vector(), from.getFirst()), from, to);
      for (Coverage.Chip chip : sky.mosaic(4, 0.7, 1, 0, 0, random.nextDouble(7), random).chips()) {
        List<Vector> corners = chip.corners().stream().map(Position::vector).toList();
        double[] moved = new double[Quadrilateral.NUMBERS];
        Quadrilateral.of(corners.stream().map(warp::directionOf).toList()).copyTo(moved, 0);
        for (int at = 0; at < 4; at++) {
          Vector edge = Vector.mean(List.of(corners.get(at), corners.get((at + 1) % 4)));
          double beyond = -Quadrilateral.depth(moved, 0, warp.directionOf(edge));
          greatestShare = Math.max(greatestShare, beyond / warp.bulge(corners));
        }
      }
    }
    assertThat(greatestShare).isBetween(0.3, 1.0);
  }
}
