package skytile.filter;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.PreviousDetections;
import skytile.catalog.CatalogLabel;
import skytile.catalog.Catalogs;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.filter.Term.BandOfAlert;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;

/** The names that a {@code where} expression may use, in any letter case. */
final class Names {
  static final List<String> FUNCTIONS =
      List.of(
          "abs",
          "altitude",
          "coalesce",
          "cone",
          "greatest",
          "hoursVisible",
          "least",
          "log10",
          "near",
          "power",
          "sqrt");
  static final List<String> KEYWORDS = List.of("AND", "OR", "NOT", "IN", "IS", "BETWEEN");

  private static final Map<String, Term> FIELDS = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    AlertField.ALL.forEach(field -> FIELDS.put(field.fieldName(), termOf(field)));
    FIELDS.put("snr", Derived.SNR);
    FIELDS.put("mag", Derived.MAG);
    FIELDS.put("brighteningMag", Derived.BRIGHTENING_MAG);
    FIELDS.put("galLat", Derived.GAL_LAT);
    for (PreviousDetections.Value value : PreviousDetections.Value.values()) {
      addPrevious(value.fieldName(), alerts -> alerts.previous(value));
      for (Band band : Band.values()) {
        addPrevious(
            value.fieldName() + "_" + band.letter(), alerts -> alerts.previous(value, band.code()));
      }
    }
  }

  static final Names OF_ALERTS = new Names(FIELDS, FUNCTIONS);

  private final Map<String, Term> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final List<String> functions;

  private final Catalogs catalogs;

  Names(Map<String, Term> fields, List<String> functions) {
    this(fields, functions, Catalogs.NONE);
  }

  private Names(Map<String, Term> fields, List<String> functions, Catalogs catalogs) {
    this.fields.putAll(fields);
    this.functions = functions;
    this.catalogs = catalogs;
  }

  Names with(Catalogs others) {
    return others.labels().isEmpty() ? this : new Names(fields, functions, others);
  }

  Catalogs catalogs() {
    return catalogs;
  }

  /** Whether a word is a field, a catalogue, or a catalogue and a dot and more. */
  boolean isValue(String word) {
    return field(word).isPresent() || catalogOf(word).isPresent();
  }

  /** The catalogue that a word names, before any dot. */
  Optional<CatalogLabel> catalogOf(String word) {
    return catalogs.find(word.split("\\.", -1)[0]);
  }

  String catalogAdvice() {
    return catalogs.labels().isEmpty()
        ? "The survey has no catalogs"
        : "The catalogs are "
            + String.join(", ", catalogs.labels().stream().map(CatalogLabel::name).toList());
  }

  private static void addPrevious(String name, Function<AlertColumns, double[]> column) {
    FIELDS.put(
        name, new Real(Form.previous(name), batch -> batch.partOf(column.apply(batch.alerts()))));
  }

  /** Those of a survey's alerts. A column that was declared before a name was taken keeps it. */
  static Names ofAlerts(List<Column> declared) {
    Names names = declared.isEmpty() ? OF_ALERTS : new Names(FIELDS, FUNCTIONS);
    declared.forEach(column -> names.fields.put(column.name(), termOf(column)));
    return names;
  }

  List<String> functions() {
    return functions;
  }

  /** The field of this name, which may be in double quotes. */
  Optional<Term> field(String name) {
    return Optional.ofNullable(fields.get(name.replaceAll("^\"(.*)\"$", "$1")));
  }

  static List<String> own() {
    return Stream.of(FIELDS.keySet(), FUNCTIONS, KEYWORDS).flatMap(it -> it.stream()).toList();
  }

  /** What to tell someone who wrote a name that does not exist. */
  String advice(String unknown) {
    String name = unknown.replace("\"", "").toLowerCase(Locale.ROOT);
    if (name.matches("[ugrizy]")) {
      return "A band goes in single quotes: '" + name + "'";
    }
    DamerauLevenshteinDistance edits =
        new DamerauLevenshteinDistance(1 + Math.min(name.length(), 12) / 3);
    Comparator<String> byEdits =
        Comparator.comparing(known -> edits.apply(name, known.toLowerCase(Locale.ROOT)));
    return Stream.of(fields.keySet(), functions, KEYWORDS)
        .flatMap(known -> known.stream())
        .filter(known -> edits.apply(name, known.toLowerCase(Locale.ROOT)) >= 0)
        .min(byEdits)
        .map(known -> "Did you mean " + known + "?")
        .orElse(
            "The fields are %s, and the functions %s"
                .formatted(String.join(", ", fields.keySet()), String.join(", ", functions)));
  }

  private static Term termOf(Column column) {
    Form form = Form.declared(column);
    Whole whole =
        new Whole(
            form,
            batch -> batch.partOf(batch.alerts().declared().wholes(column)),
            false,
            column.type() == Column.Type.LONG ? Long.SIZE : Integer.SIZE);
    return switch (column.type()) {
      case INT, LONG -> whole;
      case BOOLEAN -> Comparison.EQUAL.of(whole, Whole.of(1));
      case FLOAT, DOUBLE ->
          new Real(form, batch -> batch.partOf(batch.alerts().declared().reals(column)));
    };
  }

  private static Term termOf(AlertField field) {
    Whole whole =
        Whole.of(
            Form.field(field), Long.SIZE - 1, batch -> batch.partOf(batch.alerts().longs(field)));
    Real real = new Real(Form.field(field), batch -> batch.partOf(batch.alerts().doubles(field)));
    return switch (field.type()) {
      case ID, INT, FLAGS -> whole;
      case BOOLEAN -> Comparison.EQUAL.of(whole, Whole.of(1));
      case BAND -> new BandOfAlert(field.mayBeNull() ? real : whole);
      case FLOAT, DOUBLE -> real;
    };
  }
}
