package skytile.alert;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Band;
import skytile.exposure.Column;

/**
 * The columns of an object's row: those of every survey, and then the survey's own. A column keeps
 * its index as more are declared. {@link ObjectWalk} defines the values.
 */
public final class ObjectSchema {
  public static final int OBJECT_ID = 0;
  public static final int RA = 1;
  public static final int DEC = 2;
  public static final int N_DETECTIONS = 3;
  static final int FIRST_MJD = 4;
  static final int LAST_MJD = 5;
  static final int N_NIGHTS = 6;
  static final int LAST_BAND = 7;
  static final int LAST_FLUX = 8;
  static final int SCORE = 9;
  static final int OUTBURST = 10;
  static final int RISE_30 = 11;
  static final int RISE_180 = 12;
  private static final int FIRST_OF_BANDS = 13;

  // Each band's columns, from its first.
  static final int COUNT = 0;
  static final int LAST = 1;
  static final int MIN = 2;
  static final int MAX = 3;
  static final int MEAN = 4;
  private static final int PER_BAND = 5;

  private static final List<ObjectColumn> COMMON = common();

  /** That of a survey which declares nothing. */
  public static final ObjectSchema PLAIN = of(List.of());

  private final List<Column> declared;
  private final List<ObjectColumn> columns;

  private ObjectSchema(List<Column> declared) {
    this.declared = List.copyOf(declared);
    columns = Stream.concat(COMMON.stream(), declared.stream().map(ObjectSchema::own)).toList();
  }

  public static ObjectSchema of(List<Column> declared) {
    return new ObjectSchema(declared);
  }

  public List<ObjectColumn> columns() {
    return columns;
  }

  public List<Column> declared() {
    return declared;
  }

  /** Letter case does not matter. */
  public OptionalInt indexOf(String name) {
    return IntStream.range(0, columns.size())
        .filter(index -> columns.get(index).name().equalsIgnoreCase(name))
        .findFirst();
  }

  /** Whether it follows from the id, and so is never stored. */
  public static boolean isPosition(int column) {
    return column == RA || column == DEC;
  }

  /** Another column that this one equals in most rows, since most objects are seen once. */
  public static OptionalInt likeOf(int column) {
    int part = (column - FIRST_OF_BANDS) % PER_BAND;
    if (column < COMMON.size() && part > LAST) {
      return OptionalInt.of(column - part + LAST);
    }
    return column == FIRST_MJD ? OptionalInt.of(LAST_MJD) : OptionalInt.empty();
  }

  static int ofBand(int bandCode, int part) {
    return FIRST_OF_BANDS + PER_BAND * bandCode + part;
  }

  static int sumOf(int bandCode) {
    return ObjectRows.FIRST_SUMS + 2 * bandCode;
  }

  static int unmeasuredOf(int bandCode) {
    return sumOf(bandCode) + 1;
  }

  static int ofDeclared(int number) {
    return COMMON.size() + number;
  }

  private static ObjectColumn own(Column column) {
    return new ObjectColumn(
        column.name(),
        ObjectColumn.Type.valueOf(column.type().name()),
        true,
        "",
        "",
        ofAlert(column.name()));
  }

  private static List<ObjectColumn> common() {
    List<ObjectColumn> all =
        new ArrayList<>(
            List.of(
                new ObjectColumn(
                    "objectId",
                    ObjectColumn.Type.LONG,
                    false,
                    "",
                    "meta.id;meta.main",
                    "The nested HEALPix index of the anchor, at order 29"),
                new ObjectColumn(
                    "ra",
                    ObjectColumn.Type.DOUBLE,
                    false,
                    "deg",
                    "pos.eq.ra;meta.main",
                    "The anchor's right ascension (ICRS)"),
                new ObjectColumn(
                    "dec",
                    ObjectColumn.Type.DOUBLE,
                    false,
                    "deg",
                    "pos.eq.dec;meta.main",
                    "The anchor's declination (ICRS)"),
                count("nDetections", "The number of detections that are not withdrawn"),
                new ObjectColumn(
                    "firstMjd",
                    ObjectColumn.Type.DOUBLE,
                    true,
                    "d",
                    "time.start",
                    "The time of the earliest detection (TAI)"),
                new ObjectColumn(
                    "lastMjd",
                    ObjectColumn.Type.DOUBLE,
                    true,
                    "d",
                    "time.end",
                    "The time of the latest detection (TAI)"),
                count("nNights", "The number of nights with a detection"),
                new ObjectColumn(
                    "lastBand",
                    ObjectColumn.Type.BAND,
                    true,
                    "",
                    "instr.bandpass",
                    "The band of the latest detection"),
                flux("lastFlux", "arith.diff", "The difference flux of the latest detection"),
                new ObjectColumn(
                    "score",
                    ObjectColumn.Type.FLOAT,
                    true,
                    "",
                    "stat.likelihood",
                    ofAlert("score")),
                new ObjectColumn(
                    "outburst",
                    ObjectColumn.Type.FLOAT,
                    true,
                    "",
                    "stat.likelihood",
                    ofAlert("outburst")),
                flux("rise30", "arith.diff", ofAlert("rise30")),
                flux("rise180", "arith.diff", ofAlert("rise180"))));
    for (Band band : Band.values()) {
      String b = band.letter();
      all.add(count("n_" + b, "The number of detections in " + b));
      all.add(flux("lastFlux_" + b, "arith.diff", "The flux of the latest detection in " + b));
      all.add(flux("minFlux_" + b, "stat.min", "The lowest measured flux in " + b));
      all.add(flux("maxFlux_" + b, "stat.max", "The highest measured flux in " + b));
      all.add(flux("meanFlux_" + b, "stat.mean", "The mean of the measured fluxes in " + b));
    }
    return List.copyOf(all);
  }

  private static ObjectColumn count(String name, String description) {
    return new ObjectColumn(name, ObjectColumn.Type.INT, false, "", "meta.number", description);
  }

  private static ObjectColumn flux(String name, String ucd, String description) {
    return new ObjectColumn(
        name, ObjectColumn.Type.FLOAT, true, "nJy", "phot.flux.density;" + ucd, description);
  }

  private static String ofAlert(String field) {
    return "The " + field + " of the newest primary alert that is not withdrawn";
  }
}
