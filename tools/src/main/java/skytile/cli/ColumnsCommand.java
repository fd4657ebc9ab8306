package skytile.cli;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.exposure.Column;
import skytile.telescope.SurveyColumns;

@Command(name = "columns", description = "Declare or list the survey's own columns.")
final class ColumnsCommand extends Subcommand {
  @Command(
      description = {
        "Keep these columns of uploads, and put them in alerts, from the next exposure on.",
        "A column can never be removed or changed. It needs the admin token."
      })
  void add(
      @Parameters(
              arity = "1..*",
              paramLabel = "NAME:TYPE[:history]",
              description =
                  "TYPE is boolean, int, long, float or double. With :history, each entry of an"
                      + " alert's history has it too.")
          List<String> declarations,
      @Mixin ClusterOptions cluster)
      throws InterruptedException {
    List<Column> all = declare(declarations.stream().map(Column::parse).toList(), cluster);
    out().println("The next exposure has these columns:");
    all.forEach(out()::println);
  }

  /** Returns all that the survey then has. */
  static List<Column> declare(List<Column> columns, ClusterOptions cluster)
      throws InterruptedException {
    return SurveyColumns.in(cluster.order("/v1/admin/columns?add=" + Column.format(columns))).all();
  }

  @Command(description = "Print each column as it was declared.")
  void list(@Mixin ClusterOptions cluster) throws InterruptedException {
    try (Client client = cluster.client()) {
      SurveyColumns.of(client).all().forEach(out()::println);
    }
  }
}
