package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static skytile.table.FitsText.primary;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Util;
import skytile.table.FitsText;
import skytile.table.SegmentStream;
import skytile.table.parquet.ParquetTable;

/**
 * Every place where a format has free text. Each file has bare columns ra, dec, flux, fluxErr, mjd
 * and radius, and a row whose values settle nothing. A text has up to 50 ASCII characters, and no
 * quotes, commas or bars.
 */
final class TextPlaces {
  static final String NAMES = "ra,dec,flux,fluxErr,mjd,radius";
  static final String ROW = "1.5,0.5,3,4,61409,5";
  static final Map<String, Function<String, byte[]>> ALL = new LinkedHashMap<>();

  private static final double[] CELLS = {1.5, 0.5, 3, 4, 61409, 5};

  static {
    text("a title", "@\nN\nR\n");
    text("a comment above", "# first\n# @\n#\nN\nR\n");
    text("a comment below the header", "N\n# @\nR\n");
    text("a comment among rows", "N\nR\n# @\nR\n");
    text("a last comment", "N\nR\n# @");
    text("a cell of notes", "N,Notes\nR,\nR,@\n");
    text("a cell of units", "N,flux_unit\nR,@\n");
    ecsv("a description", "", ", description: '@'");
    ecsv("a column's meta", "", ", meta: {about: '@'}");
    ecsv("meta", "# meta: !!omap\n# - {about: '@'}\n", "");
    ecsv("deep meta", "# meta: {a: {b: [{c: [x, '@']}]}}\n", "");
    ecsv("a YAML comment", "# # @\n", "");
    ecsv("several lines", "# meta:\n#   about: |\n#     {first}\n#     @\n", "");
    fits("a COMMENT", it -> "COMMENT " + it);
    fits("a HISTORY", it -> "HISTORY " + it);
    fits("a value", it -> "ABOUT   = '" + it + "'");
    fits("a card's comment", it -> "ABOUT   = T / " + it);
    fits("a declaration's comment", it -> "TDISP3  = 'F9.3' / " + it);
    fits("a TCOMM", it -> "TCOMM6  = '" + it + "'");
    ALL.put("the primary header", it -> latin(primary("COMMENT " + it) + table("")));
    ALL.put(
        "a later image",
        it ->
            latin(
                primary("")
                    + table("")
                    + primary("PCOUNT  = 0|GCOUNT  = 1|COMMENT " + it)
                        .replace("SIMPLE  = T      ", "XTENSION= 'IMAGE'")));
    voTable("a DESCRIPTION", "<DESCRIPTION>{first}\n@</DESCRIPTION>");
    voTable("a long DESCRIPTION", "<DESCRIPTION>" + "word ".repeat(4000) + "@</DESCRIPTION>");
    voTable("CDATA", "<DESCRIPTION><![CDATA[@]]></DESCRIPTION>");
    voTable("an INFO", "<INFO name='about' value='x'>@</INFO>");
    voTable("a PARAM", "<GROUP><PARAM name='about' value='@'/></GROUP>");
    voTable("an XML comment", "<!-- @ -->");
    ipac("an IPAC comment", "\\ @");
    ipac("an IPAC keyword", "\\about = '@'");
    ALL.put("an Avro record's doc", it -> avro(it, "", ""));
    ALL.put("an Avro field's doc", it -> avro("", "word ".repeat(99) + it, ""));
    ALL.put("Avro's metadata", it -> avro("", "", it));
  }

  private TextPlaces() {}

  /** A Parquet file whose ra, dec and flux are bare, with one more note in its footer. */
  static byte[] parquet(String key, String value) throws IOException {
    byte[] file = Files.readAllBytes(ConversionTest.DECLARED.resolve("int16-flags.parquet"));
    MemorySegment bytes = MemorySegment.ofArray(file);
    int start = file.length - 8 - bytes.get(ParquetTable.LENGTH, file.length - 8L);
    FileMetaData footer = Util.readFileMetaData(new SegmentStream(bytes.asSlice(start)));
    footer.addToKey_value_metadata(new KeyValue(key).setValue(value));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(file, 0, start);
    Util.writeFileMetaData(footer, out);
    BytesUtils.writeIntLittleEndian(out, out.size() - start);
    out.write(file, 0, 4);
    return out.toByteArray();
  }

  static String table(String cards) {
    return FitsText.table(NAMES, cards, CELLS);
  }

  static byte[] latin(String file) {
    return file.getBytes(ISO_8859_1);
  }

  private static void text(String place, String file) {
    String filled = file.replace("R\n", ROW + "\n").replace("R,", ROW + ",");
    put(place, filled.replace("N\n", NAMES + "\n").replace("N,", NAMES + ","));
  }

  private static void put(String place, String file) {
    ALL.put(place, it -> file.replace("@", it).getBytes(UTF_8));
  }

  private static void ecsv(String place, String meta, String ofEach) {
    put(
        "ECSV: " + place,
        "# %ECSV 1.0\n# ---\n# datatype:\n"
            + NAMES.replaceAll("(\\w+),?", "# - {name: $1" + ofEach + "}\n")
            + meta
            + (NAMES + "\n" + ROW + "\n").replace(',', ' '));
  }

  private static void fits(String place, UnaryOperator<String> cards) {
    ALL.put("FITS: " + place, it -> latin(primary("") + table(cards.apply(it))));
  }

  private static void voTable(String place, String element) {
    put(
        "VOTable: " + place,
        "<VOTABLE><RESOURCE>%s<TABLE>%s<DATA><TABLEDATA><TR>%s</TR></TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"
            .formatted(
                element,
                NAMES.replaceAll("(\\w+),?", "<FIELD name='$1' datatype='double'/>"),
                ROW.replaceAll("([^,]+),?", "<TD>$1</TD>")));
  }

  private static void ipac(String place, String line) {
    String cells = "%9s".repeat(CELLS.length);
    put(
        place,
        String.join(
            "\n",
            line,
            cells.replace("%9s", "|%8s").formatted((Object[]) NAMES.split(",", -1)) + "|",
            "|  double".repeat(CELLS.length) + "|",
            cells.formatted((Object[]) ROW.split(",", -1)) + " \n"));
  }

  private static byte[] avro(String ofRecord, String ofField, String note) {
    String fields = NAMES.replaceAll("\\w+", "{'name':'$0','type':'double','doc':'@'}");
    Schema schema =
        new Schema.Parser()
            .parse(
                "{'type':'record','name':'R','doc':'%s','fields':[%s]}"
                    .formatted(ofRecord, fields.replace("@", ofField))
                    .replace('\'', '"'));
    GenericData.Record row = new GenericData.Record(schema);
    for (int at = 0; at < CELLS.length; at++) {
      row.put(at, CELLS[at]);
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (DataFileWriter<Object> file = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      file.setMeta("about", note).create(schema, out).append(row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
