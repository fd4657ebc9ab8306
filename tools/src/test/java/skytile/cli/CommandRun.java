package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** One run of a skytile command in this JVM, with both its outputs as one text. */
public record CommandRun(int status, String text) {
  static CommandRun of(String words, Path dir) {
    List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.addAll(List.of("--dir", dir.toString()));
    return of(arguments.toArray(String[]::new));
  }

  static CommandRun of(String... arguments) {
    return of(Main.commandLine(), arguments);
  }

  /** It gives up after this long, and not after two minutes. */
  public static CommandRun resend(Path file, Path dir, Duration patience) {
    CommandLine line = Main.commandLine();
    line.getSubcommands().get("resend").<ResendCommand>getCommand().patience = patience;
    return of(line, "resend", file.toString(), "--dir", dir.toString());
  }

  private static CommandRun of(CommandLine line, String... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter both = new PrintWriter(text, true);
    int status = line.setOut(both).setErr(both).execute(arguments);
    return new CommandRun(status, text.toString());
  }

  /** Gives the output of a command on a cluster's folder, which must succeed. */
  public static String succeeding(Path dir, Object... words) {
    return of(Stream.concat(Stream.of(words), Stream.of("--dir", dir))
            .map(String::valueOf)
            .toArray(String[]::new))
        .succeeds();
  }

  /** The command as a process of its own, for tests of its real output and of its death. */
  public static ProcessBuilder process(String... arguments) {
    String java = ProcessHandle.current().info().command().orElseThrow();
    List<String> words =
        new ArrayList<>(
            List.of(java, "-cp", System.getProperty("java.class.path"), Main.class.getName()));
    words.addAll(List.of(arguments));
    return new ProcessBuilder(words);
  }

  String succeeds() {
    assertThat(status).as(text).isZero();
    return text;
  }

  void failsSaying(String cause) {
    assertThat(status).as(text).isEqualTo(1);
    assertThat(text).contains(cause).doesNotContain("\tat ");
  }
}
