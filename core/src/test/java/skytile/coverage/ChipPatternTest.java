package skytile.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import skytile.coverage.ChipPattern.Outline;
import skytile.coverage.ChipPattern.Pose;
import skytile.exposure.Coverage;
import skytile.sky.Position;
import skytile.sky.Vector;

class ChipPatternTest {
  /** The camera moves anywhere, turns, warps and loses chips. Points lie on corners and edges. */
  @Test
  void aPoseRulesOutMostOfTheGapsAndNoPointOfAChip() {
    int fitted = 0;
    int outside = 0;
    int ruledOut = 0;
    for (int seed = 0; seed < 600; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      double pitch = Math.pow(10, random.nextDouble(-1.5, 0.6));
      Coverage pattern = new Cameras(10, 20).mosaic(4, pitch, 0.9, 0, 0, 0, random);
      ChipPattern camera = ChipPattern.of(pattern, Outline.allOf(pattern)).orElseThrow();
      Cameras sky = new Cameras(0, new double[] {0, 90, -89.9, 50}[seed % 4]);
      Coverage rigid = sky.mosaic(4, pitch, 0.9, 0, 0, random.nextDouble(7), random);
      Coverage visit = warped(rigid, Math.pow(10, random.nextDouble(-9, -2)), random);
      Optional<Pose> pose = camera.fit(Outline.allOf(visit)).map(it -> readBack(camera, it));
      fitted += pose.isPresent() ? 1 : 0;
      for (Coverage.Chip chip : pose.isPresent() ? visit.chips() : List.<Coverage.Chip>of()) {
        for (int at = 0; at < 4; at++) {
          Vector corner = chip.corners().get(at).vector();
          Vector edge = Vector.mean(List.of(corner, chip.corners().get((at + 1) % 4).vector()));
          Vector any =
              sky.at(pitch * random.nextGaussian(), pitch * random.nextGaussian()).vector();
          assertThat(pose.get().limitAt(corner)).as("seed %d", seed).isNaN();
          assertThat(pose.get().limitAt(edge)).as("seed %d", seed).isNaN();
          if (visit.limitAt(any).isPresent()) {
            assertThat(pose.get().limitAt(any)).as("seed %d", seed).isNaN();
          } else if (rigid.limitAt(any).isEmpty()) { // A pose does not know which chips are lost.
            outside++;
            ruledOut += pose.get().limitAt(any) == 0 ? 1 : 0;
          }
        }
      }
    }
    assertThat(fitted).isBetween(400, 550);
    assertThat(ruledOut).isGreaterThan(outside * 95 / 100);
  }

  /** A warp bends edges, so their middles are where a pose could be wrong. */
  @Test
  void soDoesThatOfACameraThatIsSmoothlyBentByTensOfArcsec() {
    int outside = 0;
    int ruledOut = 0;
    for (int seed = 0; seed < 80; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int across = random.nextInt(8, 15);
      double pitch = 3.0 / across;
      Coverage pattern = new Cameras(10, 20).mosaic(across, pitch, 0.95, 0, 0, 0, random);
      ChipPattern camera = ChipPattern.of(pattern, Outline.allOf(pattern)).orElseThrow();
      Cameras sky = new Cameras(0, new double[] {0, 90, -89.9, 50}[seed % 4]);
      Coverage rigid = sky.mosaic(across, pitch, 0.95, 0, 0, random.nextDouble(7), random);
      Coverage visit = bent(rigid, sky, random.nextDouble(3, 30), random);

      Optional<Pose> pose = camera.fit(Outline.allOf(visit)).map(it -> readBack(camera, it));

      assertThat(pose).as("seed %d", seed).isPresent();
      for (Coverage.Chip chip : visit.chips()) {
        for (int at = 0; at < 4; at++) {
          Vector corner = chip.corners().get(at).vector();
          Vector edge = Vector.mean(List.of(corner, chip.corners().get((at + 1) % 4).vector()));
          assertThat(pose.get().limitAt(corner)).as("seed %d", seed).isNaN();
          assertThat(pose.get().limitAt(edge)).as("seed %d", seed).isNaN();
        }
        Vector any = sky.at(random.nextDouble(-1, 1), random.nextDouble(-1, 1)).vector();
        if (visit.limitAt(any).isEmpty()) {
          outside++;
          ruledOut += pose.get().limitAt(any) == 0 ? 1 : 0;
        }
      }
    }
    assertThat(ruledOut).isGreaterThan(outside * 9 / 10);
  }

  /** A pose that has been on the shelf must be as good. */
  private static Pose readBack(ChipPattern camera, Pose pose) {
    ByteBuffer packed = ByteBuffer.allocate(PoseShelf.BYTES - Long.BYTES);
    pose.writeTo(packed);
    return camera.readPose(packed.flip());
  }

  /** By about so many arcsec at 2 degrees from the middle. */
  private static Coverage bent(
      Coverage rigid, Cameras sky, double arcsec, SplittableRandom random) {
    double[] weights = random.doubles(4, -arcsec / 3600, arcsec / 3600).toArray();
    return withCorners(
        rigid,
        place -> {
          Vector at = place.vector();
          double unit = Math.toRadians(2) * at.dot(sky.at(0, 0).vector());
          double x = at.dot(Vector.of(sky.raDeg() + 90, 0)) / unit;
          double y = at.dot(Vector.of(sky.raDeg(), sky.decDeg() + 90)) / unit;
          return sky.at(
              2 * x + weights[0] * y * y + weights[1] * x * (x * x + y * y),
              2 * y + weights[2] * x * x + weights[3] * y * (x * x + y * y));
        });
  }

  @Test
  void chipsInOneLineMakeNoPattern() {
    Coverage one = new Cameras(10, 20).mosaic(1, 1, 0.9, 0, 0, 0, new SplittableRandom(1));
    assertThat(ChipPattern.of(one, Outline.allOf(one))).isEmpty();
  }

  private static Coverage warped(Coverage coverage, double degrees, SplittableRandom random) {
    return withCorners(
        coverage.without(_ -> random.nextInt(8) == 0), it -> moved(it, degrees, random));
  }

  private static Coverage withCorners(Coverage coverage, UnaryOperator<Position> move) {
    return Coverage.of(
        coverage.chips().stream()
            .map(
                chip ->
                    new Coverage.Chip(
                        chip.chip(), chip.limitFlux(), chip.corners().stream().map(move).toList()))
            .toList());
  }

  private static Position moved(Position place, double degrees, SplittableRandom random) {
    return new Cameras(place.raDeg(), place.decDeg())
        .at(degrees * random.nextGaussian(), degrees * random.nextGaussian());
  }
}
