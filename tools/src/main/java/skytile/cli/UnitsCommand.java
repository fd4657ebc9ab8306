package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.table.SurveyUnits;
import skytile.world.BadInput;

@Command(
    name = "units",
    description = {
      "State the units of the survey's uploads, for all tables that do not state their own.",
      "It replaces the last statement, and needs the admin token. With no argument, it prints that."
    })
final class UnitsCommand extends Subcommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(
      paramLabel = "FIELD=UNIT",
      description = "For ra, dec, flux or mjd, such as flux=uJy, ra=deg,ICRS or mjd=UTC.")
  private List<String> statements = List.of();

  @Option(names = "--clear", description = "State nothing, so that the defaults count again.")
  private boolean clear;

  @Override
  public Integer call() throws InterruptedException {
    BadInput.require(!clear || statements.isEmpty(), "give either units or --clear, not both");
    SurveyUnits given = SurveyUnits.parse(String.join(" ", statements));
    JsonNode units =
        statements.isEmpty() && !clear
            ? cluster.declared("units")
            : cluster.declare("units", Map.of("stated", given.toString()));
    String stated = units.required("stated").asText();
    out()
        .println(
            stated.isEmpty()
                ? "The survey states no units."
                : "Where a table does not say otherwise: " + stated);
    if (stated.contains("mjd=")) {
      out()
          .println(
              "A manifest's mjd has that scale too, as has seal's --mjd. A time in an upload's URL,"
                  + " in ingest's --mjd or in a path is always an MJD in TAI.");
    }
    return 0;
  }
}
