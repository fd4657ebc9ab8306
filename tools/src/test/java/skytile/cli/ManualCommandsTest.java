package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.ParameterException;

/**
 * Every command that the manual prints has the options that it is given. This also reaches those
 * that no test can run, as on other machines; test_manual.py runs the rest.
 */
class ManualCommandsTest {
  private static final Pattern COMMAND =
      Pattern.compile("(?:\\.|/opt/skytile)/skytile ((?:'[^'\\n]*+'|[^`#>&|\\n])++)");

  private static final Pattern WORD = Pattern.compile("'[^']*+'|\"[^\"]*+\"|\\S++");

  @Test
  void eachIsUnderstood() throws IOException {
    List<String> commands = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of("docs"))) {
      for (Path page : Stream.concat(Stream.of(Path.of("README.md")), files).toList()) {
        if (page.toString().endsWith(".md")) {
          String text = Files.readString(page).replace("\\\n", "");
          COMMAND.matcher(text).results().forEach(it -> commands.add(it.group(1)));
        }
      }
    }
    assertThat(commands).hasSizeGreaterThan(100);
    assertThat(commands.stream().flatMap(it -> mistakeIn(it).stream())).isEmpty();
  }

  @Test
  void aMistakeIsFound() {
    assertThat(List.of("seel e8", "status --folder x", "point a b c", "ingest --metrics :1 x"))
        .allMatch(it -> mistakeIn(it).isPresent());
  }

  /** A sentence may name a command without all that it needs, or with a word for a value. */
  private static Optional<String> mistakeIn(String command) {
    String[] words =
        WORD.matcher(command.replaceAll("\\b(ID|N)\\b", "1"))
            .results()
            .map(it -> it.group().replaceAll("^['\"]|['\"]$", ""))
            .toArray(String[]::new);
    CommandLine line = Main.commandLine();
    try {
      OptionCheck.run(line.parseArgs(words));
      return Optional.empty();
    } catch (ParameterException mistake) {
      boolean isOnlyNamed =
          mistake instanceof MissingParameterException && !command.contains("--dir");
      return Optional.of(command + ": " + mistake.getMessage()).filter(_ -> !isOnlyNamed);
    }
  }
}
