package skytile.serve.api;

import java.util.List;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectSchema;
import skytile.exposure.Column;
import skytile.filter.Where;
import skytile.table.Field;
import skytile.world.BadInput;

/**
 * The names that stand beside a survey's own columns in some upload, answer or export. A column is
 * never removed, so one that took such a name would spoil that table for ever.
 */
public final class TakenNames {
  private record Use(String what, List<String> names) {
    Use(String what, String names) {
      this(what, List.of(names.split(" ")));
    }
  }

  private static final List<Use> USES =
      List.of(
          new Use(
              "a column of every upload", Field.OF_DETECTION.stream().map(Field::label).toList()),
          new Use("a field of the alert, or a name in 'where'", Where.ownNames()),
          new Use("a field of the alert", "detection history historyType withdrawnIds matches"),
          new Use(
              "a word of queries", "TRUE FALSE NULL SELECT TOP AS FROM WHERE ORDER BY ASC DESC"),
          new Use("a column of light curves", "row name magErr withdrawn limitFlux limitMag"),
          new Use(
              "a column of objects",
              ObjectSchema.PLAIN.columns().stream().map(ObjectColumn::name).toList()),
          new Use("a function in queries of objects", "separation"),
          new Use("a column of HATS catalogs", "_healpix_29 Norder Dir Npix"));

  private TakenNames() {}

  public static Column requireFree(Column column) {
    for (Use use : USES) {
      for (String taken : use.names()) {
        if (Field.areAlike(taken, column.name())) {
          throw new BadInput(
              "the name %s clashes with %s, which is %s; choose another"
                  .formatted(column.name(), taken, use.what()));
        }
      }
    }
    return column;
  }
}
