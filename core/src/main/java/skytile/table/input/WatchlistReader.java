package skytile.table.input;

import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.regex.Pattern;
import skytile.table.Binding;
import skytile.table.ColumnNames;
import skytile.table.Field;
import skytile.table.FileFormat;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Sexagesimal;
import skytile.table.Table;
import skytile.world.BadInput;

/** Reads cones from a table in any format, within bounds that hold for input from anyone. */
public final class WatchlistReader {
  /** Takes a row, with NaN or "" for an empty cell. It may refuse it with a {@link BadInput}. */
  public interface Visitor {
    void cone(double raDeg, double decDeg, double radiusArcsec, String name);
  }

  private static final Pattern NO_RADIUS = Pattern.compile("(?i)^radius=(,|$)|,radius=(?=,|$)");

  private final Binding binding;
  private final double defaultRadiusArcsec;
  private String column = "";

  WatchlistReader(Binding binding, double defaultRadiusArcsec) {
    this.binding = binding;
    this.defaultRadiusArcsec = defaultRadiusArcsec;
  }

  /**
   * Shows the visitor the rows of every table in the file that has positions.
   *
   * @param defaultRadiusArcsec for rows that have none
   * @param withNames false leaves every name empty
   * @param maxRows how many the visitor takes, which bounds what the file may unpack to
   */
  public static void read(
      byte[] file,
      OptionalDouble defaultRadiusArcsec,
      boolean withNames,
      int maxRows,
      Visitor visitor) {
    read(file, Mapping.NONE, defaultRadiusArcsec, withNames, maxRows, visitor);
  }

  /** The same for a table of which the user has said more, as {@link #mapping} reads it. */
  public static void read(
      byte[] file,
      Mapping mapping,
      OptionalDouble defaultRadiusArcsec,
      boolean withNames,
      int maxRows,
      Visitor visitor) {
    ReadBudget budget = ReadBudget.ofPublicTable(maxRows);
    MemorySegment bytes = FileFormat.unpacked(MemorySegment.ofArray(file), budget);
    for (Table table :
        TableChoice.of(
            FileTables.open(bytes, mapping, budget),
            each -> KnownColumns.hasPositions(each, mapping),
            each -> ColumnNames.find(each.columns(), Field.LIMIT_FLUX) != Row.ABSENT,
            "remove it")) {
      Binding binding =
          Binding.ofColumns(table, withNames ? Field.OF_NAMED_CONE : Field.OF_CONE, mapping);
      if (!binding.has(Field.RADIUS) && defaultRadiusArcsec.isEmpty()) {
        throw ColumnNames.missing(
            table.columns(), "radius", "; add one, or give a default radius in arcsec");
      }
      WatchlistReader reader = new WatchlistReader(binding, defaultRadiusArcsec.orElse(Double.NaN));
      table.scan(binding.newRow(), row -> reader.visit(row, visitor));
    }
  }

  /**
   * What a user says of a watchlist.
   *
   * @param columns such as "ra=alpha,dec=delta", or empty. "radius=" says that there is none
   * @param units such as "ra=h,ICRS,radius=arcmin", or empty
   */
  public static Mapping mapping(String columns, String units) {
    String named = NO_RADIUS.matcher(columns).replaceFirst("");
    Map<Field, String> byField = Mapping.parse(named, Field.OF_NAMED_CONE);
    if (!named.equals(columns)) {
      BadInput.require(byField.put(Field.RADIUS, "") == null, "radius is given twice");
    }
    return new Mapping(byField, Mapping.parse(units, Field.OF_CONE), Map.of());
  }

  /** Whether a file's rows may take far more memory than its size suggests. */
  public static boolean mayBeCompressed(byte[] file) {
    return FileFormat.of(MemorySegment.ofArray(file)).mayBeCompressed();
  }

  /** Throws {@link BadInput} unless these are a cone. */
  public static void check(double raDeg, double decDeg, double radiusArcsec) {
    require(raDeg >= -360 && raDeg <= 720, "ra", raDeg, "from -360 to 720 degrees");
    require(Math.abs(decDeg) <= 90, "dec", decDeg, "from -90 to 90 degrees");
    boolean isRadius = radiusArcsec >= 0 && Double.isFinite(radiusArcsec);
    require(isRadius, "radius", radiusArcsec, "0 or more arcsec, and finite");
  }

  private static void require(boolean holds, String name, double value, String wanted) {
    if (!holds) {
      throw new BadInput(
          "%s is %s, but must be %s"
              .formatted(name, Double.isNaN(value) ? "empty" : value, wanted));
    }
  }

  void visit(Row row, Visitor visitor) {
    try {
      row.checkShape();
      double ra = angle(row, Field.RA);
      double dec = angle(row, Field.DEC);
      column = binding.nameOf(Field.RADIUS);
      double radius = binding.real(row, Field.RADIUS);
      column = binding.nameOf(Field.NAME);
      String name = binding.text(row, Field.NAME);
      // Decoders put this character for bytes that are not text in their encoding.
      if (name.indexOf('\ufffd') >= 0) {
        throw new BadInput(
            Row.quote(name)
                + " is not valid UTF-8; save the file in that encoding, and not in Windows-1252 or"
                + " Latin-1");
      }
      column = "";
      visitor.cone(ra, dec, Double.isNaN(radius) ? defaultRadiusArcsec : radius, name);
    } catch (BadInput.TooLarge e) {
      throw e;
    } catch (BadInput e) {
      throw new BadInput(row.fault("", column, String.valueOf(e.getMessage())).message());
    }
  }

  private double angle(Row row, Field field) {
    column = binding.nameOf(field);
    return row.isText(field.slot) && !binding.isEmpty(row, field)
        ? Sexagesimal.degrees(field, row.text(field.slot), binding.unitOf(field))
        : binding.real(row, field);
  }
}
