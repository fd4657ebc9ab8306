package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class OptionCheckTest {
  @ParameterizedTest
  @CsvSource({
    "ingest e1.csv --dry-run --metrics=1, --metrics has no effect without --watch",
    "ingest e1.csv --dry-run --column flux=a --column FLUX=b, both flux=a and FLUX=b",
    "load files e1.csv --unit flux=Jy --unit flux=mJy, both flux=Jy and flux=mJy",
    "cluster up --dir none --set replicas=1 --set replicas=x, both replicas=1 and replicas=x",
    "simulate --exposures 0 --interval 1, --interval has no effect without --dir or --url",
    "status --dir none --token a --token-file b, --token has no effect with --token-file",
    "export out --backup none --partition-rows 7, --partition-rows has no effect without --hats",
    "bench --dir none --nodes 5, --nodes has no effect with --dir or --url"
  })
  void anOptionThatWouldHaveNoEffectIsRefused(String words, String cause) {
    CommandRun run = CommandRun.of(words.split(" "));
    assertThat(run.text()).contains(cause);
    assertThat(run.status()).isEqualTo(2);
  }

  @Test
  void aModeNamesOnlyOptionsOfItsCommand() {
    assertThat(checkModes(Main.commandLine())).isPositive();
  }

  private static long checkModes(CommandLine command) {
    var names =
        command.getCommandSpec().options().stream()
            .map(option -> String.join(" ", option.description()).split(":", 2)[0])
            .filter(mode -> mode.matches("With(out)? --.*"))
            .flatMap(mode -> Pattern.compile("--[a-z-]+").matcher(mode).results())
            .map(name -> name.group())
            .toList();
    assertThat(command.getCommandSpec().optionsMap().keySet()).containsAll(names);
    return names.size()
        + command.getSubcommands().values().stream().mapToLong(OptionCheckTest::checkModes).sum();
  }
}
