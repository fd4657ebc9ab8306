package skytile.bench;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;
import skytile.sky.Position;
import skytile.survey.Camera;
import skytile.survey.Seeds;
import skytile.survey.SimulatedDetection;
import skytile.survey.SourceKind;
import skytile.survey.TangentPlane;

/**
 * Reference fields that are visited in turn, after half a year of visits. Each also has a few busy
 * objects, on which every past visit piled several detections, and young transients, which were
 * first seen a day or more before the timed night and are brighter now.
 */
final class Stare implements Workload {
  static final int MAX_FIELDS = 200;

  /** No detection is north of this. */
  static final double NORTHERN_EDGE_DEG = -62;

  private static final int FIELDS_A_RING = 40;
  private static final double OVERLAP = 0.03;
  private static final int DAYS = 180;
  private static final int BUSY_OBJECTS = 4;
  private static final double MATCHED_SHARE = 0.8;
  private static final double TRANSIENT_SHARE = 0.01;
  private static final double CHANCE_OF_A_TRANSIENT = 0.02;
  private static final double SCATTER_ARCSEC = 0.02;

  private final long seed;
  private final int detections;
  private final int busiest;
  private final boolean overlaps;
  private final List<ReferenceField> fields;
  private final int pastVisits;
  private final int visitOfTransients;

  Stare(
      long seed,
      int detections,
      int fieldCount,
      boolean overlaps,
      int meanHistory,
      int busiest,
      boolean all) {
    this.seed = seed;
    this.detections = detections;
    this.busiest = busiest;
    this.overlaps = overlaps;
    ReferenceField.Shape shape =
        new ReferenceField.Shape(
            5 * detections,
            detections,
            (int) (MATCHED_SHARE * detections),
            (int) Math.round(meanHistory / MATCHED_SHARE),
            false,
            DAYS);
    fields =
        IntStream.range(0, fieldCount)
            .parallel()
            .mapToObj(field -> new ReferenceField(Seeds.of(seed, field), centre(field), shape, all))
            .toList();
    pastVisits = fields.getFirst().pastExposures();
    visitOfTransients = pastVisits - Math.ceilDiv(pastVisits, DAYS);
  }

  private Position centre(int field) {
    int ring = field / FIELDS_A_RING;
    double dec = NORTHERN_EDGE_DEG - 3 - 3.5 * ring;
    double close = (1 - OVERLAP) * Camera.SIDE_ARCSEC / 3600 / Math.cos(Math.toRadians(dec));
    double step = overlaps ? Math.min(close, 360.0 / FIELDS_A_RING) : 360.0 / FIELDS_A_RING;
    return new Position((360 * Seeds.uniform(seed, -1) + step * field) % 360, dec);
  }

  @Override
  public int pastExposures() {
    return pastVisits * fields.size();
  }

  @Override
  public double day(int index) {
    return index < pastExposures()
        ? (double) DAYS * index / pastExposures()
        : DAYS + (index - pastExposures()) / 2880.0;
  }

  @Override
  public Exposure exposure(int index, long id, double mjd, Band band) {
    int field = index % fields.size();
    int visit = index / fields.size();
    Position centre = centre(field);
    TangentPlane plane = TangentPlane.at(centre.raDeg(), centre.decDeg());
    SplittableRandom random = new SplittableRandom(Seeds.of(~seed, index));
    List<SimulatedDetection> all = new ArrayList<>();
    for (int busy = 0; busy < BUSY_OBJECTS; busy++) {
      for (long left = pile(busiest >> busy, visit); left > 0; left--) {
        all.add(sighting(plane, busy, random.nextDouble(1000, 3000), random));
      }
    }
    for (int young = 0; young < TRANSIENT_SHARE * detections; young++) {
      if (visit == visitOfTransients) {
        all.add(sighting(plane, BUSY_OBJECTS + young, 1500, random));
      } else if (visit >= pastVisits && random.nextDouble() < CHANCE_OF_A_TRANSIENT) {
        all.add(sighting(plane, BUSY_OBJECTS + young, random.nextDouble(2000, 9000), random));
      }
    }
    List<SimulatedDetection> usual = fields.get(field).detections(visit);
    // A timed exposure has just the size that was asked for.
    all.addAll(visit < pastVisits ? usual : usual.subList(0, detections - all.size()));
    all.sort(comparingInt(SimulatedDetection::chip));
    return SimulatedDetection.exposure(id, mjd, band, all)
        .with(Camera.coverage(plane, 5 * Camera.SKY_NOISE_NJY));
  }

  /** How many detections a visit gives an object whose past has this many in all. */
  private long pile(long history, int visit) {
    return visit >= pastVisits
        ? Math.min(1, history)
        : history * (visit + 1) / pastVisits - history * visit / pastVisits;
  }

  private SimulatedDetection sighting(
      TangentPlane plane, int object, double flux, SplittableRandom random) {
    long place = Seeds.of(seed, -2L - object);
    double x = (Seeds.uniform(place, 0) - 0.5) * (Camera.SIDE_ARCSEC - 4);
    double y = (Seeds.uniform(place, 1) - 0.5) * (Camera.SIDE_ARCSEC - 4);
    return new SimulatedDetection(
        -1,
        SourceKind.VARIABLE,
        Camera.chip(x, y),
        plane
            .direction(
                random.nextGaussian(x, SCATTER_ARCSEC), random.nextGaussian(y, SCATTER_ARCSEC))
            .position(),
        (float) flux,
        (float) Camera.SKY_NOISE_NJY,
        0);
  }

  @Override
  public Pointing pointing(int index) {
    return fields.get(index % fields.size()).pointing(0);
  }

  @Override
  public String describe() {
    return "%s visits in %s days to %s%s"
        .formatted(
            pastVisits,
            DAYS,
            fields.size() > 1 ? fields.size() + " times " : "",
            fields.getFirst().describe());
  }
}
