package skytile.matching;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.matching.KnownExposure.Row;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.survey.TangentPlane;

/** The populations of {@link MatchingCheck}, by name. */
final class MatchingCases {
  /** Stars for each square arcsec: 200,000 and 2 million in a field of 9.6 square degrees. */
  private static final double ORDINARY = 0.0016;

  private static final double PLANE = 0.016;
  private static final int VISITS = 60;

  private MatchingCases() {}

  static Map<String, Supplier<List<KnownExposure>>> simulated(long seed) {
    Map<String, Supplier<SkyModel>> models = new LinkedHashMap<>();
    Supplier<SkyModel> ordinary = () -> new SkyModel(seed, 2400).scatter(ORDINARY);
    Supplier<SkyModel> plane = () -> new SkyModel(seed, 800).scatter(PLANE);
    Supplier<SkyModel> sparse = () -> new SkyModel(seed, 8000).scatter(ORDINARY / 16);
    models.put("cluster", () -> new SkyModel(seed, 600).cluster(4000, 25).scatter(ORDINARY));
    models.put("cluster-dense", () -> new SkyModel(seed, 600).cluster(8000, 20).scatter(PLANE));
    models.put("plane", plane);
    models.put("ordinary", ordinary);
    models.put("poor", () -> ordinary.get().astrometry(0.15, 2));
    models.put("poor-plane", () -> plane.get().astrometry(0.15, 2));
    models.put("poor-very", () -> ordinary.get().astrometry(0.4, 2));
    models.put("off-visits", () -> ordinary.get().visitsOff(visit -> visit % 5 == 4));
    models.put("off-first", () -> ordinary.get().visitsOff(visit -> visit == 0));
    models.put("off-first-and-more", () -> ordinary.get().visitsOff(visit -> visit % 5 == 0));
    models.put("off-chips", () -> ordinary.get().chipsOff(0.1));
    models.put("off-visits-plane", () -> plane.get().visitsOff(visit -> visit % 5 == 0));
    models.put("off-chips-plane", () -> plane.get().chipsOff(0.1));
    models.put("off-visits-sparse", () -> sparse.get().visitsOff(visit -> visit % 5 == 0));
    models.put("off-chips-sparse", () -> sparse.get().chipsOff(0.1));
    models.put("movers", () -> ordinary.get().asBackground().movers(1000, 1, 3));
    models.put("movers-plane", () -> plane.get().asBackground().movers(500, 1, 3));
    models.put("movers-far", () -> ordinary.get().asBackground().movers(1000, 3, 8));
    models.put("pairs", () -> ordinary.get().asBackground().pairs(1000, 0.5, 2));
    models.put("pairs-plane", () -> plane.get().asBackground().pairs(500, 0.5, 2));
    Map<String, Supplier<List<KnownExposure>>> cases = new LinkedHashMap<>();
    models.forEach((name, model) -> cases.put(name, () -> model.get().observe(VISITS)));
    cases.put("edges", () -> edges(seed, 0.1));
    cases.put("edges-poor", () -> edges(seed, 0.5));
    return cases;
  }

  /** Rows of failed astrometry, at the limits that ingest accepts. */
  static Map<String, Supplier<List<KnownExposure>>> piles(long seed) {
    return Map.of(
        "pile-1x3162", () -> pile(seed, 1, 3162),
        "pile-490x143", () -> pile(seed, 490, 143),
        "pile-10000x32", () -> pile(seed, 10_000, 32),
        "pile-333333x6", () -> pile(seed, 333_333, 6));
  }

  /** A table of survey_object, mjd, ra, dec, flux and flux_err, by time. */
  static List<KnownExposure> detections(Path csv) throws IOException {
    Map<String, Integer> sources = new HashMap<>();
    Map<String, List<Row>> byTime = new LinkedHashMap<>();
    try (CsvReader<NamedCsvRecord> rows = CsvReader.builder().ofNamedCsvRecord(csv)) {
      for (NamedCsvRecord row : rows) {
        int source = sources.computeIfAbsent(row.getField("survey_object"), _ -> sources.size());
        Position position = new Position(number(row, "ra"), number(row, "dec"));
        byTime
            .computeIfAbsent(row.getField("mjd"), _ -> new ArrayList<>())
            .add(new Row(source, 0, position, number(row, "flux") / number(row, "flux_err")));
      }
    }
    List<KnownExposure> all = new ArrayList<>();
    byTime.values().forEach(rows -> all.add(KnownExposure.of(all.size() + 1, rows)));
    return all;
  }

  /** An ordinary field whose sources scatter as the table's objects of over 10 detections do. */
  static List<KnownExposure> inAField(List<KnownExposure> table, long seed) {
    Map<Long, List<Vector>> objects = new LinkedHashMap<>();
    for (KnownExposure known : table) {
      for (int row = 0; row < known.sources().length; row++) {
        objects
            .computeIfAbsent(known.sources()[row], _ -> new ArrayList<>())
            .add(known.direction(row));
      }
    }
    List<List<double[]>> offsets =
        objects.values().stream()
            .filter(seen -> seen.size() > 10)
            .map(MatchingCases::aboutMean)
            .toList();
    return new SkyModel(seed, 2400).scatter(ORDINARY).astrometry(offsets).observe(VISITS);
  }

  private static List<double[]> aboutMean(List<Vector> seen) {
    Position mean = seen.stream().reduce(MatchingCases::sum).orElseThrow().position();
    TangentPlane plane = TangentPlane.at(mean.raDeg(), mean.decDeg());
    double arcsec = Math.toDegrees(3600);
    return seen.stream()
        .map(at -> new double[] {arcsec * at.dot(plane.east()), arcsec * at.dot(plane.north())})
        .toList();
  }

  /** Simulated visits to the stars of an ECSV table, whose second and third columns place them. */
  static List<KnownExposure> catalog(Path ecsv, long seed) throws IOException {
    List<Position> stars =
        Files.readAllLines(ecsv).stream()
            .filter(line -> !line.startsWith("#"))
            .skip(1)
            .map(line -> line.split(" ", -1))
            .map(cells -> new Position(Double.parseDouble(cells[1]), Double.parseDouble(cells[2])))
            .toList();
    Position first = stars.getFirst();
    SkyModel model = new SkyModel(seed, 240).at(first.raDeg(), first.decDeg());
    stars.forEach(star -> model.star(star.vector()));
    return model.observe(VISITS);
  }

  private static double number(NamedCsvRecord row, String column) {
    return Double.parseDouble(row.getField(column));
  }

  /**
   * Lone stars on the poles, on RA 0, on the corners of the base cells, and on corners and edges of
   * tiles. A cell of order 4 has its centre on a corner of each finer order.
   */
  private static List<KnownExposure> edges(long seed, double errorArcsec) {
    List<Position> places = new ArrayList<>(List.of(new Position(0, 90), new Position(0, -90)));
    double capDeg = Math.toDegrees(Math.asin(2.0 / 3));
    for (int ra = 0; ra < 360; ra += 45) {
      for (double dec : new double[] {-89.9, -70, -capDeg, 0, capDeg, 70, 89.9}) {
        places.add(new Position(ra, dec));
      }
    }
    for (long cell = 0; cell < Healpix.cellCount(4); cell += 3) {
      Position corner = Healpix.centre(4, cell);
      Position nextCorner = Healpix.centre(9, Healpix.index(9, corner.raDeg(), corner.decDeg()));
      places.add(cell % 2 == 0 ? corner : sum(corner.vector(), nextCorner.vector()).position());
    }
    SplittableRandom random = new SplittableRandom(seed);
    List<KnownExposure> all = new ArrayList<>();
    while (all.size() < VISITS) {
      List<Row> rows = new ArrayList<>();
      for (int star = 0; star < places.size(); star++) {
        Position place = places.get(star);
        Vector seen =
            TangentPlane.at(place.raDeg(), place.decDeg())
                .direction(
                    random.nextGaussian(0, errorArcsec), random.nextGaussian(0, errorArcsec));
        rows.add(new Row(star, 0, seen.position(), 10));
      }
      all.add(KnownExposure.of(all.size() + 1, rows));
    }
    return all;
  }

  static Vector sum(Vector a, Vector b) {
    return new Vector(a.x() + b.x(), a.y() + b.y(), a.z() + b.z());
  }

  /** So many neighbouring cells of order 18, each with so many rows at random places in it. */
  private static List<KnownExposure> pile(long seed, int cells, int rowsInACell) {
    SplittableRandom random = new SplittableRandom(seed);
    long first = Healpix.firstId(4, 1234);
    long idsInACell = Healpix.firstId(18, 1);
    List<KnownExposure> all = new ArrayList<>();
    while (all.size() < 6) {
      List<Row> rows =
          IntStream.range(0, cells * rowsInACell)
              .mapToObj(
                  row -> {
                    long id = first + row / rowsInACell * idsInACell + random.nextLong(idsInACell);
                    return new Row(-1, row % 2, Healpix.centre(id), random.nextDouble(5, 50));
                  })
              .toList();
      all.add(KnownExposure.of(all.size() + 1, rows));
    }
    return all;
  }
}
