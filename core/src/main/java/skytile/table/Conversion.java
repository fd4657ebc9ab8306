package skytile.table;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Column;
import skytile.table.Declaration.Aspect;
import skytile.world.BadInput;

/**
 * The one step from what a file declares about a column to the survey's own terms: ICRS degrees,
 * nanojanskys, MJD in TAI, and arcsec for a radius. Every format goes through it, for files,
 * uploads and watchlists alike. A declaration that bears on the field is converted or refused.
 */
public final class Conversion {
  /** For a value that is in the survey's terms already. */
  static final Conversion NONE = new Conversion();

  static final double MJD_ORIGIN = 2_400_000.5;
  private static final double EXACT_IN_FLOAT32 = 0x1p24;
  private static final Pattern ICRS = Pattern.compile("ICRS|ICRF");
  private static final Pattern FK5 =
      Pattern.compile("(EQ_)?FK5|J2000(\\.0*)?|C|CELESTIAL|EQUATORIAL");
  private static final Pattern J2000 = Pattern.compile("J?2000(\\.0*)?");
  private static final Pattern ON_EARTH = Pattern.compile("(TOP|GEO|LOCAL|UNKNOWN).*");

  /** As units these are plain, though prose has them in other senses. */
  private static final Pattern SHORT_FLUX_UNIT =
      Pattern.compile(
          "(?i)(?<!\\p{L})(count|cnts?|ph|phot|photon|ab|st|e|el|elec|w|mw)(?![\\p{L}0-9]|[-+][0-9])");

  private double scale = 1;
  private double offsetDays;
  private TimeScale timeScale = TimeScale.TAI;
  private String unit = "";
  private boolean isFloat32;
  private int signedBits = Long.SIZE;
  private List<String> nullTexts = List.of();
  private double[] nullNumbers = {};

  private Conversion() {}

  /**
   * @throws BadInput that names the column and the declaration, if that cannot be converted
   */
  Conversion(Field field, Declarations declared) {
    declared.agreed(
        Aspect.UNSUPPORTED, "", _ -> null, "holds %s, which is not read; " + plain(field));
    readStorage(declared.all(Aspect.TYPE), declared.all(Aspect.NULL));
    switch (field.quantity()) {
      case RA, DEC -> {
        readUnit(field, declared);
        checkFrame(declared);
        refuseUcd(declared, "pos\\.(gal|ecl|supergal|bodyrc)", field);
        refuseUcd(declared, field.quantity() == Field.RA ? "^pos.eq.dec" : "^pos.eq.ra", field);
      }
      case FLUX, FLUX_ERR -> {
        readUnit(field, declared);
        if (!declared.isStated(Aspect.UNIT)) {
          refuseUcd(declared, "phot\\.(mag|count)", field);
        }
      }
      case MJD -> {
        readUnit(field, declared);
        readTime(declared);
        refuseUcd(declared, "time\\.(start|end)", field);
      }
      case RADIUS -> {
        readUnit(field, declared);
        if (!declared.isStated(Aspect.UNIT)) {
          refuseUcd(declared, "^(phys[._](?!ang)|pos\\.distance)", field);
        }
      }
      default -> {}
    }
  }

  /** For a column that is kept as it is, so that only how it is stored matters. */
  static Conversion asStored(Table.Column column) {
    Function<Aspect, List<String>> stated =
        aspect ->
            column.declarations().stream()
                .filter(it -> it.aspect() == aspect)
                .map(Declaration::value)
                .toList();
    List<String> unsupported = stated.apply(Aspect.UNSUPPORTED);
    if (!unsupported.isEmpty()) {
      throw new BadInput(
          "column %s holds %s, which is not read; give plain numbers or booleans"
              .formatted(Row.quote(column.title()), Row.quote(unsupported.getFirst())));
    }
    Conversion conversion = new Conversion();
    conversion.readStorage(stated.apply(Aspect.TYPE), stated.apply(Aspect.NULL));
    return conversion;
  }

  /**
   * The same for one of a survey's own columns. A flux that states its unit is converted to nJy, or
   * to the unit in the column's declared name.
   *
   * @param isStrict false keeps what cannot be converted, as an earlier release did
   */
  static Conversion ofOwn(Table.Column source, Column declared, boolean isStrict) {
    Conversion conversion = asStored(source);
    List<Declaration> inName = NameDeclarations.of(Field.FLUX, declared.name());
    Double wanted = Units.scale(Field.FLUX, inName.isEmpty() ? "" : inName.getFirst().value());
    for (Declaration stated : source.declarations()) {
      if (stated.aspect() != Aspect.UNIT || wanted == null) {
        continue;
      }
      Double given = Units.scale(Field.FLUX, stated.value());
      boolean isReal =
          declared.type() == Column.Type.FLOAT || declared.type() == Column.Type.DOUBLE;
      if (given != null && isReal) {
        conversion.scale = given / wanted;
      } else if (isStrict
          && (given == null ? isOtherFlux(declared, stated) : given / wanted != 1)) {
        throw new BadInput(
            ("column %s is in %s, which is not converted for the survey's %s %s, and alerts give"
                    + " fluxes in nJy; convert it, or remove its unit to keep its numbers")
                .formatted(
                    Row.quote(source.title()),
                    Row.quote(stated.value()),
                    declared.type().label(),
                    declared.name()));
      }
    }
    return conversion;
  }

  private static boolean isOtherFlux(Column declared, Declaration unit) {
    FileText words = new FileText();
    words.add(unit.value());
    return declared.name().matches("(?i).*flux.*")
        && (SHORT_FLUX_UNIT.matcher(unit.value()).find()
            || words.findings().containsKey(Doubt.FLUX_UNIT)
            || words.findings().containsKey(Doubt.MAGNITUDES));
  }

  private static String plain(Field field) {
    return switch (field.quantity()) {
      case RA, DEC -> "give ICRS degrees";
      case FLUX, FLUX_ERR -> "give fluxes in nJy";
      case MJD -> "give the middle of the exposure as an MJD in TAI";
      case RADIUS -> "give an angle, with its unit";
      case NAME -> "give text";
      case BAND -> "give the band's letter";
      default -> "give whole numbers";
    };
  }

  private void readStorage(List<String> types, List<String> nulls) {
    for (String type : types) {
      switch (type) {
        case "float16", "float32" -> isFloat32 = true;
        case "int8", "int16", "int32" ->
            signedBits = Math.min(signedBits, Integer.parseInt(type.substring(3)));
        default -> {}
      }
    }
    nullTexts = nulls.stream().distinct().toList();
    nullNumbers =
        nullTexts.stream()
            .mapToDouble(Conversion::number)
            .map(marker -> isFloat32 ? (float) marker : marker)
            .toArray();
  }

  private void readUnit(Field field, Declarations declared) {
    scale =
        declared.agreed(
            Aspect.UNIT,
            1.0,
            name -> Units.scale(field, name),
            "is in %s, which is not a known unit of "
                + field.label()
                + "; convert it, or name its true unit");
    unit = declared.all(Aspect.UNIT).stream().findFirst().orElse("");
  }

  public static void checkFrame(Declarations declared) {
    String remedy = ", and only ICRS and FK5 at J2000 are read; convert it to ICRS";
    declared.agreed(
        Aspect.FRAME,
        true,
        frame -> (matches(ICRS, frame) || matches(FK5, frame)) ? true : null,
        "is in the frame %s" + remedy);
    List<String> frames = declared.all(Aspect.FRAME);
    if (frames.isEmpty() || !frames.stream().allMatch(frame -> matches(ICRS, frame))) {
      declared.agreed(
          Aspect.EQUINOX,
          true,
          equinox -> matches(J2000, equinox) ? true : null,
          "is for the equinox %s" + remedy);
    }
  }

  private void readTime(Declarations declared) {
    if (isFloat32) {
      throw declared.refuse(
          "is a 32-bit float, in which an mjd moves in steps of 5.6 minutes; write it in 64 bits");
    }
    if (declared.all(Aspect.TIME_SCALE).isEmpty() && !declared.all(Aspect.FITS_TIME).isEmpty()) {
      throw declared.refuse(
          "has no TIMESYS, and so is in UTC by the FITS standard, but in TAI by the survey's"
              + " custom; add TIMESYS, or say which with --unit mjd=UTC or --unit mjd=TAI");
    }
    timeScale = timeScaleOf(declared);
    declared.agreed(
        Aspect.TIME_PLACE,
        true,
        place -> matches(ON_EARTH, place) ? true : null,
        "has times at %s; give the time at the telescope");
    offsetDays =
        declared.agreed(
                Aspect.TIME_ORIGIN,
                MJD_ORIGIN,
                Conversion::julianDate,
                "may count from %s, which is not applied; if it holds MJDs, say --unit mjd=MJD")
            - MJD_ORIGIN;
  }

  static TimeScale timeScaleOf(Declarations declared) {
    return declared.agreed(
        Aspect.TIME_SCALE,
        TimeScale.TAI,
        TimeScale::named,
        "is in the time scale %s, and only TAI, UTC, TT and GPS are read; convert it to TAI");
  }

  private static @Nullable Double julianDate(String origin) {
    double date =
        switch (origin) {
          case "MJD-origin" -> MJD_ORIGIN;
          case "JD-origin" -> 0;
          default -> number(origin);
        };
    return Double.isFinite(date) ? date : null;
  }

  private static void refuseUcd(Declarations declared, String otherMeanings, Field field) {
    declared.agreed(
        Aspect.UCD,
        true,
        ucd -> Pattern.compile("(?i)" + otherMeanings).matcher(ucd).find() ? null : true,
        "has the UCD %s; " + plain(field));
  }

  private static boolean matches(Pattern pattern, String text) {
    return pattern.matcher(Declarations.upper(text)).matches();
  }

  /** NaN for text that is no number. VOTable allows hexadecimal integers. */
  public static double number(String text) {
    try {
      return text.startsWith("0x") ? (double) Long.decode(text) : Double.parseDouble(text);
    } catch (NumberFormatException notANumber) {
      return Double.NaN;
    }
  }

  /** Empty if none is declared. */
  String unit() {
    return unit;
  }

  double scale() {
    return scale;
  }

  /** Whether the values change by a factor. */
  boolean isScaled() {
    return scale != 1;
  }

  /** Whether the cell holds a value that the file declares to mean none. */
  boolean isNull(Row row, int slot) {
    if (nullNumbers.length == 0) {
      return false;
    } else if (row.isText(slot)) {
      return nullTexts.contains(row.text(slot));
    } else if (row.isDeclared(slot) && !row.isReal(slot) && Math.abs(row.real(slot)) >= 0x1p53) {
      // As doubles, a marker such as the least long would equal its neighbours.
      return nullTexts.stream().anyMatch(marker -> isLong(marker, row.integer(slot)));
    }
    for (double marker : nullNumbers) {
      if (row.real(slot) == marker) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLong(String text, long value) {
    return text.equals(Long.toString(value))
        || text.equalsIgnoreCase("0x" + Long.toHexString(value));
  }

  double real(Row row, int slot) {
    double value = row.real(slot) * scale;
    // Adding zero would turn -0.0 into 0.0, and positions are kept bit for bit.
    return timeScale.toTai(offsetDays == 0 ? value : value + offsetDays);
  }

  /** From here up, a real of this column may be a whole number that has lost digits. */
  double exactIntegers() {
    return isFloat32 ? EXACT_IN_FLOAT32 : 0x1p53;
  }

  long integer(Row row, int slot) {
    long value = row.integer(slot);
    if (isFloat32 && Math.abs((double) value) > EXACT_IN_FLOAT32) {
      throw new BadInput(value + " is too large to be exact in a 32-bit float");
    }
    return value;
  }

  /** The cell's bits, where the sign of a narrow integer is just the top one. */
  long bits(Row row, int slot) {
    long value = integer(row, slot);
    return signedBits < Long.SIZE && value < 0 && value >= -(1L << (signedBits - 1))
        ? value + (1L << signedBits)
        : value;
  }

  TimeScale timeScale() {
    return timeScale;
  }

  /** Such as " (x 57.3)" or " (from UTC)"; empty if the values are kept as they are. */
  String describe() {
    StringJoiner steps = new StringJoiner(", ", " (", ")").setEmptyValue("");
    if (isScaled()) {
      steps.add("x " + scale);
    }
    if (offsetDays != 0) {
      steps.add((offsetDays > 0 ? "+" : "") + offsetDays + " d");
    }
    if (timeScale != TimeScale.TAI) {
      steps.add("from " + timeScale);
    }
    return steps.toString();
  }
}
