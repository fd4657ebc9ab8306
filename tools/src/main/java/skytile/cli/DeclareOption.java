package skytile.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import skytile.alert.AlertSchema;
import skytile.exposure.Column;
import skytile.serve.api.TakenNames;
import skytile.table.NewColumns;

/** The columns that a load declares, since no cluster runs yet to declare them to. */
final class DeclareOption {
  @Option(
      names = "--declare",
      split = ",",
      paramLabel = "NAME:TYPE[:history]",
      description =
          "One of the survey's own columns, as for 'columns add', from the first exposure.")
  private List<String> declarations = new ArrayList<>();

  List<Column> columns() {
    List<Column> columns =
        declarations.stream().map(Column::parse).map(TakenNames::requireFree).distinct().toList();
    NewColumns.require(columns);
    AlertSchema.requireNewIds(List.of(), columns);
    return columns;
  }
}
