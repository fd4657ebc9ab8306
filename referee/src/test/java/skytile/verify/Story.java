package skytile.verify;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.client.Client.SavedExposure;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.coverage.LastLimits;
import skytile.exposure.Coverage;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Withdrawals;
import skytile.sky.Healpix;
import skytile.survey.ForVerifier;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;

/** What clients would see of a flawless cluster, in a form that a test can falsify. */
final class Story {
  static final int EXPOSURES = 18;

  private static final Schema DETECTION =
      Recipe.of(Recipe.NEWEST).schema().avro().getField("detection").schema();
  private static final Schema BUILT = Recipe.of(3).schema().avro();

  /** The fields of recipe 3 that are taken from the server's builder. */
  private static final List<String> SUMMARY =
      List.of(
          """
          nNights firstMjd daysSincePrevious separationArcsec baselineFlux peakFlux rise30 rise180
          riseRate nWithdrawn withdrawnIds\
          """
              .split("\\s"));

  private static final Schema OF_RECIPE_1 = schema(1);
  private static final Schema OF_RECIPE_2 = schema(2);
  private static final Schema OF_RECIPE_3 = schema(3);

  record Attempt(Upload upload, int status) {}

  record Stream(Subscription asked, List<GenericRecord> alerts) {}

  final List<Attempt> attempts = new ArrayList<>();
  final List<SavedExposure> register = new ArrayList<>();
  final List<GenericRecord> alerts = new ArrayList<>();
  final List<Stream> streams = new ArrayList<>();
  final List<ObjectNode> lookUps = new ArrayList<>();
  long waitMillis = 100;
  long outageMillis;

  private final Map<Long, List<GenericRecord>> curves = new TreeMap<>();
  private final ReferenceCatalog recipe1 = new ReferenceCatalog(2);
  private final List<Exposure> past = new ArrayList<>();
  private KnownObjects known = KnownObjects.NONE;
  private long nowMillis;

  private final long lastOfRecipe1;

  Story(long seed) {
    this(seed, 0);
  }

  /** Of a survey that was upgraded after this exposure, and again three exposures later. */
  Story(long seed, long lastOfRecipe1) {
    this.lastOfRecipe1 = lastOfRecipe1;
    SimulatedSurvey survey = new SimulatedSurvey(new SurveyPlan(seed, 50, 1, 0, 6, 1, true));
    for (long id = 1; id <= EXPOSURES; id++) {
      Exposure exposure = survey.observe(id).exposure();
      exposure = id <= lastOfRecipe1 || id % 5 == 0 ? exposure.with(Coverage.NONE) : exposure;
      String band = exposure.band().letter();
      byte[] body =
          ExposureWriter.write(id % 2 == 0 ? UploadFormat.AVRO : UploadFormat.CSV, exposure);
      Upload rows =
          new Upload(id, exposure.mjd(), band, id % 2 == 0 ? Upload.AVRO : Upload.CSV, body);
      attempts.add(
          new Attempt(
              exposure.coverage().isEmpty()
                  ? rows
                  : rows.withCoverage(ExposureWriter.write(exposure.coverage())),
              201));
      int recipe = recipeOf(id);
      register.add(new SavedExposure(id, exposure.mjd(), band, exposure.size(), List.of(), recipe));
      if (recipe == 1) {
        publish(exposure, byRecipe1(exposure), OF_RECIPE_1);
      } else {
        Decision decision = Association.prepare(exposure, 2, recipe).decide(known);
        publish(exposure, decision, recipe == 2 ? OF_RECIPE_2 : OF_RECIPE_3);
      }
    }
    streams.add(new Stream(Subscription.live(), alerts));
  }

  /** An upgraded survey has three exposures of each recipe between the first and the newest. */
  private int recipeOf(long id) {
    long later = lastOfRecipe1 == 0 ? Recipe.NEWEST : Math.ceilDiv(id - lastOfRecipe1, 3);
    return Math.clamp(1 + later, 1, Recipe.NEWEST);
  }

  /** The index of an alert in mid-stream that has no twin, and a history of two or more. */
  int deepAlert() {
    return IntStream.range(0, alerts.size())
        .filter(i -> history(alerts.get(i)).size() > 1)
        .filter(i -> !alerts.get(i).get("objectId").equals(alerts.get(i + 1).get("objectId")))
        .filter(i -> !alerts.get(i).get("objectId").equals(alerts.get(i - 1).get("objectId")))
        .findFirst()
        .orElseThrow();
  }

  /** The first of two alerts of one object in one exposure, with a history. */
  int deepTwins() {
    return IntStream.range(0, alerts.size() - 1)
        .filter(i -> history(alerts.get(i)).size() > 1)
        .filter(i -> alerts.get(i).get("objectId").equals(alerts.get(i + 1).get("objectId")))
        .findFirst()
        .orElseThrow();
  }

  /** Adds a right look-up of an object, and returns its limits. */
  ArrayNode lookUp(long object, int asOf) {
    ObjectNode answer =
        JsonNodeFactory.instance.objectNode().put("objectId", "" + object).put("asOf", asOf);
    ArrayNode limits = answer.putArray("limits");
    for (Exposure visit : past.subList(0, asOf)) {
      limitOf(visit, object, curves.getOrDefault(object, List.of()))
          .ifPresent(
              flux ->
                  limits
                      .addObject()
                      .put("exposureId", visit.id())
                      .put("mjd", visit.mjd())
                      .put("band", visit.band().letter())
                      .put("limitFlux", (float) flux));
    }
    lookUps.add(answer);
    return limits;
  }

  static List<?> history(GenericRecord alert) {
    return (List<?>) alert.get("history");
  }

  static GenericRecord with(GenericRecord record, String field, Object value) {
    return new GenericRecordBuilder((GenericData.Record) record).set(field, value).build();
  }

  Audit audit(Path dir) throws IOException {
    try (Recorder recorder = new Recorder(dir, () -> Instant.ofEpochMilli(nowMillis))) {
      for (Attempt attempt : attempts) {
        IntConsumer answer = recorder.sending(attempt.upload);
        answer.accept(attempt.status);
      }
      for (int i = 0; i < streams.size(); i++) {
        nowMillis = 0;
        try (StreamRecording recording = recorder.tape("s" + i, streams.get(i).asked)) {
          recording.write(new StreamEvent.Progress(0));
          nowMillis = waitMillis;
          for (GenericRecord alert : streams.get(i).alerts) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            new GenericDatumWriter<>(alert.getSchema())
                .write(alert, EncoderFactory.get().directBinaryEncoder(bytes, null));
            recording.write(
                new StreamEvent.Alert(
                    (Long) alert.get("alertId"), alert.getSchema(), bytes.toByteArray()));
          }
        }
      }
      recorder.outage(Instant.EPOCH, Instant.ofEpochMilli(outageMillis));
      lookUps.forEach(recorder::lookedUp);
      recorder.register(register);
    }
    return Audit.of(dir, 2);
  }

  /** The server no longer decides by recipe 1, so these decisions are the verifier's own. */
  private Decision byRecipe1(Exposure exposure) {
    SentExposure sent = ForVerifier.sent(exposure);
    ReferenceCatalog.Assignment assignment = recipe1.associate(sent, 1);
    recipe1.append(sent, assignment);
    return Decision.ofRecipe1(
        Arrays.stream(assignment.objects()).mapToLong(object -> object.id).toArray());
  }

  private static Schema schema(int recipe) {
    SchemaBuilder.FieldAssembler<Schema> fields =
        SchemaBuilder.record("Alert")
            .fields()
            .requiredLong("alertId")
            .requiredLong("objectId")
            .requiredLong("exposureId")
            .name("detection")
            .type(DETECTION)
            .noDefault()
            .requiredBoolean("isPrimary")
            .requiredInt("nHistory")
            .requiredFloat("score");
    if (recipe >= 2) {
      fields =
          fields
              .optionalFloat("matchConfidence")
              .optionalDouble("lastLimitMjd")
              .optionalString("lastLimitBand")
              .optionalFloat("lastLimitFlux");
    }
    for (String name : recipe == 3 ? SUMMARY : List.<String>of()) {
      fields = fields.name(name).type(BUILT.getField(name).schema()).noDefault();
    }
    return fields.name("history").type().array().items(DETECTION).noDefault().endRecord();
  }

  private void publish(Exposure exposure, Decision decision, Schema schema) {
    known = KnownObjects.sum(List.of(known, KnownObjects.addedBy(exposure, decision)));
    long[] objects = decision.objectIds();
    Comparator<Integer> strongest =
        Comparator.comparingDouble(
            row -> -Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]));
    List<Integer> rows =
        IntStream.range(0, objects.length)
            .boxed()
            .sorted(comparingLong(row -> objects[row]))
            .toList();
    for (int row : rows) {
      List<GenericRecord> history = List.copyOf(curves.getOrDefault(objects[row], List.of()));
      int primary =
          rows.stream()
              .filter(other -> objects[other] == objects[row])
              .min(strongest)
              .orElseThrow();
      GenericRecordBuilder alert =
          new GenericRecordBuilder(schema)
              .set("alertId", exposure.alertId(row))
              .set("objectId", objects[row])
              .set("exposureId", exposure.id())
              .set("detection", detection(exposure, row))
              .set("isPrimary", row == primary)
              .set("nHistory", history.size())
              .set("score", 0.5f)
              .set("history", history);
      if (!schema.equals(OF_RECIPE_1)) {
        alert.set("matchConfidence", Byte.toUnsignedInt(decision.confidences()[row]) / 255f);
        setLastLimit(alert, objects[row], history);
      }
      if (schema.equals(OF_RECIPE_3)) {
        List<GenericRecord> curve = new ArrayList<>(history);
        rows.stream()
            .filter(twin -> objects[twin] == objects[row])
            .forEach(twin -> curve.add(detection(exposure, twin)));
        GenericRecord built = build(objects[row], exposure.alertId(row), curve);
        SUMMARY.forEach(name -> alert.set(name, built.get(name)));
        alert.set("score", built.get("score"));
      }
      alerts.add(alert.build());
    }
    past.add(exposure);
    rows.forEach(
        row ->
            curves
                .computeIfAbsent(objects[row], _ -> new ArrayList<>())
                .add(detection(exposure, row)));
  }

  private GenericRecord build(long object, long alertId, List<GenericRecord> curve) {
    try {
      ByteArrayOutputStream records = new ByteArrayOutputStream();
      for (GenericRecord detection : curve) {
        new GenericDatumWriter<>(DETECTION)
            .write(detection, EncoderFactory.get().directBinaryEncoder(records, null));
      }
      long[] ids = {object};
      LightCurves curves =
          LightCurves.ofRecipe1(ids, records.toByteArray(), new int[] {records.size()});
      byte[] alert =
          Recipe.of(recipeOf(Ids.exposureOf(alertId)))
              .build(ids, new long[] {alertId}, curves, LastLimits.NONE, Withdrawals.NONE, false)
              .bytes(0);
      return new GenericDatumReader<GenericRecord>(BUILT)
          .read(null, DecoderFactory.get().binaryDecoder(alert, null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void setLastLimit(GenericRecordBuilder alert, long object, List<GenericRecord> history) {
    for (Exposure visit : past.reversed()) {
      OptionalDouble limit = limitOf(visit, object, history);
      if (limit.isPresent()) {
        alert
            .set("lastLimitMjd", visit.mjd())
            .set("lastLimitBand", visit.band().letter())
            .set("lastLimitFlux", (float) limit.getAsDouble());
        return;
      }
    }
  }

  private static OptionalDouble limitOf(Exposure visit, long object, List<GenericRecord> curve) {
    return curve.stream().anyMatch(it -> it.get("mjd").equals(visit.mjd()))
        ? OptionalDouble.empty()
        : visit.coverage().limitAt(Healpix.centreVector(object));
  }

  private static GenericRecord detection(Exposure exposure, int row) {
    return new GenericRecordBuilder(DETECTION)
        .set("detectionId", exposure.alertId(row))
        .set("mjd", exposure.mjd())
        .set(
            "band",
            new GenericData.EnumSymbol(
                DETECTION.getField("band").schema(), exposure.band().letter()))
        .set("ra", exposure.ra()[row])
        .set("dec", exposure.dec()[row])
        .set("flux", exposure.flux()[row])
        .set("fluxErr", exposure.fluxErr()[row])
        .set("flags", exposure.flags()[row])
        .build();
  }
}
