package skytile.coverage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Coverage;
import skytile.sky.Position;
import skytile.sky.Vector;

/**
 * One exposure's chips, as a pattern for those of others. A camera is nearly rigid, so a linear map
 * takes another exposure's corners close to these. It keeps great circles, and so takes every point
 * of a chip as close to the pattern's chip. A point that it takes further off is on no chip.
 *
 * <p>How close is measured for each exposure. So no answer rests on the camera being rigid. If it
 * is not close, a {@link Warp} may follow the map.
 */
final class ChipPattern {
  /** Gaps between chips are some tens of arcsec wide, so a worse fit would rule out too little. */
  private static final double MOST_SLACK = Vector.radians(5);

  /** A pose that fits this well is not worth a warp's memory. */
  private static final double GOOD_SLACK = Vector.radians(1);

  /** With chips no wider than this chord, a point moves at most 1.01 times as far as a corner. */
  private static final double WIDEST_CHIP = 0.1;

  /** The width of its edges adds 2e-8 to a chip, and a pose may stretch that 4.8 times. */
  private static final double EDGE_SLACK = 1e-7;

  /** A chip's corners, which are right to within rounding. */
  record Outline(int chip, List<Vector> corners, Vector centre) {
    static List<Outline> allOf(Coverage coverage) {
      List<Coverage.Chip> chips = coverage.chips();
      Position near = chips.getFirst().corners().getFirst();
      Angle ra = Angle.of(near.raDeg());
      Angle dec = Angle.of(near.decDeg());
      Outline[] all = new Outline[chips.size()];
      for (int each = 0; each < all.length; each++) {
        Vector[] corners = new Vector[Coverage.CORNERS];
        for (int corner = 0; corner < corners.length; corner++) {
          corners[corner] = Angle.direction(ra, dec, chips.get(each).corners().get(corner));
        }
        List<Vector> four = List.of(corners);
        all[each] = new Outline(chips.get(each).chip(), four, Vector.mean(four));
      }
      return List.of(all);
    }

    private boolean isSmall() {
      return corners.stream()
          .allMatch(it -> it.chordSquared(corners.getFirst()) <= WIDEST_CHIP * WIDEST_CHIP);
    }

    private double toNearestCorner(Vector direction) {
      double least = 4;
      for (int corner = 0; corner < corners.size(); corner++) {
        least = Math.min(least, corners.get(corner).chordSquared(direction));
      }
      return Math.sqrt(least);
    }
  }

  /** An exposure's chips in a few numbers: the map to the pattern, and how closely it fits. */
  record Pose(ChipMap pattern, LinearMap toPattern, @Nullable Warp warp, double slack)
      implements ChipSummary {
    @Override
    public double limitAt(Vector direction) {
      return pattern.mayBeWithin(slack, warped(warp, toPattern.directionOf(direction)))
          ? Double.NaN
          : 0;
    }

    /** With its entry in the cache. */
    @Override
    public long bytes() {
      return 220L + (warp == null ? 0 : Warp.BYTES);
    }

    /** For its pattern's {@link #readPose}. */
    void writeTo(ByteBuffer out) {
      toPattern.writeTo(out.putDouble(slack).put((byte) (warp == null ? 0 : 1)));
      if (warp != null) {
        warp.writeTo(out);
      }
    }
  }

  private final ChipMap map;
  private final Map<Integer, Outline> byChip;
  private final Warp.Plane plane;

  private ChipPattern(Coverage coverage, List<Outline> chips) {
    map = new ChipMap(coverage, MOST_SLACK);
    byChip = chips.stream().collect(Collectors.toMap(Outline::chip, it -> it));
    Vector centre = Vector.mean(chips.stream().map(Outline::centre).toList());
    plane =
        Warp.Plane.of(
            centre,
            Collections.max(
                chips.getFirst().corners, Comparator.comparingDouble(centre::chordSquared)));
  }

  /** The exposure as a pattern, if it fits at least itself. */
  static Optional<ChipPattern> of(Coverage coverage, List<Outline> chips) {
    return chips.stream().allMatch(Outline::isSmall)
        ? Optional.of(new ChipPattern(coverage, chips)).filter(it -> it.fit(chips).isPresent())
        : Optional.empty();
  }

  /** With its outlines, which take twice what its map does. */
  long bytes() {
    return 3 * map.bytes();
  }

  Pose readPose(ByteBuffer in) {
    double slack = in.getDouble();
    boolean hasWarp = in.get() != 0;
    return new Pose(map, LinearMap.read(in), hasWarp ? new Warp(plane, in) : null, slack);
  }

  /** The map is the one that fits the centres of three chips that lie far apart. */
  Optional<Pose> fit(List<Outline> chips) {
    if (!chips.stream().allMatch(it -> byChip.containsKey(it.chip()))) {
      return Optional.empty();
    }
    Outline first = chips.getFirst();
    Outline second =
        Collections.max(
            chips, Comparator.comparingDouble(it -> it.centre.chordSquared(first.centre)));
    Vector pole = first.centre.normalWith(second.centre);
    Outline third =
        Collections.max(chips, Comparator.comparingDouble(it -> Math.abs(it.centre.dot(pole))));
    List<Outline> three = List.of(first, second, third);
    LinearMap toPattern =
        LinearMap.taking(
            three.stream().map(Outline::centre).toList(),
            three.stream().map(it -> patternOf(it).centre).toList());
    Pose best = measured(chips, toPattern, null);
    if (best.slack > GOOD_SLACK) {
      Warp warp =
          new Warp(
              plane,
              chips.stream().map(it -> toPattern.directionOf(it.centre)).toList(),
              chips.stream().map(it -> patternOf(it).centre).toList());
      Pose warped = measured(chips, toPattern, warp);
      best = warped.slack < best.slack / 2 ? warped : best;
    }
    return Optional.of(best).filter(it -> it.slack <= MOST_SLACK);
  }

  private Pose measured(List<Outline> chips, LinearMap toPattern, @Nullable Warp warp) {
    double slack = 0;
    for (Outline chip : chips) {
      Outline pattern = patternOf(chip);
      List<Vector> corners = new ArrayList<>(Coverage.CORNERS);
      for (Vector corner : chip.corners) {
        corners.add(toPattern.directionOf(corner));
        slack = toPattern.stretchAt(corner) <= 4 ? slack : Double.NaN;
      }
      double bulge = warp == null ? 0 : warp.bulge(corners);
      for (Vector corner : corners) {
        double apart = pattern.toNearestCorner(warped(warp, corner));
        slack = Math.max(slack, 1.01 * apart + bulge + EDGE_SLACK);
      }
      // Chips in one line give no map, but NaN, which fails too.
      if (!(slack <= MOST_SLACK)) {
        return new Pose(map, toPattern, warp, Double.POSITIVE_INFINITY);
      }
    }
    return new Pose(map, toPattern, warp, slack);
  }

  private static Vector warped(@Nullable Warp warp, Vector direction) {
    return warp == null ? direction : warp.directionOf(direction);
  }

  private Outline patternOf(Outline chip) {
    return Objects.requireNonNull(byChip.get(chip.chip()));
  }
}
