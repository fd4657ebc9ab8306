package skytile.matching;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.matching.AgedSky.Kind;

@Command(
    name = "aged-check",
    mixinStandardHelpOptions = true,
    description = "Counts the association rule's errors in the last 100 of 1,000 visits.")
final class AgedCheck implements Callable<Integer> {
  @Parameters(description = "Scenes, or all by default.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--seed")
  private long seed = 1;

  static void main(String[] args) {
    System.exit(new CommandLine(new AgedCheck()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException {
    IO.println(
        "| scene | rule | supernovae: false history | split | rare: split | flare stars: split |"
            + " variables: split + merged | movers: split | wide: split | pairs: split + merged |"
            + " junk in a variable |");
    IO.println("| --- ".repeat(11) + "|");
    var scenes = AgedSky.scenes(seed);
    for (String name : names.isEmpty() ? scenes.keySet() : names) {
      Supplier<AgedSky.Survey> scene = scenes.get(name);
      if (scene == null) {
        throw new IllegalArgumentException("no scene " + name + " among " + scenes.keySet());
      }
      AgedSky.Survey survey = scene.get();
      print(name, "like Rubin's", new AgedErrors(survey, DistanceRule.likeRubins()));
      print(name, "recipe 3", new AgedErrors(survey, MatchRule.shipped(3)));
      print(name, "recipe 4", new AgedErrors(survey, MatchRule.shipped(4)));
    }
    return 0;
  }

  private static void print(String scene, String rule, AgedErrors errors) {
    IO.println(
        String.format(
            Locale.ROOT,
            "| %s | %s | %.1f | %.2f | %.1f | %.2f | %.3f + %.3f | %.1f | %.1f | %.1f + %.1f | %.2f"
                + " |",
            scene,
            rule,
            errors.falseHistories(Kind.SUPERNOVA),
            errors.split(Kind.SUPERNOVA),
            errors.split(Kind.RARE),
            errors.split(Kind.FLARE_STAR),
            errors.split(Kind.VARIABLE),
            errors.merged(Kind.VARIABLE),
            errors.split(Kind.MOVER),
            errors.split(Kind.WIDE),
            errors.split(Kind.PAIR),
            errors.merged(Kind.PAIR),
            errors.junkInHistory(Kind.VARIABLE)));
  }
}
