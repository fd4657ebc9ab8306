package skytile.verify;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import de.siegmar.fastcsv.reader.CsvReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;
import skytile.client.Upload;

/** Reads a recorded upload as the HTTP interface defines its content. Every row must be valid. */
final class UploadBodies {
  private record Row(int key, double ra, double dec, float flux, float fluxErr, int flags) {}

  private static final Pattern BOUNDARY = Pattern.compile("(?i)^multipart/.*boundary=\"?([^\";]+)");
  private static final Pattern NAME = Pattern.compile("(?i); *name=\"?([^\";\r]*)");

  private final List<SentChip> coverage = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final int[] rowsOfChip = new int[256];

  private UploadBodies() {}

  static SentExposure read(Note.Request request, Path file) throws IOException {
    UploadBodies content = new UploadBodies();
    byte[] body = Files.readAllBytes(file);
    Matcher multipart = BOUNDARY.matcher(request.contentType());
    if (multipart.find()) {
      // This character set keeps every byte.
      String text = "\r\n" + new String(body, ISO_8859_1);
      String[] parts = text.split(Pattern.quote("\r\n--" + multipart.group(1)), -1);
      for (String part : List.of(parts).subList(1, parts.length - 1)) {
        content.addPart(part);
      }
    } else if (List.of(Upload.AVRO, Upload.CSV).contains(request.contentType())) {
      scan(body, cells -> content.add(cells, 0));
    } else {
      throw new IOException("cannot check an upload of " + request.contentType());
    }
    return content.sent(request);
  }

  private void addPart(String part) throws IOException {
    String[] headAndBody = part.split("\r\n\r\n", 2);
    Matcher head = NAME.matcher(headAndBody[0]);
    String name = head.find() ? head.group(1) : "";
    int chip = name.matches("[0-9]+") ? Integer.parseInt(name) : 0;
    scan(
        headAndBody[1].getBytes(ISO_8859_1),
        name.equals("coverage") ? this::cover : cells -> add(cells, chip));
  }

  /** A table of Avro or CSV. */
  private static void scan(byte[] table, Consumer<Function<String, @Nullable Object>> rows)
      throws IOException {
    var in = new ByteArrayInputStream(table);
    if (Arrays.mismatch(table, DataFileConstants.MAGIC) == DataFileConstants.MAGIC.length) {
      try (var avro = new DataFileStream<>(in, new GenericDatumReader<GenericRecord>())) {
        avro.forEach(row -> rows.accept(name -> row.hasField(name) ? row.get(name) : null));
      }
      return;
    }
    try (var csv = CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(in)) {
      csv.forEach(
          row ->
              rows.accept(
                  name ->
                      row.findField(name)
                          .filter(cell -> !cell.isBlank())
                          .map(Double::valueOf)
                          .orElse(null)));
    }
  }

  private void cover(Function<String, @Nullable Object> cells) {
    List<Double> corners = new ArrayList<>();
    for (int corner = 1; corner <= 4; corner++) {
      corners.add(wrapped(number(cells, "ra" + corner, Double.NaN)));
      corners.add(number(cells, "dec" + corner, Double.NaN));
    }
    float limitFlux = (float) number(cells, "limitFlux", Double.NaN);
    coverage.add(new SentChip((int) number(cells, "chip", 0), limitFlux, corners));
  }

  private static double wrapped(double ra) {
    double wrapped = ra >= 0 && ra < 360 ? ra : ra % 360 + (ra % 360 < 0 ? 360 : 0.0);
    return wrapped == 360 ? 0 : wrapped;
  }

  /** A double holds every column's values exactly. */
  private void add(Function<String, @Nullable Object> cells, int chipOfPart) {
    int chip = (int) number(cells, "chip", chipOfPart);
    rows.add(
        new Row(
            chip << 20 | (int) number(cells, "source", rowsOfChip[chip]++),
            wrapped(number(cells, "ra", Double.NaN)),
            number(cells, "dec", Double.NaN),
            (float) number(cells, "flux", Double.NaN),
            (float) number(cells, "fluxErr", Double.NaN),
            (int) (long) number(cells, "flags", 0)));
  }

  private static double number(
      Function<String, @Nullable Object> cells, String name, double absent) {
    return cells.apply(name) instanceof Number value ? value.doubleValue() : absent;
  }

  private SentExposure sent(Note.Request request) {
    rows.sort(Comparator.comparingInt(Row::key));
    float[] flux = new float[rows.size()];
    float[] fluxErr = new float[rows.size()];
    for (int i = 0; i < flux.length; i++) {
      flux[i] = rows.get(i).flux;
      fluxErr[i] = rows.get(i).fluxErr;
    }
    return new SentExposure(
        request.exposureId(),
        request.mjd(),
        request.band(),
        rows.stream().mapToInt(Row::key).toArray(),
        rows.stream().mapToDouble(Row::ra).toArray(),
        rows.stream().mapToDouble(Row::dec).toArray(),
        flux,
        fluxErr,
        rows.stream().mapToInt(Row::flags).toArray(),
        coverage.stream().sorted(Comparator.comparingInt(SentChip::chip)).toList());
  }
}
