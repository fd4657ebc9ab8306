package skytile.export;

import java.util.ArrayList;
import java.util.List;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.export.Layout.Bits;
import skytile.export.Layout.Field;
import skytile.exposure.CurveSource;

/**
 * Turns light curves into the rows of {@code objects}, as queries have them. Safe on any thread.
 */
final class ObjectTable {
  private final Layout layout = new Layout("object");
  private final ObjectWalk walk;

  /** By the schema's indexes. */
  private final List<Field> fields = new ArrayList<>();

  ObjectTable(ObjectWalk walk, boolean isHats) {
    this.walk = walk;
    for (ObjectColumn column : walk.schema().columns()) {
      boolean repeats =
          column.type() == ObjectColumn.Type.INT
              || column.type() == ObjectColumn.Type.BAND
              || column.unit().equals("d");
      fields.add(layout.add(column.name(), column.type(), column.mayBeNull(), repeats));
    }
    if (isHats) {
      Bits id = fields.get(ObjectSchema.OBJECT_ID).value();
      layout
          .fields()
          .addFirst(new Field(HatsCatalog.CELL, ObjectColumn.Type.LONG, id, Bits.NONE, false));
    }
  }

  Layout layout() {
    return layout;
  }

  void write(long[] objectIds, CurveSource curves, RowSink into) {
    ObjectRows objects = walk.rows(objectIds, curves);
    for (int done = 0; done < objects.size(); ) {
      Rows rows = into.open();
      int count = Math.min(rows.room(), objects.size() - done);
      int first = rows.add(count);
      for (int column = 0; column < fields.size(); column++) {
        copy(objects, column, done, rows, first);
      }
      done += count;
    }
  }

  /** Fills a column from the first row on. Nulls fall at random, so the loop has no branch. */
  private void copy(ObjectRows objects, int column, int from, Rows rows, int first) {
    Field field = fields.get(column);
    Bits value = field.value();
    long[] cells = objects.cells(column);
    long[] values = rows.word(value);
    long[] marks = rows.word(field.present());
    long mark = field.present().holding(1);
    ObjectColumn.Type type = field.type();
    int count = rows.size() - first;
    for (int at = 0; at < count; at++) {
      long differs = cells[from + at] ^ ObjectRows.NULL;
      long kept = (differs | -differs) >> 63;
      values[first + at] |= value.holding(ObjectRows.bitsOf(type, cells[from + at])) & kept;
      marks[first + at] |= mark & kept;
    }
    if (field.type() == ObjectColumn.Type.LONG && field.isOptional()) {
      for (int at = 0; at < count; at++) {
        if (!objects.isNull(column, from + at)) {
          rows.set(first + at, field, cells[from + at]);
        }
      }
    }
  }
}
