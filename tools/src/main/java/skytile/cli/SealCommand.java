package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.Heading;
import skytile.table.Mapping;
import skytile.telescope.Sealer;

@Command(
    name = "seal",
    description = {
      "Say that an exposure's files are finished, by writing their manifest, NAME.done.",
      "Run it where they were written, before they are copied. Unless the tables or --exposure give"
          + " an id, it takes the next, and gives the same exposure the same id again."
    })
final class SealCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "NAME",
      description = "A table, a folder of chip files, or e7 for e7-chip0.csv and its siblings.")
  private List<Path> names = List.of();

  @Option(names = "--exposure", paramLabel = "ID", description = "The exposure's id.")
  private @Nullable Long id;

  @Option(
      names = "--previous",
      paramLabel = "ID",
      description = "The exposure before it, or 0 for a survey's first. Default: its id less one.")
  private @Nullable Long previous;

  @Option(
      names = "--mjd",
      paramLabel = "MJD",
      description = "Its time at mid-exposure, in the scale that the survey states, or else TAI.")
  private @Nullable Double mjd;

  @Option(names = "--band", paramLabel = "BAND", description = "Its band (u g r i z y).")
  private @Nullable String band;

  @Option(
      names = "--chip",
      paramLabel = "N",
      description =
          "Without --whole: the files are this chip's alone. Default: one that they name.")
  private @Nullable String chip;

  @Option(
      names = "--whole",
      description = "The files are all of the exposure, though they seem to be one chip's.")
  private boolean whole;

  @Option(names = "--missing", paramLabel = "LIST", description = "The chips that will not come.")
  private @Nullable String missing;

  @Option(
      names = "--counter",
      paramLabel = "FILE",
      description = "Where the ids are counted. Default: .skytile-numbers beside the manifest.")
  private @Nullable Path counter;

  @Option(
      names = "--column",
      paramLabel = "FIELD=NAME",
      description = "As for ingest, so that the tables' id, time and band can be read.")
  private Map<String, String> columns = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    Sealer sealer =
        new Sealer(
            new Mapping(IngestOptions.byField(columns), Map.of(), Map.of()),
            Optional.ofNullable(id),
            Optional.ofNullable(previous),
            Optional.ofNullable(mjd).map(Heading::checkMjd),
            Optional.ofNullable(band).map(Band::parse),
            chipsIn("--chip", chip),
            chipsIn("--missing", missing),
            whole,
            Optional.ofNullable(counter));
    for (Sealer.Written manifest : sealer.seal(names)) {
      out().println("wrote " + manifest.file() + " for exposure " + manifest.id());
    }
    return 0;
  }

  private static List<Integer> chipsIn(String option, @Nullable String list) {
    return list == null ? List.of() : Chips.parse(option, list).stream().boxed().toList();
  }
}
