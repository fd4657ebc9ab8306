package skytile.export;

import java.util.ArrayList;
import java.util.List;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectColumn.Type;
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
          column.type() == Type.INT || column.type() == Type.BAND || column.unit().equals("d");
      fields.add(layout.add(column.name(), column.type(), column.mayBeNull(), repeats));
    }
    if (isHats) {
      Bits id = fields.get(ObjectSchema.OBJECT_ID).value();
      layout.fields().addFirst(new Field(HatsCatalog.CELL, Type.LONG, id, Bits.NONE, false));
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
        Field field = fields.get(column);
        var type = objects.schema().columns().get(column).type();
        long[] cells = objects.cells(column);
        for (int at = 0; at < count; at++) {
          long cell = cells[done + at];
          if (cell != ObjectRows.NULL || !objects.isNull(column, done + at)) {
            rows.set(first + at, field, ObjectRows.bitsOf(type, cell));
          }
        }
      }
      done += count;
    }
  }
}
