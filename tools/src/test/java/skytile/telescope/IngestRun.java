package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import skytile.cli.Main;

/** One run of {@code skytile ingest}, in this process. */
record IngestRun(int exitCode, String out, String err) {
  static IngestRun ingest(Object... arguments) {
    return of("ingest", arguments);
  }

  /** All that another command prints, which must succeed. */
  static String succeeds(String command, Object... arguments) {
    IngestRun run = of(command, arguments);
    return run.results() + run.err;
  }

  static String fails(String command, Object... arguments) {
    return of(command, arguments).refusal();
  }

  private static IngestRun of(String command, Object[] arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    Stream<Object> flat =
        Stream.of(arguments)
            .flatMap(it -> it instanceof Object[] more ? Stream.of(more) : Stream.of(it));
    String[] words =
        Stream.concat(Stream.of(command), flat.map(String::valueOf)).toArray(String[]::new);
    int exitCode =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(words);
    return new IngestRun(exitCode, out.toString(), err.toString());
  }

  List<String> results() {
    assertThat(exitCode).as(err).isZero();
    return out.lines().toList();
  }

  String refusal() {
    assertThat(exitCode).as(out).isOne();
    return err;
  }

  /** One exposure, in every format. */
  static List<Path> formats() throws IOException {
    Path folder = Path.of("core/src/test/resources/skytile/table").toAbsolutePath();
    return FileNames.inOrder(Listing.children(folder)).stream().filter(FileNames::isTable).toList();
  }
}
