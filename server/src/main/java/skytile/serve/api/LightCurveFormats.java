package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongPredicate;
import java.util.stream.Gatherer;
import java.util.stream.Stream;
import skytile.alert.AlertJson;
import skytile.coverage.UpperLimit;
import skytile.exposure.Band;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.exposure.Magnitudes;
import skytile.publish.lookup.Lookups.LightCurve;
import skytile.serve.api.VoTable.Column;
import skytile.serve.http.Json;
import skytile.sky.Healpix;
import skytile.sky.Position;

/** A light curve as JSON, CSV and VOTable. Its limits are present if they were asked for. */
final class LightCurveFormats {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("detectionId", "long", "", "meta.id;meta.main"),
          new Column("exposureId", "long", "", "meta.id;obs.exposure"),
          new Column("mjd", "double", "d", "time.epoch"),
          new Column("band", "char", "", "instr.bandpass"),
          new Column("ra", "double", "deg", "pos.eq.ra;meta.main"),
          new Column("dec", "double", "deg", "pos.eq.dec;meta.main"),
          new Column("flux", "float", "nJy", "phot.flux.density;arith.diff"),
          new Column("fluxErr", "float", "nJy", "stat.error;phot.flux.density"),
          new Column("flags", "long", "", "meta.code.qual"),
          new Column("mag", "float", "mag", "phot.mag;arith.diff"),
          new Column("magErr", "float", "mag", "stat.error;phot.mag"),
          new Column("withdrawn", "boolean", "", "meta.code.status"));

  private static final List<Column> LIMIT_COLUMNS =
      List.of(
          new Column("limitFlux", "float", "nJy", "phot.flux.density;stat.max"),
          new Column("limitMag", "float", "mag", "phot.mag;stat.min"));

  private static final int EXPOSURE_COLUMN = 1;

  private LightCurveFormats() {}

  /** Nothing is closed after a failure, since that would make a part look like the whole. */
  static void json(
      LightCurve curve,
      Stream<byte[]> pages,
      LongPredicate isWithdrawn,
      Optional<List<UpperLimit>> limits,
      OutputStream out)
      throws IOException {
    Position anchor = Healpix.centre(curve.objectId());
    JsonGenerator json = Json.MAPPER.createGenerator(out);
    json.writeStartObject();
    json.writeStringField("objectId", Long.toString(curve.objectId()));
    json.writeNumberField("ra", anchor.raDeg());
    json.writeNumberField("dec", anchor.decDeg());
    json.writeNumberField("asOf", curve.asOf());
    json.writeArrayFieldStart("detections");
    for (Iterator<byte[]> page = pages.iterator(); page.hasNext(); ) {
      AlertJson.writeDetections(json, curve.layout(), page.next(), isWithdrawn);
    }
    json.writeEndArray();
    if (limits.isPresent()) {
      json.writeArrayFieldStart("limits");
      for (UpperLimit limit : limits.get()) {
        json.writeStartObject();
        json.writeNumberField("exposureId", limit.exposureId());
        json.writeNumberField("mjd", limit.mjd());
        json.writeStringField("band", limit.band().letter());
        json.writeNumberField("limitFlux", limit.limitFlux());
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    json.writeEndObject();
    json.close();
  }

  static void csv(
      LightCurve curve,
      Stream<byte[]> pages,
      LongPredicate isWithdrawn,
      Optional<List<UpperLimit>> limits,
      OutputStream out)
      throws IOException {
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out, UTF_8);
    csv.writeRecord(columns(curve.layout(), limits).stream().map(Column::name).toList());
    table(curve.layout(), pages, isWithdrawn, limits).forEach(csv::writeRecord);
    csv.close();
  }

  static void voTable(
      LightCurve curve,
      Stream<byte[]> pages,
      LongPredicate isWithdrawn,
      Optional<List<UpperLimit>> limits,
      OutputStream out) {
    Iterator<List<String>> rows = table(curve.layout(), pages, isWithdrawn, limits).iterator();
    VoTable.write(
        out,
        VoTable.Version.V1_4,
        "object_" + curve.objectId(),
        columns(curve.layout(), limits),
        rows,
        false,
        "");
  }

  private static List<Column> columns(DetectionLayout layout, Optional<List<UpperLimit>> limits) {
    List<Column> columns = new ArrayList<>(COLUMNS);
    for (DetectionLayout.Field field : layout.fields()) {
      columns.add(new Column(field.column().name(), field.column().type().label(), "", ""));
    }
    limits.ifPresent(_ -> columns.addAll(LIMIT_COLUMNS));
    return columns;
  }

  /** Detections and limits together, by rising exposure. */
  private static Stream<List<String>> table(
      DetectionLayout layout,
      Stream<byte[]> pages,
      LongPredicate isWithdrawn,
      Optional<List<UpperLimit>> limits) {
    Stream<List<String>> detections = pages.flatMap(page -> rows(layout, page, isWithdrawn));
    if (limits.isEmpty()) {
      return detections;
    }
    return detections.gather(
        Gatherer.<List<String>, Queue<UpperLimit>, List<String>>ofSequential(
            () -> new ArrayDeque<>(limits.get()),
            (left, row, out) -> {
              long exposureId = Long.parseLong(row.get(EXPOSURE_COLUMN));
              while (!left.isEmpty() && left.element().exposureId() < exposureId) {
                out.push(row(layout, left.remove()));
              }
              return out.push(Stream.concat(row.stream(), Stream.of("", "")).toList());
            },
            (left, out) -> left.forEach(limit -> out.push(row(layout, limit)))));
  }

  private static List<String> row(DetectionLayout layout, UpperLimit limit) {
    List<String> row = new ArrayList<>(Collections.nCopies(COLUMNS.size() + layout.size(), ""));
    row.set(EXPOSURE_COLUMN, Long.toString(limit.exposureId()));
    row.set(EXPOSURE_COLUMN + 1, Double.toString(limit.mjd()));
    row.set(EXPOSURE_COLUMN + 2, limit.band().letter());
    row.set(COLUMNS.size() - 1, "false"); // a withdrawn chip gives no limit
    row.add(measured(limit.limitFlux()));
    row.add(measured((float) Magnitudes.of(limit.limitFlux())));
    return row;
  }

  private static Stream<List<String>> rows(
      DetectionLayout layout, byte[] records, LongPredicate isWithdrawn) {
    return Stream.iterate(layout.reader(records), DetectionLayout.Reader::next, same -> same)
        .map(
            detection -> {
              List<String> row = new ArrayList<>(coreCells(detection));
              row.add(Boolean.toString(isWithdrawn.test(detection.id())));
              for (int at = 0; at < layout.size(); at++) {
                row.add(
                    detection.isMeasured(at)
                        ? layout.column(at).type().toText(detection.bits(at))
                        : "");
              }
              return row;
            });
  }

  private static List<String> coreCells(DetectionCodec.Reader detection) {
    return List.of(
        Long.toString(detection.id()),
        Long.toString(Ids.exposureOf(detection.id())),
        Double.toString(detection.mjd()),
        Band.ofCode(detection.bandCode()).letter(),
        Double.toString(detection.ra()),
        Double.toString(detection.dec()),
        measured(detection.flux()),
        measured(detection.fluxErr()),
        Integer.toUnsignedString(detection.flags()),
        measured((float) Magnitudes.of(detection.flux())),
        measured((float) Magnitudes.errorOf(detection.flux(), detection.fluxErr())));
  }

  private static String measured(float value) {
    return Float.isFinite(value) ? Float.toString(value) : "";
  }
}
