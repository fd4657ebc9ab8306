package skytile.filter;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.catalog.Catalogs;
import skytile.exposure.Detection;
import skytile.filter.Term.BandOfAlert;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;
import skytile.sky.Position;
import skytile.sky.Vector;

/** The terms of objects' rows, for the language of {@code where}. */
public final class ObjectNames {
  /** The name of the distance from the centre of a query's cone. */
  public static final String SEPARATION = "separationArcsec";

  /** An object has no time, so it has no altitude. */
  private static final List<String> FUNCTIONS =
      Stream.of(Names.FUNCTIONS, MathFunctions.NAMES, List.of("separation"))
          .flatMap(List::stream)
          .filter(name -> !name.equals("altitude") && !name.equals("hoursVisible"))
          .sorted()
          .toList();

  /** A position is worked out from an id, so whatever reads one is tested last. */
  private static final int PLACE_STEPS = 200;

  private static final int ID_BITS = 62;
  private static final long OF_PLACE = Form.ofPlace(0, "").fields;

  private final Names names;
  private final Map<Form, Integer> columnOfForm = new HashMap<>();

  public ObjectNames(ObjectSchema schema, Optional<Position> centre) {
    this(schema, centre, Catalogs.NONE);
  }

  public ObjectNames(ObjectSchema schema, Optional<Position> centre, Catalogs catalogs) {
    Map<String, Term> terms = new HashMap<>();
    for (int index = 0; index < schema.columns().size(); index++) {
      ObjectColumn column = schema.columns().get(index);
      terms.put(column.name(), termOf(index, column.type()));
    }
    terms.put("galLat", new Real(Form.ofPlace(PLACE_STEPS, "galLat"), Derived.GAL_LAT.values()));
    centre.ifPresent(at -> terms.put(SEPARATION, separation(at.raDeg(), at.decDeg())));
    names = new Names(terms, FUNCTIONS).with(catalogs);
  }

  Compiler compiler(String parameter, String text) {
    return new Compiler(new WhereText(parameter, text, names));
  }

  /** The stored column that a value is, if it is no more than that. */
  Optional<Integer> columnOf(Real value) {
    return Optional.ofNullable(columnOfForm.get(value.form()));
  }

  static boolean readsPlace(Form form) {
    return (form.fields & OF_PLACE) != 0;
  }

  /** The rows, as a term of this form reads them. */
  static TestedRows tested(ObjectRows rows, Form form) {
    Map<AlertField, double[]> places =
        readsPlace(form)
            ? Map.of(
                AlertField.RA,
                rows.reals(ObjectSchema.RA),
                AlertField.DEC,
                rows.reals(ObjectSchema.DEC))
            : Map.of();
    return new TestedRows(
        AlertColumns.of(Map.of(), places, rows.size()), 0, null, rows.size(), rows);
  }

  /** From a place, in arcsec. */
  static Real separation(double raDeg, double decDeg) {
    Vector centre = Vector.of(Detection.checkRa(raDeg), Detection.checkDec(decDeg));
    return new Real(
        Form.ofPlace(PLACE_STEPS, centre),
        batch -> {
          double[] xyz = Derived.directions(batch.alerts());
          double[] arcsec = new double[batch.size()];
          for (int row = 0; row < arcsec.length; row++) {
            arcsec[row] = centre.separationArcsec(Derived.direction(xyz, batch.alertRow(row)));
          }
          return arcsec;
        });
  }

  private Term termOf(int index, ObjectColumn.Type type) {
    if (index == ObjectSchema.RA || index == ObjectSchema.DEC) {
      return Names.OF_ALERTS.field(index == ObjectSchema.RA ? "ra" : "dec").orElseThrow();
    }
    Form form = Form.costing(0, index, Form.field(AlertField.OBJECT_ID));
    int bits = index == ObjectSchema.OBJECT_ID ? ID_BITS : Integer.SIZE;
    Whole whole =
        Whole.of(form, bits, batch -> batch.partOf(requireNonNull(batch.objects()).cells(index)));
    Real real = new Real(form, batch -> batch.partOf(requireNonNull(batch.objects()).reals(index)));
    if (type == ObjectColumn.Type.LONG && index != ObjectSchema.OBJECT_ID) {
      return new Whole(
          form,
          batch -> batch.partOf(requireNonNull(batch.objects()).longs(index)),
          false,
          Long.SIZE);
    }
    columnOfForm.put(type.isReal() ? form : whole.toReal().form(), index);
    return switch (type) {
      case INT, LONG -> whole;
      case BOOLEAN -> Comparison.EQUAL.of(whole, Whole.of(1));
      case BAND -> new BandOfAlert(whole);
      case FLOAT, DOUBLE -> real;
    };
  }
}
