package skytile.filter;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import skytile.alert.AlertField;
import skytile.exposure.Column;

/** How a term is made. Terms of equal form have equal values, in whichever filter they stand. */
final class Form {
  /** Among {@link #fields}, it stands for the previous detections, which are no field. */
  static final long PREVIOUS = 1L << (Long.SIZE - 2);

  /** Among them, it stands for a catalogue, which may be unreadable for a while. */
  static final long CATALOG = 1L << (Long.SIZE - 3);

  private final Object operator;
  private final List<Form> operands;
  private final int hash;

  /** About how many sums it costs for each row. */
  final int steps;

  /** A bit for each field that it reads. */
  final long fields;

  private Form(Object operator, int ownSteps, long ownFields, Form... operands) {
    this.operator = operator;
    this.operands = List.of(operands);
    hash = 31 * operator.hashCode() + this.operands.hashCode();
    steps = ownSteps + this.operands.stream().mapToInt(it -> it.steps).sum();
    fields = this.operands.stream().mapToLong(it -> it.fields).reduce(ownFields, (a, b) -> a | b);
  }

  /** The operator is a name, or a value with all that the result depends on beside the operands. */
  static Form of(Object operator, Form... operands) {
    return costing(1, operator, operands);
  }

  static Form costing(int steps, Object operator, Form... operands) {
    return new Form(operator, steps, 0, operands);
  }

  static Form field(AlertField field) {
    return new Form(field.fieldName(), 1, bit(field));
  }

  /** A survey's own column, which is part of the detection. */
  static Form declared(Column column) {
    return new Form(column.toString(), 1, bit(AlertField.DETECTION_ID));
  }

  /** A value of a previous detection, which may depend on the alert's band. */
  static Form previous(String name) {
    return new Form(name, 1, PREVIOUS | bit(AlertField.BAND));
  }

  /** A function of the detection's position. */
  static Form ofPlace(int steps, Object operator) {
    return new Form(operator, steps, bit(AlertField.RA) | bit(AlertField.DEC));
  }

  /** The same, which reads a catalogue. */
  static Form ofCatalog(int steps, Object operator) {
    return new Form(operator, steps, CATALOG | bit(AlertField.RA) | bit(AlertField.DEC));
  }

  static Set<AlertField> fieldsIn(long bits) {
    Set<AlertField> fields = EnumSet.allOf(AlertField.class);
    fields.removeIf(field -> (bits & bit(field)) == 0);
    return fields;
  }

  static long bitsOf(Set<AlertField> fields) {
    return fields.stream().mapToLong(Form::bit).sum();
  }

  private static long bit(AlertField field) {
    return 1L << AlertField.ALL.indexOf(field);
  }

  Object operator() {
    return operator;
  }

  List<Form> operands() {
    return operands;
  }

  boolean has(Form part) {
    boolean has = equals(part);
    for (int at = 0; !has && at < operands.size(); at++) {
      has = (operands.get(at).fields & part.fields) != 0 && operands.get(at).has(part);
    }
    return has;
  }

  boolean isConstant() {
    return fields == 0;
  }

  @Override
  public boolean equals(Object other) {
    return other == this
        || (other instanceof Form that
            && hash == that.hash
            && operator.equals(that.operator)
            && operands.equals(that.operands));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
