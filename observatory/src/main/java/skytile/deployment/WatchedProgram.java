package skytile.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A program whose exit status is added to its log. Only a parent learns that status, and the
 * command that starts a node ends long before it, so a small shell stays behind as the parent.
 *
 * @param program empty if it ended at once
 */
record WatchedProgram(Process shell, Optional<ProcessHandle> program) {
  /**
   * The shell outlives the signals of its terminal. It catches them, since the program would
   * inherit their being ignored. The inner shell prints its id, and then becomes the program.
   */
  private static final String SCRIPT =
      """
      trap : HUP INT QUIT TERM
      exec 3>&2 2>/dev/null
      sh -c 'echo $$; exec "$@" </dev/null >&3 2>&3 3>&-' sh "$@"
      status=$?
      printf '{"timestamp":%s000,"level":"INFO","threadName":"launcher","loggerName":"skytile.deployment",\
      "formattedMessage":"the process ended with status %s","throwable":null}\\n' "$(date +%s)" $status >&3
      exit $status
      """;

  /** Runs it in the folder of its log, with these variables added to the environment. */
  static WatchedProgram start(List<String> command, Map<String, String> variables, Path log)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("sh")
            .directory(log.resolveSibling(".").toFile())
            .redirectError(Redirect.appendTo(log.toFile()));
    builder.environment().putAll(variables);
    Process shell = builder.start();
    // As arguments, the words would make a search for the node's process find the shell too.
    try (Writer script = shell.outputWriter(UTF_8)) {
      script.write(
          command.stream().map(WatchedProgram::quoted).collect(joining(" ", "set -- ", "\n")));
      script.write(SCRIPT);
    }
    try (BufferedReader said = shell.inputReader(UTF_8)) {
      return new WatchedProgram(
          shell,
          Optional.ofNullable(said.readLine()).map(Long::valueOf).flatMap(ProcessHandle::of));
    }
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  Optional<ProcessHandle> running() {
    return program.filter(ProcessHandle::isAlive);
  }

  /** Waits until it has ended, and its log says so. A signal gives 128 plus its number. */
  int exitStatus() {
    return shell.onExit().join().exitValue();
  }
}
