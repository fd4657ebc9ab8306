package skytile.verify;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;
import skytile.client.Upload;

/** Reads a recorded upload as the HTTP interface defines its content. Every row must be valid. */
final class UploadBodies {
  private record Row(
      int key,
      double ra,
      double dec,
      float flux,
      float fluxErr,
      int flags,
      long columns,
      long inHistory) {}

  private static final Pattern BOUNDARY = Pattern.compile("(?i)^multipart/.*boundary=\"?([^\";]+)");
  private static final Pattern SAVED_UNITS = Pattern.compile("\\[(deg|ICRS|nJy)]");
  private static final Pattern NAME = Pattern.compile("(?i); *name=\"?([^\";\r]*)");

  private final List<SentChip> coverage = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final int[] rowsOfChip = new int[256];

  private final long exposureId;
  private final Map<String, String> types;
  private final List<String> inHistory;

  private UploadBodies(long exposureId, List<Orders.Declared> columns) {
    this.exposureId = exposureId;
    types =
        columns.stream().collect(Collectors.toMap(Orders.Declared::name, Orders.Declared::type));
    inHistory =
        columns.stream().filter(Orders.Declared::history).map(Orders.Declared::name).toList();
  }

  static SentExposure read(Note.Request request, Path file, List<Orders.Declared> columns)
      throws IOException {
    UploadBodies content = new UploadBodies(request.exposureId(), columns);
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
      Map<String, String> titles = new HashMap<>();
      for (NamedCsvRecord row : csv) {
        if (titles.isEmpty()) {
          for (String title : row.getHeader()) {
            titles.put(nameIn(title), title);
          }
        }
        rows.accept(
            name ->
                row.findField(titles.getOrDefault(name, name))
                    .filter(cell -> !cell.isBlank())
                    .map(String::strip)
                    .orElse(null));
      }
    }
  }

  /** A title may state the units that are saved, as "ra[deg][ICRS]" does. Nothing is converted. */
  private static String nameIn(String title) throws IOException {
    String name = SAVED_UNITS.matcher(title).replaceAll("");
    if (name.contains("[")) {
      throw new IOException("cannot check an upload with the column " + title);
    }
    return name;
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

  private void add(Function<String, @Nullable Object> cells, int chipOfPart) {
    int chip = (int) number(cells, "chip", chipOfPart);
    int key = chip << 20 | (int) number(cells, "source", rowsOfChip[chip]++);
    long id = exposureId << 28 | key;
    Function<String, @Nullable Object> own =
        name -> typed(cells.apply(name), Objects.requireNonNull(types.get(name)));
    rows.add(
        new Row(
            key,
            wrapped(number(cells, "ra", Double.NaN)),
            number(cells, "dec", Double.NaN),
            (float) number(cells, "flux", Double.NaN),
            (float) number(cells, "fluxErr", Double.NaN),
            (int) (long) number(cells, "flags", 0),
            DetectionDigest.ofColumns(id, types.keySet(), own),
            DetectionDigest.ofColumns(id, inHistory, own)));
  }

  private static @Nullable Object typed(@Nullable Object cell, String type) {
    if (cell == null || cell.toString().equalsIgnoreCase("nan")) {
      return null;
    }
    String text = cell.toString();
    return switch (type) {
      case "boolean" -> text.matches("(?i)true|t|1");
      case "int" -> new BigDecimal(text).intValueExact();
      case "long" -> new BigDecimal(text).longValueExact();
      case "float" -> cell instanceof Number it ? it.floatValue() : Float.parseFloat(text);
      default -> real(cell);
    };
  }

  private static double real(Object cell) {
    return cell instanceof Number it ? it.doubleValue() : Double.parseDouble(cell.toString());
  }

  /** A double holds the values of every core column exactly. */
  private static double number(
      Function<String, @Nullable Object> cells, String name, double absent) {
    Object cell = cells.apply(name);
    return cell == null ? absent : real(cell);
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
        coverage.stream().sorted(Comparator.comparingInt(SentChip::chip)).toList(),
        Optional.of(
            new SentColumns(
                types.keySet(),
                rows.stream().mapToLong(Row::columns).toArray(),
                rows.stream().mapToLong(Row::inHistory).toArray())));
  }
}
