package skytile.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.table.Table.Parameter;
import skytile.world.BadInput;

/**
 * Where each {@link Field} of a table's rows comes from, a column or a constant, and the {@link
 * Conversion} that its values go through.
 */
public final class Binding {
  private static final int FIELDS = Field.values().length;
  private static final List<Field> MAY_BE_CONSTANT =
      List.of(Field.CHIP, Field.EXPOSURE_ID, Field.MJD, Field.BAND);

  private final Table table;
  private final Mapping mapping;
  private final List<Declaration> tableWide;

  /** A slot for each field, and then one for each field's mask. */
  private final int[] columns = new int[2 * FIELDS];

  private final Conversion[] conversions = new Conversion[FIELDS];
  private final Map<Field, Column> sources = new EnumMap<>(Field.class);
  private final Map<Field, Declarations> declarations = new EnumMap<>(Field.class);
  private final Map<Field, String> constants = new EnumMap<>(Field.class);

  /** Such as "source." if the positions are nested: other fields may then lie beside them. */
  private String nesting = "";

  private DeclaredBinding declared = DeclaredBinding.none(columns);

  /** Those of the fields and the survey's own columns, and then those that the defaults watch. */
  private final IntArrayList slots = new IntArrayList();

  private @Nullable Defaults defaults;
  private boolean isOfCones;

  private Binding(Table table, Mapping mapping) {
    this.table = table;
    if (ColumnNames.isExport(table.columns())) {
      this.mapping = mapping.ofSavedValues();
    } else if (ColumnNames.isOurOwn(table.columns()) && !mapping.surveyUnits().isOfRelease50()) {
      this.mapping = mapping.with(SurveyUnits.SAVED);
    } else {
      this.mapping = mapping;
    }
    tableWide = Declarations.tableWide(table.metadata());
    Arrays.fill(columns, Row.ABSENT);
    Arrays.fill(conversions, Conversion.NONE);
    int ra = KnownColumns.findRa(table, mapping);
    if (ra != Row.ABSENT) {
      String name = table.columns().get(ra).name();
      nesting = name.substring(0, name.lastIndexOf('.') + 1);
    }
  }

  /**
   * Binds an upload's table. An alias stands in only for a column that must be there, so that an
   * extra column never changes what a valid request means.
   */
  public static Binding ofRequest(Table table, Mapping mapping) {
    return ofColumns(table, Field.OF_DETECTION, mapping);
  }

  public static Binding ofCoverage(Table table, Mapping mapping) {
    return new Binding(table, mapping).withCoverage();
  }

  /** The same for a file's table, which may also give the id or the time of its exposure. */
  public static Binding ofCoverageFile(
      Table table, Mapping mapping, Map<Field, String> pathValues) {
    Binding binding = new Binding(table, mapping);
    for (Field field : List.of(Field.EXPOSURE_ID, Field.MJD)) {
      int column = binding.findLikeDetections(field);
      if (column != Row.ABSENT) {
        binding.bindColumn(field, column);
      } else if (mapping.values().containsKey(field)) {
        binding.constants.put(field, mapping.values().get(field));
      } else {
        binding.bindConstant(field, Optional.ofNullable(pathValues.get(field)));
      }
    }
    return binding.withCoverage();
  }

  /** The column that the user names for detections, if this table has it too, or else the usual. */
  private int findLikeDetections(Field field) {
    String mapped = mapping.columns().get(field);
    if (mapped == null) {
      return find(field);
    }
    int column = mapped.isEmpty() ? Row.ABSENT : ColumnNames.find(table.columns(), mapped);
    return column == Row.ABSENT && field == Field.CHIP ? find(field) : column;
  }

  private Binding withCoverage() {
    for (Field field : Field.OF_COVERAGE) {
      int column = findLikeDetections(field);
      if (column == Row.ABSENT) {
        throw ColumnNames.missing(table.columns(), field.label(), "");
      }
      bindColumn(field, column);
    }
    // A unit on only some of the corners leaves the others in doubt.
    for (Field one : Field.CORNERS) {
      for (Field other : Field.CORNERS) {
        checkPaired(one, other);
      }
    }
    return with(DeclaredBinding.none(columns));
  }

  public static Binding ofColumns(Table table, List<Field> fields, Mapping mapping) {
    return bind(table, fields, mapping).withOwnColumns();
  }

  /** Binds cones, and beside them the columns that have these numbers. */
  public static Binding ofCatalog(Table table, Mapping mapping, int... kept) {
    Binding binding = bind(table, Field.OF_CONE, mapping);
    return binding.with(DeclaredBinding.at(table, kept, binding.columns));
  }

  private static Binding bind(Table table, List<Field> fields, Mapping mapping) {
    Binding binding = new Binding(table, mapping);
    binding.isOfCones = fields.contains(Field.RADIUS);
    for (Field field : fields) {
      String mapped = mapping.columns().get(field);
      if (field == Field.RADIUS && "".equals(mapped)) {
        continue;
      }
      int column =
          mapped == null && (field.isRequired() || binding.isOfCones)
              ? binding.find(field)
              : ColumnNames.find(table.columns(), mapped == null ? field.label() : mapped);
      if (column != Row.ABSENT) {
        binding.bindColumn(field, column);
      } else if (field.isRequired() || mapped != null) {
        throw ColumnNames.missing(
            table.columns(),
            mapped == null ? field.label() : Row.quote(mapped),
            binding.isOfCones ? "; name it with watchlistColumns=" + field.label() + "=NAME" : "");
      }
    }
    return binding.withPairs().withPairedUnits();
  }

  /**
   * Binds a file's table. A field comes from the first that gives it of: the user's mapping, a
   * column, the table's parameters, the file's path, and the parameters of the whole file.
   */
  public static Binding ofFile(Table table, Mapping mapping, Map<Field, String> pathValues) {
    return ofFile(table, mapping, pathValues, Field.OF_FILE);
  }

  /** The same for only these fields, whatever is wrong with the others. */
  public static Binding ofFile(
      Table table, Mapping mapping, Map<Field, String> pathValues, List<Field> fields) {
    Binding binding = new Binding(table, mapping);
    for (Field field : fields) {
      int column = binding.findMapped(field);
      String given = mapping.values().get(field);
      if (column != Row.ABSENT && given != null) {
        throw new BadInput(
            "%s is given as an option, but the column %s holds it; leave the option out"
                .formatted(field.label(), Row.quote(table.columns().get(column).title())));
      } else if (column != Row.ABSENT) {
        binding.bindColumn(field, column);
      } else if (given != null) {
        binding.constants.put(field, given);
      } else if (MAY_BE_CONSTANT.contains(field)) {
        binding.bindConstant(field, Optional.ofNullable(pathValues.get(field)));
      }
    }
    binding.requireUnitOfTimeApplied();
    return binding.withPairs().withPairedUnits().withOwnColumns();
  }

  private Binding withOwnColumns() {
    return with(DeclaredBinding.of(table, mapping, columns, nesting));
  }

  /** The last step of every binding. */
  private Binding with(DeclaredBinding own) {
    declared = own;
    slots.addElements(0, declared.columnOfSlot());
    defaults = new Defaults(table, this, mapping.heedsRemarks(), slots);
    return this;
  }

  /** Those of the survey's own columns that the table has, in the order of a row's extras. */
  public List<DeclaredColumn> declared() {
    return declared.found();
  }

  /** A time that an option or the path gives is in TAI, whatever the user says of the files'. */
  private void requireUnitOfTimeApplied() {
    String unit = mapping.units().get(Field.MJD);
    if (unit != null && isConstant(Field.MJD) && !sources.containsKey(Field.MJD)) {
      Declarations declared = new Declarations(Field.MJD, Column.titled("mjd"), List.of(), unit);
      BadInput.require(
          new Conversion(Field.MJD, declared).describe().isEmpty(),
          "--unit mjd= does not apply to a time from --mjd or the path; give that as an MJD in"
              + " TAI");
    }
  }

  /** From the scale of the table's times to TAI. */
  public DoubleUnaryOperator toTai() {
    return conversions[Field.MJD.slot].timeScale()::toTai;
  }

  private int find(Field field) {
    int column = ColumnNames.find(table.columns(), field);
    return column == Row.ABSENT && !nesting.isEmpty()
        ? ColumnNames.findWithin(table.columns(), field, nesting)
        : column;
  }

  private int findMapped(Field field) {
    String mapped = mapping.columns().get(field);
    if ("".equals(mapped)) {
      return Row.ABSENT;
    }
    int column = mapped == null ? find(field) : ColumnNames.find(table.columns(), mapped);
    if (column == Row.ABSENT && (mapped != null || field.isRequired())) {
      String remedy = "; name it with --column " + field.label() + "=NAME";
      boolean mayBeUnmeasured = field == Field.FLUX || field == Field.FLUX_ERR;
      throw ColumnNames.missing(
          table.columns(),
          mapped == null ? field.label() : mapped,
          mayBeUnmeasured
              ? remedy + ", or save it as unmeasured with --column " + field.label() + "="
              : remedy);
    }
    return column;
  }

  private void bindConstant(Field field, Optional<String> inPath) {
    Table.Metadata metadata = table.metadata();
    Optional<Parameter> found = Optional.empty();
    if (!mapping.columns().containsKey(field)) {
      found = Keywords.find(metadata.own(), field);
      // For a time, the name that says "middle" wins, in whichever header it is.
      if (found.isEmpty() ? inPath.isEmpty() : field == Field.MJD) {
        found =
            found.filter(Keywords::isMiddle).or(() -> Keywords.find(metadata.parameters(), field));
      }
    }
    if (found.isEmpty()) {
      inPath.ifPresent(value -> constants.put(field, value));
      return;
    }
    String value = found.get().value();
    if (field == Field.CHIP
        && value.chars().anyMatch(Character::isLetter)
        && Double.isNaN(Conversion.number(value))) {
      throw new BadInput(
          "the keyword %s is %s, which is not a chip's number; correct it, or pass it over with --column chip="
              .formatted(Row.quote(found.get().column().title()), Row.quote(value)));
    }
    constants.put(field, value);
    // A keyword of the file's header is in that header's scale, whatever the table's own is.
    List<Declaration> around =
        metadata.own().contains(found.get())
            ? tableWide
            : Declarations.tableWide(
                new Table.Metadata(
                    /* own= */ metadata.shared(),
                    /* shared= */ metadata.own(),
                    metadata.declarations(),
                    metadata.text()));
    // A table's origin of time is for its columns. A keyword such as MJD-AVG is a date as it is.
    convert(
        field,
        found.get().column(),
        around.stream().filter(each -> each.aspect() != Aspect.TIME_ORIGIN).toList());
  }

  private void bindColumn(Field field, int column) {
    Column source = table.columns().get(column);
    if (Arrays.stream(columns).anyMatch(taken -> taken == column)) {
      throw new BadInput("column " + Row.quote(source.title()) + " would be read as two fields");
    }
    columns[field.slot] = column;
    // Astropy may keep which cells are empty in a column of its own, with any value under it.
    columns[FIELDS + field.slot] =
        table.columns().stream().map(Column::title).toList().indexOf(source.title() + ".mask");
    convert(field, source, tableWide);
  }

  private void convert(Field field, Column source, List<Declaration> around) {
    sources.put(field, source);
    Declarations declared = new Declarations(field, source, around, mapping.units().get(field));
    if (field != field.quantity()) {
      // The user spoke of the detections' column, so a column of coverage keeps what it declares.
      declared.assume(mapping.units().get(field.quantity()));
    }
    declared.fallBackOn(mapping.surveyUnits().of(field));
    declarations.put(field, declared);
    conversions[field.slot] = new Conversion(field, declared);
  }

  private Binding withPairs() {
    ColumnPairs pairs = new ColumnPairs(table.columns(), mapping);
    if (has(Field.RA) && has(Field.DEC)) {
      pairs.checkPosition(columns[Field.RA.slot], columns[Field.DEC.slot]);
    }
    if (has(Field.FLUX) && has(Field.FLUX_ERR)) {
      pairs.checkFlux(columns[Field.FLUX.slot], columns[Field.FLUX_ERR.slot]);
    }
    return this;
  }

  /**
   * An error with no unit is in its flux's. Otherwise a unit on only one column of a pair leaves
   * the other in doubt.
   */
  private Binding withPairedUnits() {
    Column error = sources.get(Field.FLUX_ERR);
    if (error != null && unitOf(Field.FLUX_ERR).isEmpty()) {
      convert(Field.FLUX_ERR, error.with(Aspect.UNIT, unitOf(Field.FLUX)), tableWide);
    }
    if (error != null
        && mapping.units().containsKey(Field.FLUX)
        && !mapping.units().containsKey(Field.FLUX_ERR)
        && has(Field.FLUX)
        && !Objects.equals(
            Units.scale(Field.FLUX, unitOf(Field.FLUX)),
            Units.scale(Field.FLUX, unitOf(Field.FLUX_ERR)))) {
      throw new BadInput(
          "the flux is given another unit than the %s that column %s declares; give --unit fluxErr= too"
              .formatted(Row.quote(unitOf(Field.FLUX_ERR)), Row.quote(nameOf(Field.FLUX_ERR))));
    }
    checkPaired(Field.FLUX_ERR, Field.FLUX);
    checkPaired(Field.DEC, Field.RA);
    checkPaired(Field.RA, Field.DEC);
    return this;
  }

  /** Of a pair, one must not state a unit that neither its partner nor the survey has. */
  private void checkPaired(Field one, Field other) {
    double scale = conversions[one.slot].scale();
    // Declination is never in hours, so it is in degrees beside them.
    double implied = scale == Units.HOUR && other.quantity() == Field.DEC ? 1 : scale;
    boolean isOpen =
        unitOf(other).isEmpty()
            || (mapping.heedsRemarks() && hasSurveysUnit(other) && departsFromSurvey(one));
    if (has(one) && has(other) && isOpen && implied != conversions[other.slot].scale()) {
      throw new BadInput(
          "column %s is in %s, but column %s has no unit; name its unit too"
              .formatted(Row.quote(nameOf(one)), Row.quote(unitOf(one)), Row.quote(nameOf(other))));
    }
  }

  private boolean hasSurveysUnit(Field field) {
    Declarations declared = declarations.get(field);
    return declared != null && declared.isOfSurvey(Aspect.UNIT);
  }

  private boolean departsFromSurvey(Field field) {
    Field quantity = field == Field.FLUX_ERR ? Field.FLUX : field;
    Declarations bare = new Declarations(field, Column.titled(""), List.of(), null);
    bare.fallBackOn(surveyUnits().of(quantity));
    return new Conversion(field, bare).scale() != conversions[field.slot].scale();
  }

  SurveyUnits surveyUnits() {
    return mapping.surveyUnits();
  }

  /** The unit or time scale that a field is read in, as {@link Claims} count. */
  double claimOf(Field field) {
    Conversion conversion = conversions[field.slot];
    return field == Field.MJD ? Claims.of(conversion.timeScale()) : conversion.scale();
  }

  /** The field that shows what a quantity is in: itself, or in a coverage the first of its kind. */
  Field fieldOf(Field quantity) {
    return sources.keySet().stream()
        .filter(field -> field.quantity() == quantity)
        .findFirst()
        .orElse(quantity);
  }

  /** Null unless the file itself gives the field. */
  @Nullable Declarations declarationsOf(Field field) {
    return declarations.get(field);
  }

  boolean reads(int column) {
    return ArrayUtils.contains(columns, column);
  }

  boolean isOfCones() {
    return isOfCones;
  }

  public String unitOf(Field field) {
    return conversions[field.slot].unit();
  }

  public boolean has(Field field) {
    return columns[field.slot] != Row.ABSENT || constants.containsKey(field);
  }

  public boolean isConstant(Field field) {
    return constants.containsKey(field);
  }

  /** Whether a keyword, a parameter or the path gives the field. */
  public boolean isFromHeaderOrPath(Field field) {
    return isConstant(field) && !mapping.values().containsKey(field);
  }

  /** All the times that the headers and the path give, unconverted, if one of them is used. */
  public List<Double> statedTimes(Map<Field, String> pathValues) {
    if (!isFromHeaderOrPath(Field.MJD)) {
      return List.of();
    }
    return Stream.concat(
            table.metadata().parameters().stream()
                .filter(each -> Field.MJD.isCalled(each.column().name()))
                .flatMap(each -> each.values().stream()),
            Stream.ofNullable(pathValues.get(Field.MJD)))
        .map(Conversion::number)
        .filter(Double::isFinite)
        .toList();
  }

  /** Whether the table says which exposure it is even if it has no rows. */
  public boolean isStampedAsAWhole() {
    return constants.containsKey(Field.MJD)
        && constants.containsKey(Field.BAND)
        && columns[Field.EXPOSURE_ID.slot] == Row.ABSENT;
  }

  /** Throws unless something gives the rows' time and band. */
  public void checkStamped() {
    for (Field field : List.of(Field.MJD, Field.BAND)) {
      if (!has(field)) {
        throw new BadInput(
            "nothing gives the %1$s%2$s; give it with --%1$s, or name its column with --column %1$s=NAME"
                .formatted(field.label(), field == Field.MJD ? Keywords.otherTime(table) : ""));
      }
    }
  }

  /** The field's name in this table. */
  public String nameOf(Field field) {
    Column source = sources.get(field);
    return source == null ? field.label() : source.name();
  }

  public Row newRow() {
    Row row = new Row(table, slots.toIntArray());
    row.gather(Objects.requireNonNull(defaults).newEvidence());
    row.declare(columns.length, declared.found());
    if (surveyUnits().isOfRelease50()) {
      row.takeBlanksForZero();
    }
    if (!mapping.heedsRemarks()) {
      row.markAsPerhapsSaved();
    }
    row.keepAsText(Field.NAME.slot);
    constants.forEach((field, value) -> row.parse(field.slot, value));
    return row;
  }

  public boolean isEmpty(Row row, Field field) {
    int mask = FIELDS + field.slot;
    return row.isEmpty(field.slot)
        || row.isTrue(mask)
        || conversions[field.slot].isNull(row, field.slot);
  }

  /** NaN if the cell is empty. */
  public double real(Row row, Field field) {
    return isEmpty(row, field) ? Double.NaN : conversions[field.slot].real(row, field.slot);
  }

  public long integer(Row row, Field field) {
    BadInput.require(!isEmpty(row, field), "the value is missing");
    Conversion conversion = conversions[field.slot];
    return field == Field.FLAGS
        ? conversion.bits(row, field.slot)
        : conversion.integer(row, field.slot);
  }

  public String text(Row row, Field field) {
    return isEmpty(row, field) ? "" : row.text(field.slot);
  }

  /** The columns that nothing is read from. */
  public List<Column> unread() {
    return unreadNumbers().mapToObj(table.columns()::get).toList();
  }

  public IntStream unreadNumbers() {
    return IntStream.range(0, table.columns().size())
        .filter(
            column -> Arrays.stream(declared.columnOfSlot()).noneMatch(taken -> taken == column));
  }

  /** Their titles. */
  public List<String> leftOut() {
    return unread().stream().map(column -> Row.quote(column.title())).toList();
  }

  /** Such as "ra=RA (x 57.3), band='r'". */
  public String describe() {
    StringJoiner text = new StringJoiner(", ");
    for (Field field : Field.values()) {
      String constant = constants.get(field);
      if (has(field)) {
        String source = constant == null ? nameOf(field) : Row.quote(constant);
        text.add(field.label() + "=" + source + conversions[field.slot].describe());
      }
    }
    declared()
        .forEach(it -> text.add(it.column().name() + "=" + it.name() + it.storage().describe()));
    return text.toString();
  }
}
