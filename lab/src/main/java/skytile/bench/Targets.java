package skytile.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import skytile.alert.MatchedAlert;
import skytile.client.Subscription;
import skytile.exposure.Exposure;
import skytile.sky.Vector;

/**
 * A watchlist, with a search of its own to check the server's by. A few of its rows are on stars of
 * the survey, more are near them, and most are in the sky that a {@link Stare} never sees.
 */
final class Targets {
  private static final int STRIPS_A_DEGREE = 1800;

  private record Target(int row, double ra, Vector centre, double radiusArcsec) {}

  /** By each strip of declination that they touch, in the order of their rows. */
  private final Int2ObjectOpenHashMap<List<Target>> strips = new Int2ObjectOpenHashMap<>();

  private final Subscription.Body body;

  Targets(int rows, List<Exposure> samples, SplittableRandom random) {
    StringBuilder csv = new StringBuilder("name,ra,dec,radius\n");
    int radiusArcsec = random.nextInt(1, 6);
    for (int row = 0; row < rows; row++) {
      double ra = random.nextDouble(360);
      double dec = Math.toDegrees(Math.asin(random.nextDouble(-0.8, 1)));
      if (row < 2 || row % 20 == 0) {
        Exposure sample = samples.get(random.nextInt(samples.size()));
        int star = random.nextInt(sample.size());
        ra = sample.ra()[star];
        dec = sample.dec()[star] + (row < 2 || row % 400 == 0 ? 0 : random.nextDouble(-0.1, 0.1));
      }
      ra = Math.floor(ra * 1e6) / 1e6;
      dec = Math.floor(dec * 1e6) / 1e6;
      csv.append(name(row) + "," + ra + "," + dec + "," + radiusArcsec + "\n");
      if (dec < Stare.NORTHERN_EDGE_DEG + 1) {
        Target target = new Target(row, ra, Vector.of(ra, dec), radiusArcsec);
        double reach = radiusArcsec / 3599.0;
        for (int strip = strip(dec - reach); strip <= strip(dec + reach); strip++) {
          strips.computeIfAbsent(strip, _ -> new ArrayList<>()).add(target);
        }
      }
    }
    body = Subscription.Body.multipart(Map.of("watchlist", csv.toString().getBytes(UTF_8)));
  }

  Subscription.Body body() {
    return body;
  }

  List<MatchedAlert.Match> holding(PlainAlert alert) {
    List<Target> near = strips.get(strip(alert.dec));
    if (near == null) {
      return List.of();
    }
    List<MatchedAlert.Match> matches = new ArrayList<>();
    for (Target target : near) {
      double apartDeg = Math.abs(target.ra - alert.ra);
      if (apartDeg < 0.02 || apartDeg > 359.98) {
        double arcsec = target.centre.separationArcsec(Vector.of(alert.ra, alert.dec));
        if (arcsec <= target.radiusArcsec) {
          matches.add(new MatchedAlert.Match(target.row, Optional.of(name(target.row)), arcsec));
        }
      }
    }
    return matches;
  }

  private static String name(int row) {
    return "star-" + row;
  }

  private static int strip(double dec) {
    return (int) Math.floor(dec * STRIPS_A_DEGREE);
  }
}
