package skytile.matching;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.sky.Vector;

@Command(
    name = "matching-check",
    mixinStandardHelpOptions = true,
    description = "Counts the association rule's errors beside those of earlier and simpler rules.")
final class MatchingCheck implements Callable<Integer> {
  @Parameters(
      description =
          "Cases, or all by default. Also FILE.ecsv (a catalog), FILE.csv (real detections) and"
              + " FILE.csv+field (their scatter, in an ordinary field).")
  private List<String> names = new ArrayList<>();

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--dir", description = "Send one case or pile-up through this empty cluster.")
  private Optional<Path> cluster = Optional.empty();

  static void main(String[] args) {
    System.exit(new CommandLine(new MatchingCheck()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cluster.isPresent()) {
      try (Client client = new Client(Endpoints.ofDirectory(cluster.get()))) {
        MatchErrors errors = MatchErrors.of(survey(names.getFirst()), new ClusterRule(client));
        IO.println(errors.counted() == 0 ? "done" : errors + " | " + errors.doubts());
      }
      return 0;
    }
    IO.println(
        "| case | detections | recipe 1 | like Rubin's | recipe 3 | recipe 4 | 4 over 3 | doubted |"
            + " far |");
    IO.println("| --- ".repeat(9) + "|");
    for (String name : names.isEmpty() ? MatchingCases.simulated(seed).keySet() : names) {
      List<KnownExposure> survey = survey(name);
      MatchErrors old = MatchErrors.of(survey, MatchRule.shipped(3));
      MatchErrors ours = MatchErrors.of(survey, MatchRule.shipped(4));
      IO.println(
          String.format(
              Locale.ROOT,
              "| %s | %,d | %s | %s | %s | %s | %s | %s | %.2f |",
              Path.of(name).getFileName(),
              ours.counted(),
              MatchErrors.of(survey, DistanceRule.recipe1()),
              MatchErrors.of(survey, DistanceRule.likeRubins()),
              old,
              ours,
              old.errors() == 0
                  ? ""
                  : String.format(Locale.ROOT, "%.2f", (double) ours.errors() / old.errors()),
              ours.doubts(),
              100.0 * outOfReach(survey) / ours.counted()));
    }
    return 0;
  }

  /** The detections over 3 arcsec from their source's first, which no rule may give its object. */
  private static int outOfReach(List<KnownExposure> survey) {
    Map<Long, Vector> firsts = new HashMap<>();
    int count = 0;
    for (KnownExposure known : survey) {
      for (int row = 0; row < known.sources().length; row++) {
        Vector seen = known.direction(row);
        Vector first = firsts.computeIfAbsent(known.sources()[row], _ -> seen);
        count += known.sources()[row] >= 0 && first.separationArcsec(seen) > 3 ? 1 : 0;
      }
    }
    return count;
  }

  private List<KnownExposure> survey(String name) throws IOException {
    if (name.endsWith(".csv")) {
      return MatchingCases.detections(Path.of(name));
    }
    if (name.endsWith(".csv+field")) {
      return MatchingCases.inAField(survey(name.replace(".csv+field", ".csv")), seed);
    }
    if (name.endsWith(".ecsv")) {
      return MatchingCases.catalog(Path.of(name), seed);
    }
    var cases = MatchingCases.simulated(seed);
    cases.putAll(MatchingCases.piles(seed));
    Supplier<List<KnownExposure>> found = cases.get(name);
    if (found == null) {
      throw new IllegalArgumentException("no case " + name + " among " + cases.keySet());
    }
    return found.get();
  }
}
