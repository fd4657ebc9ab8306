package skytile.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.exposure.PagedCurve;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.filter.Where;
import skytile.sky.Healpix;
import skytile.world.Bisection;

@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4})
class RecipeTest {
  private static final double RA = 359.9999;
  private static final double DEC = -30;
  private static final long OBJECT = Healpix.index(29, RA, DEC);

  private static final List<String> SHA_256_OF_RECIPES =
      List.of(
          "c2dbb777683549cae6a43e69f6806caa90d4ed82601b62d5f791f5caeee340c4",
          "044866e312d158854aaf7a449cd628b6dd5784ab3d775e0dc91e2624af2ae961",
          "114835eda8d85b93f764a36e1a6af510eab8a2f060cccc99ce0e78e7ec5a2849",
          "7128ebbafb2b536963d8b191046e1af7f53c9272a244227fab5c3fd0edf11f7d");

  private record Seen(
      long id, double mjd, Band band, double dec, float flux, float err, int flags) {
    long exposure() {
      return Ids.exposureOf(id);
    }

    double strength() {
      return Exposure.strength(flux, err);
    }

    int confidence() {
      return Long.hashCode(id * 0x9e3779b97f4a7c15L) >>> 24;
    }
  }

  private static final Comparator<Seen> STRONGEST_FIRST =
      Comparator.<Seen>comparingDouble(s -> -s.strength())
          .thenComparing(Seen::band)
          .thenComparingDouble(Seen::flux);

  private final Recipe recipe;
  private List<Withdrawal> withdrawn = List.of();

  RecipeTest(int version) {
    recipe = Recipe.of(version);
  }

  @Test
  void everyFieldFollowsItsFormulaAndStockAvroGivesTheSameBytes() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      List<Seen> curve = randomCurve(new Random(seed));
      if (recipe.version() > 1 && seed % 2 == 1) {
        curve = withTimesOutOfOrder(curve, new Random(seed));
      }
      withdrawn =
          recipe.version() > 2 && seed % 4 > 1 ? someOf(curve, new Random(seed)) : List.of();
      Alerts alerts = build(curve, curve, true);
      for (int row = 0; row < curve.size(); row++) {
        GenericRecord alert = decode(alerts.bytes(row));
        assertFollowsFormulas(alert, curve.get(row), curve);
        assertThat(encode(alert)).isEqualTo(alerts.bytes(row));
        assertThat(build(curve, List.of(curve.get(row)), true).bytes(0))
            .isEqualTo(alerts.bytes(row));
        alert.put("history", List.of());
        if (alert.hasField("withdrawnIds")) {
          alert.put("withdrawnIds", List.of());
        }
        assertThat(build(curve, curve, false).bytes(row)).isEqualTo(encode(alert));
      }
    }
  }

  /** In order, as two archives, newest first and shuffled; each with and without many twins. */
  @Test
  void aCurveInPagesGivesTheSameBytesInFewReadsWhateverTheOrderOfItsTimes() {
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      int visits = seed < 4 ? 40_000 : 4000;
      List<Seen> curve = new ArrayList<>();
      for (int visit = 1; visit <= visits; visit++) {
        int[] ranks = {visit, 2 * visit % (visits + 1), visits - visit, random.nextInt(visits)};
        double mjd = 50_000 + ranks[seed % 4] * 0.2;
        Band band = Band.ofCode(random.nextInt(3));
        for (int twin = seed < 4 ? 1 : random.nextInt(1, 25), n = 0; n < twin; n++) {
          long id = Ids.alertId(visit, Ids.key(n, 0));
          curve.add(new Seen(id, mjd, band, DEC, random.nextInt(-900, 3000), 100, 0));
        }
      }
      withdrawn = seed % 3 == 0 ? someOf(curve, random) : List.of();
      List<Seen> last = List.of(curve.getLast());
      Paged paged = new Paged(curve);

      assertThat(build(paged, last, false).bytes(0)).isEqualTo(build(curve, last, false).bytes(0));
      assertThat(paged.reads).as("seed " + seed).isLessThan(100);
    }
  }

  @Test
  void eachColumnIsTheSameWhenDecodedAlone() {
    List<Seen> curve = randomCurve(new Random(7));
    withdrawn = someOf(curve, new Random(7));
    Alerts alerts = build(curve, curve, true);
    byte[] heads = alerts.heads();
    byte[] shifted = new byte[3 + heads.length];
    System.arraycopy(heads, 0, shifted, 3, heads.length);
    AlertColumns all = HeadReader.decode(recipe.schema(), heads, alerts.size());
    for (AlertField field : AlertField.ALL) {
      AlertColumns one =
          HeadReader.decode(recipe.schema(), shifted, 3, alerts.size(), Set.of(field));
      if (field.mayBeNull()) {
        assertThat(one.doubles(field)).isEqualTo(all.doubles(field));
      } else {
        assertThat(one.longs(field)).isEqualTo(all.longs(field));
      }
    }
  }

  @Test
  void columnsAndJsonAgreeWithStockAvro() throws IOException {
    List<Seen> curve = randomCurve(new Random(7));
    withdrawn = someOf(curve, new Random(7));
    Alerts alerts = build(curve, curve, true);
    AlertColumns columns = HeadReader.decode(recipe.schema(), alerts.heads(), alerts.size());
    for (int row = 0; row < alerts.size(); row++) {
      GenericRecord alert = decode(alerts.bytes(row));
      JsonNode line =
          new ObjectMapper()
              .readTree(AlertJson.lines(recipe.schema(), alerts.bytes(row), alerts.length(row)));
      assertThat(line.get("history").size()).isEqualTo(alert.get("nHistory"));
      if (alert.hasField("withdrawnIds")) {
        assertThat(line.get("withdrawnIds"))
            .map(JsonNode::textValue)
            .isEqualTo(
                ((List<?>) alert.get("withdrawnIds")).stream().map(String::valueOf).toList());
      }
      for (AlertField field : AlertField.ALL) {
        String name = field.fieldName();
        boolean top = alert.hasField(name);
        if (!recipe.schema().fields().contains(field) && !field.isOptional()) {
          assertThat(columns.longs(field)[row]).isZero();
          continue;
        }
        if (field.isOptional() && !(top && alert.get(name) != null)) {
          assertThat(columns.doubles(field)[row]).isNaN();
          assertThat(line.path(name).isNull()).isEqualTo(top);
          continue;
        }
        Object value = (top ? alert : (GenericRecord) alert.get("detection")).get(name);
        JsonNode json = (top ? line : line.get("detection")).get(name);
        if (field.type().isReal()) {
          double real = ((Number) value).doubleValue();
          assertThat((Double) columns.doubles(field)[row]).isEqualTo((Double) real);
          assertThat(json.isNull()).isEqualTo(!Double.isFinite(real));
          if (Double.isFinite(real)) {
            assertThat(value instanceof Float ? json.floatValue() : json.doubleValue())
                .isEqualTo(real);
          }
          continue;
        }
        long whole = columns.longs(field)[row];
        String text =
            switch (field.type()) {
              case BAND -> Band.ofCode((int) whole).letter();
              case BOOLEAN -> Boolean.toString(whole == 1);
              default -> Long.toString(whole);
            };
        assertThat(text)
            .isEqualTo(json.asText())
            .isEqualTo(
                field == AlertField.FLAGS
                    ? Integer.toUnsignedString((int) value)
                    : value.toString());
        assertThat(json.isTextual()).isEqualTo(name.matches("(alert|object|detection)Id|band"));
      }
    }
  }

  @Test
  void fromRecipe3OnWeakerTwinsChangeNoSummary() throws IOException {
    int changed = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<Seen> alone = primaries(anyCurve(random), 0);
      List<Seen> crowded = new ArrayList<>(alone);
      for (Seen s : alone) {
        // Some are brighter, with a larger error still, and some come before their primary.
        for (int chip = random.nextInt(256); chip < 256 && s.strength() > 0; chip += 150) {
          float flux = random.nextInt(-9000, 90_000);
          float err = (float) (Math.abs(flux) / s.strength() * random.nextDouble(1.1, 9));
          long id = Ids.alertId(s.exposure(), Ids.key(chip, 99));
          crowded.add(new Seen(id, s.mjd, s.band, DEC, flux, err, random.nextInt(2)));
        }
      }
      crowded.sort(Comparator.comparingLong(Seen::id));
      Alerts expected = build(alone, alone, false);
      Alerts actual = build(crowded, alone, false);
      for (int row = 0; row < alone.size(); row++) {
        changed += summary(actual, row).equals(summary(expected, row)) ? 0 : 1;
      }
    }
    assertThat(changed == 0).as(changed + " changed").isEqualTo(recipe.version() > 2);
  }

  @Test
  void fromRecipe3OnTheOrderOfExposuresWithOneTimeChangesNoSummary() throws IOException {
    int changed = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<Seen> rows = new ArrayList<>();
      for (Seen s : calmThen(day -> 200 * Math.max(0, day - 670))) {
        rows.add(s);
        float flux = s.flux * random.nextFloat(0.5f, 1.5f);
        rows.add(new Seen(0, s.mjd, Band.ofCode(random.nextInt(1, 3)), DEC, flux, 50, 0));
      }
      Seen last = rows.remove(rows.size() - 2);
      Set<List<Object>> summaries = new HashSet<>();
      for (int order = 0; order < 2; order++) {
        Collections.shuffle(rows, random);
        List<Seen> curve = new ArrayList<>();
        for (Seen s : Stream.concat(rows.stream(), Stream.of(last)).toList()) {
          long id = Ids.alertId(curve.size() + 1, 0);
          curve.add(new Seen(id, s.mjd, s.band, s.dec, s.flux, s.err, s.flags));
        }
        summaries.add(summary(build(curve, List.of(curve.getLast()), false), 0));
      }
      changed += summaries.size() - 1;
    }
    assertThat(changed == 0).as(changed + " changed").isEqualTo(recipe.version() > 2);
  }

  @Test
  void fromRecipe3OnASummaryIsAsIfWithdrawnDetectionsHadNeverCome() throws IOException {
    int changed = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<Seen> curve = anyCurve(random);
      List<Seen> last = List.of(curve.getLast());
      withdrawn = someOf(curve, random);
      Alerts actual = build(curve, last, seed % 2 == 0);
      List<Seen> rest =
          curve.stream().filter(s -> !isWithdrawn(s, last.getFirst().exposure())).toList();
      withdrawn = List.of();
      changed += summary(actual, 0).equals(summary(build(rest, last, false), 0)) ? 0 : 1;
    }
    assertThat(changed == 0).as(changed + " changed").isEqualTo(recipe.version() > 2);
  }

  @Test
  void aFilterSeesWhatIsWithdrawn() throws IOException {
    List<Seen> curve = randomCurve(new Random(5));
    withdrawn = someOf(curve, new Random(5));
    Alerts alerts = build(curve, curve, true);
    BitSet expected = new BitSet();
    for (int row = 0; row < curve.size(); row++) {
      long asOf = curve.get(row).exposure();
      long count = curve.stream().filter(s -> recipe.version() > 2 && isWithdrawn(s, asOf)).count();
      expected.set(row, count < 2);
    }
    AlertColumns columns = HeadReader.decode(recipe.schema(), alerts.heads(), alerts.size());
    assertThat(Where.parse("nWithdrawn < 2").passing(columns)).isEqualTo(expected);
    assertThat(expected.cardinality() < curve.size()).isEqualTo(recipe.version() > 2);
  }

  @Test
  void aSchemaKeepsItsId() {
    assertThat(recipe.schema().id())
        .isEqualTo(List.of(1, 2, 1257425589, 1257425589).get(recipe.version() - 1));
  }

  /** Half of them end in an outburst. */
  private static List<Seen> anyCurve(Random random) {
    int perDay = random.nextInt(20, 300);
    return random.nextBoolean()
        ? withTimesOutOfOrder(randomCurve(random), random)
        : calmThen(day -> perDay * Math.max(0, day - 650));
  }

  /** Every field but those that count or list the history. */
  private List<Object> summary(Alerts alerts, int row) throws IOException {
    GenericRecord alert = decode(alerts.bytes(row));
    return alert.getSchema().getFields().stream()
        .filter(field -> !field.name().matches("nHistory|history|nWithdrawn|withdrawnIds"))
        .map(field -> alert.get(field.pos()))
        .toList();
  }

  @Test
  void twinsShareOneCopyOfTheirHistory() {
    List<Seen> curve =
        IntStream.range(0, 6000)
            .mapToObj(i -> new Seen(Ids.alertId(1 + i / 3000, i), 6e4, Band.G, DEC, i, 1, 0))
            .toList();
    Alerts alerts = build(curve, curve.subList(3000, 6000), true);
    assertThat(alerts.histories().length).isLessThan(3000 * DetectionCodec.MAX_BYTES);
    assertThat(alerts.length(2999)).isGreaterThan(3000 * 38);
  }

  @Test
  void aSlowRiseOutscoresAFlareAndAFlaggedBlipScoresLow() throws IOException {
    GenericRecord risen = lastOf(calmThen(day -> 200 * Math.max(0, day - 670)));
    GenericRecord flared = lastOf(calmThen(day -> day == 700 ? 9000 : 0));
    assertThat((float) risen.get("outburst")).isGreaterThan(0.5f);
    assertThat((float) flared.get("outburst")).isZero();
    assertThat((float) risen.get("score")).isGreaterThan(0.8f);
    List<Seen> blip = List.of(new Seen(Ids.alertId(1, 0), 6e4, Band.R, DEC, 250, 50, 4));
    assertThat((float) lastOf(blip).get("score")).isLessThan(0.2f);
  }

  @Test
  void aTwinHasThePrimarysOutburstAndScoresLessForBeingOffTheAnchor() throws IOException {
    List<Seen> curve = calmThen(day -> 200 * Math.max(0, day - 670));
    GenericRecord alone = lastOf(curve);
    Seen primary = curve.getLast();
    curve.add(new Seen(primary.id + 1, primary.mjd, Band.R, DEC + 1 / 3600.0, -900, 50, 0));
    assertThat(lastOf(curve).get("outburst")).isEqualTo(alone.get("outburst"));
    assertThat((float) lastOf(curve).get("score")).isLessThan((float) alone.get("score"));
  }

  @Test
  void aRecipeKeepsItsBytes() throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    for (int seed = 0; seed < 20; seed++) {
      List<Seen> curve = randomCurve(new Random(seed));
      Alerts alerts = build(curve, curve, true);
      IntStream.range(0, alerts.size()).forEach(row -> digest.update(alerts.bytes(row)));
    }
    List<Seen> rise = calmThen(day -> 40 * Math.max(0, day - 500));
    Alerts risen = build(rise, rise, false);
    IntStream.range(0, risen.size()).forEach(row -> digest.update(risen.bytes(row)));
    assertThat(HexFormat.of().formatHex(digest.digest()))
        .isEqualTo(SHA_256_OF_RECIPES.get(recipe.version() - 1));
  }

  @Test
  void aReaderOfAnySchemaReadsItsAlerts() throws IOException {
    List<Seen> curve = randomCurve(new Random(3));
    withdrawn = someOf(curve, new Random(3));
    byte[] bytes = build(curve, List.of(curve.getLast()), true).bytes(0);
    GenericRecord written = decode(bytes);
    for (Schema schema : AlertSchema.all(List.of()).stream().map(AlertSchema::avro).toList()) {
      GenericRecord read =
          new GenericDatumReader<GenericRecord>(recipe.schema().avro(), schema)
              .read(null, DecoderFactory.get().binaryDecoder(bytes, null));
      for (Schema.Field field : schema.getFields()) {
        assertThat(read.get(field.name()))
            .isEqualTo(
                written.hasField(field.name())
                    ? written.get(field.name())
                    : GenericData.get().getDefaultValue(field));
      }
    }
    assertThat(AlertSchema.of(recipe.schema().avro())).isSameAs(recipe.schema());
  }

  private void assertFollowsFormulas(GenericRecord alert, Seen seen, List<Seen> curve) {
    List<Seen> history = curve.stream().filter(s -> s.exposure() < seen.exposure()).toList();
    List<Seen> counted = recipe.version() > 2 ? primaries(history, seen.exposure()) : history;
    Comparator<Seen> byTime = Comparator.comparingDouble(Seen::mjd);
    List<Seen> earlier =
        counted.stream()
            .filter(s -> s.mjd <= seen.mjd)
            .sorted(recipe.version() > 2 ? byTime.thenComparing(STRONGEST_FIRST) : byTime)
            .toList();
    List<Seen> inBand =
        counted.stream().filter(s -> s.band == seen.band && Float.isFinite(s.flux)).toList();
    Seen primary = strongest(curve.stream().filter(s -> s.exposure() == seen.exposure()).toList());
    Seen now = recipe.version() > 2 ? primary : seen;
    assertThat(alert.get("alertId")).isEqualTo(seen.id);
    assertThat(alert.get("objectId")).isEqualTo(OBJECT);
    assertThat(alert.get("exposureId")).isEqualTo(seen.exposure());
    assertThat(alert.get("isPrimary")).isEqualTo(primary.id == seen.id);
    assertThat(alert.get("nHistory")).isEqualTo(history.size());
    assertThat(
            ((List<?>) alert.get("history")).stream().map(d -> ((GenericRecord) d).get(0)).toList())
        .isEqualTo(history.stream().map(Seen::id).toList());
    assertThat((long) (int) alert.get("nNights"))
        .isEqualTo(
            Stream.concat(counted.stream(), Stream.of(seen))
                .map(s -> Math.floor(s.mjd - 2.0 / 3))
                .distinct()
                .count());
    assertThat(alert.get("firstMjd"))
        .isEqualTo(earlier.isEmpty() ? seen.mjd : earlier.getFirst().mjd);
    assertThat(alert.get("daysSincePrevious"))
        .isEqualTo(earlier.isEmpty() ? Double.NaN : seen.mjd - earlier.getLast().mjd);
    assertThat((float) alert.get("separationArcsec"))
        .isCloseTo((float) (Math.abs(seen.dec - DEC) * 3600), within(0.001f));
    assertThat(alert.get("baselineFlux"))
        .isEqualTo((float) inBand.stream().mapToDouble(Seen::flux).average().orElse(Double.NaN));
    assertThat(alert.get("peakFlux"))
        .isEqualTo(
            (float)
                DoubleStream.concat(
                        inBand.stream().mapToDouble(Seen::flux), DoubleStream.of(now.flux))
                    .filter(Double::isFinite)
                    .max()
                    .orElse(Double.NaN));
    for (int days : new int[] {30, 180}) {
      assertThat(alert.get("rise" + days))
          .isEqualTo(
              earlier.stream()
                  .filter(s -> inBand.contains(s) && seen.mjd - s.mjd <= days)
                  .findFirst()
                  .map(s -> now.flux - s.flux)
                  .orElse(Float.NaN));
    }
    assertThat((float) alert.get("score")).isBetween(0f, 1f);
    if (recipe.version() > 2) {
      List<Long> ids =
          history.stream().filter(s -> isWithdrawn(s, seen.exposure())).map(Seen::id).toList();
      assertThat(alert.get("nWithdrawn")).isEqualTo(ids.size());
      assertThat(List.<Object>copyOf((List<?>) alert.get("withdrawnIds"))).isEqualTo(ids);
    }
    assertThat((float) alert.get("outburst")).isBetween(0f, 1f);
    if (recipe.version() > 1) {
      assertThat(alert.get("matchConfidence")).isEqualTo(seen.confidence() / 255f);
      assertThat(alert.get("riseRate")).isEqualTo(riseRate(now, earlier).orElse(null));
      assertThat(Stream.of("Mjd", "Band", "Flux").map(part -> alert.get("lastLimit" + part)))
          .containsOnlyNulls();
    }
  }

  private List<Seen> primaries(List<Seen> history, long asOf) {
    return history.stream()
        .filter(s -> !isWithdrawn(s, asOf))
        .collect(Collectors.groupingBy(Seen::exposure, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(RecipeTest::strongest)
        .toList();
  }

  private static Seen strongest(List<Seen> twins) {
    return twins.stream().min(Comparator.comparingDouble(s -> -s.strength())).orElseThrow();
  }

  private boolean isWithdrawn(Seen seen, long asOf) {
    return withdrawn.stream()
        .anyMatch(
            it ->
                it.exposureId() == seen.exposure()
                    && it.since() <= asOf
                    && it.chips().get(Ids.chipOf(Ids.keyOf(seen.id))));
  }

  /** The chips of a fifth of the detections, each from some later exposure on. */
  private static List<Withdrawal> someOf(List<Seen> curve, Random random) {
    List<Withdrawal> some = new ArrayList<>();
    for (Seen seen : curve) {
      if (random.nextInt(5) == 0) {
        BitSet chips = new BitSet();
        chips.set(Ids.chipOf(Ids.keyOf(seen.id)));
        some.add(new Withdrawal(seen.exposure(), chips, seen.exposure() + random.nextInt(1, 20)));
      }
    }
    return some;
  }

  private Optional<Float> riseRate(Seen seen, List<Seen> earlier) {
    List<Seen> latestFirst =
        (recipe.version() > 2 ? earlier : earlier.reversed())
            .stream()
                .sorted(Comparator.comparingDouble(s -> -s.mjd))
                .filter(
                    s -> seen.mjd - s.mjd > 0.5 && seen.mjd - s.mjd <= 30 && Float.isFinite(s.flux))
                .toList();
    return Stream.concat(
            latestFirst.stream().filter(s -> s.band == seen.band),
            latestFirst.stream().filter(_ -> recipe.version() < 4))
        .findFirst()
        .filter(s -> s.flux > 0 && seen.flux > 0 && Float.isFinite(seen.flux))
        .map(
            s ->
                (float) (2.5 * StrictMath.log10((double) seen.flux / s.flux) / (seen.mjd - s.mjd)));
  }

  /** Some exposures came late, some share a time, and some have a mistyped one. */
  private static List<Seen> withTimesOutOfOrder(List<Seen> curve, Random random) {
    double[] errors = {0, 0, 0, 0, -0.25, -0.25, -0.5, -3, -40, 10_000};
    Map<Long, Double> errorOfExposure = new HashMap<>();
    return curve.stream()
        .map(
            s -> {
              double error =
                  errorOfExposure.computeIfAbsent(
                      s.exposure(), _ -> errors[random.nextInt(errors.length)]);
              // Twins lie on different chips, so that one can be withdrawn without the other.
              long id = Ids.alertId(s.exposure(), Ids.key(Ids.sourceOf(Ids.keyOf(s.id)), 7));
              return new Seen(id, s.mjd + error, s.band, s.dec, s.flux, s.err, s.flags);
            })
        .toList();
  }

  /** 700 days of flicker about the template, with an extra flux by day. */
  private static List<Seen> calmThen(IntUnaryOperator extra) {
    List<Seen> curve = new ArrayList<>();
    for (int day = 4; day <= 700; day += 4) {
      float flux = (day % 8 == 0 ? 400 : -400) + extra.applyAsInt(day);
      curve.add(new Seen(Ids.alertId(day, 0), 6e4 + day, Band.R, DEC, flux, 50, 0));
    }
    return curve;
  }

  private GenericRecord lastOf(List<Seen> curve) throws IOException {
    return decode(build(curve, List.of(curve.getLast()), true).bytes(0));
  }

  private static List<Seen> randomCurve(Random random) {
    float[] odd = {Float.NaN, Float.POSITIVE_INFINITY, 0, -3};
    List<Seen> curve = new ArrayList<>();
    long exposure = random.nextBoolean() ? 0 : Ids.MAX_EXPOSURE - 500;
    double mjd = 61000;
    for (int visit = random.nextInt(30, 70); visit > 0; visit--) {
      exposure += random.nextInt(1, 5);
      mjd += random.nextBoolean() ? 0.25 : random.nextInt(30);
      Band band = Band.ofCode(random.nextInt(3));
      for (int twin = 0; twin == 0 || random.nextInt(4) == 0; twin++) {
        curve.add(
            new Seen(
                Ids.alertId(exposure, Ids.key(200, twin)),
                mjd,
                band,
                DEC + random.nextDouble(-2, 2) / 3600,
                random.nextInt(8) == 0 ? odd[random.nextInt(4)] : random.nextInt(-900, 3000),
                random.nextInt(8) == 0 ? odd[random.nextInt(4)] : 100,
                random.nextInt(4) == 0 ? random.nextInt() : 0));
      }
    }
    return curve;
  }

  private Alerts build(List<Seen> curve, List<Seen> wanted, boolean withHistory) {
    return build(records(curve), wanted, withHistory);
  }

  private Alerts build(CurveSource curve, List<Seen> wanted, boolean withHistory) {
    return recipe.build(
        wanted.stream().mapToLong(_ -> OBJECT).toArray(),
        wanted.stream().mapToLong(Seen::id).toArray(),
        curve,
        LastLimits.NONE,
        new Withdrawals(withdrawn),
        withHistory);
  }

  /** A curve that is only given in pages, and counts them. */
  private static final class Paged implements CurveSource, PagedCurve {
    private final List<Seen> curve;
    int reads;

    Paged(List<Seen> curve) {
      this.curve = curve;
    }

    @Override
    public int recordBytes() {
      return 0;
    }

    @Override
    public Optional<PagedCurve> read(int object, Curve into) {
      return Optional.of(this);
    }

    @Override
    public LightCurves page(long afterId, long throughExposure, int detections) {
      reads++;
      int first = Bisection.first(curve.size(), row -> curve.get(row).id > afterId);
      return records(
          curve.subList(first, curve.size()).stream()
              .limit(detections)
              .takeWhile(seen -> seen.exposure() <= throughExposure)
              .toList());
    }

    @Override
    public <T> T remembered(Record key, Supplier<T> reading) {
      return reading.get();
    }
  }

  private static LightCurves records(List<Seen> curve) {
    byte[] bytes = new byte[curve.size() * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (Seen s : curve) {
      Exposure one =
          new Exposure(
              s.exposure(),
              s.mjd,
              s.band,
              new int[] {Ids.keyOf(s.id)},
              new double[] {RA},
              new double[] {s.dec},
              new float[] {s.flux},
              new float[] {s.err},
              new int[] {s.flags});
      end = DetectionCodec.write(one, 0, bytes, end);
    }
    byte[] confidences = new byte[curve.size()];
    IntStream.range(0, curve.size())
        .forEach(row -> confidences[row] = (byte) curve.get(row).confidence());
    return new LightCurves(
        new long[] {OBJECT},
        Arrays.copyOf(bytes, end),
        new int[] {end},
        new int[] {curve.size()},
        new Matches(confidences, new int[0]),
        Optional.empty());
  }

  private GenericRecord decode(byte[] bytes) throws IOException {
    return new GenericDatumReader<GenericRecord>(recipe.schema().avro())
        .read(null, DecoderFactory.get().binaryDecoder(bytes, null));
  }

  private byte[] encode(GenericRecord alert) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new GenericDatumWriter<GenericRecord>(recipe.schema().avro())
        .write(alert, EncoderFactory.get().directBinaryEncoder(out, null));
    return out.toByteArray();
  }
}
