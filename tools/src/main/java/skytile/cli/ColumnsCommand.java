package skytile.cli;

import java.util.List;
import java.util.stream.Collectors;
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
    String list =
        declarations.stream()
            .map(text -> Column.parse(text).toString())
            .collect(Collectors.joining(","));
    List<Column> all = SurveyColumns.in(cluster.order("/v1/admin/columns?add=" + list));
    out().println("The next exposure has these columns:");
    all.forEach(out()::println);
  }

  @Command(description = "Print each column as it was declared.")
  void list(@Mixin ClusterOptions cluster) throws InterruptedException {
    try (Client client = cluster.client()) {
      SurveyColumns.of(client).forEach(out()::println);
    }
  }
}
