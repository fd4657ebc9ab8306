package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skytile.client.Client;
import skytile.telescope.Receipts;

/**
 * Where a sender keeps its receipts. By default that is outside the cluster's folder, since they
 * must outlast its being put back to an older copy.
 */
final class SentLogOption {
  private static final String PREFIX = ".skytile-sent-";

  @Option(
      names = "--sent-log",
      paramLabel = "FILE",
      description =
          "Where to keep the receipts, by which a cluster that has lost exposures is noticed."
              + " Default: .skytile-sent in a watched folder, and otherwise a file for the survey"
              + " in ~/.local/state/skytile.")
  private @Nullable Path file;

  Optional<Path> given() {
    return Optional.ofNullable(file);
  }

  Receipts open(ClusterOptions cluster, Client.Status status) throws IOException {
    if (file != null) {
      return Receipts.in(file, status);
    }
    // Surveys from before release 5 have no id, so only their addresses tell them apart.
    Optional<Path> dir = cluster.dir();
    String address =
        dir.isPresent()
            ? dir.get().toRealPath().toString()
            : cluster.endpoints().nodes().stream()
                .map(String::valueOf)
                .sorted()
                .toList()
                .toString();
    String survey =
        Receipts.surveyOf(status)
            .orElse(UUID.nameUUIDFromBytes(address.getBytes(UTF_8)).toString());
    Path folder = stateFolder().or(() -> dir).orElse(Path.of(""));
    return Receipts.in(
        Receipts.formerLogAmong(logsIn(folder), status).orElse(folder.resolve(PREFIX + survey)),
        status);
  }

  /** Those of surveys that have an id. */
  private static List<Path> logsIn(Path folder) {
    return Stream.ofNullable(folder.toAbsolutePath().toFile().list())
        .flatMap(Stream::of)
        .filter(name -> name.matches(Pattern.quote(PREFIX) + "[0-9a-f]{16}"))
        .sorted()
        .map(folder::resolve)
        .toList();
  }

  /** Where a watcher keeps a copy of the log that lies in its folder. */
  Optional<Path> spareFor(Path folder) {
    UUID name =
        UUID.nameUUIDFromBytes(folder.toAbsolutePath().normalize().toString().getBytes(UTF_8));
    return file == null
        ? stateFolder().map(it -> it.resolve(".skytile-spare-" + name))
        : Optional.empty();
  }

  /** A service's account may have no home. */
  private static Optional<Path> stateFolder() {
    Path state =
        variable("XDG_STATE_HOME")
            .orElse(
                variable("HOME")
                    .orElse(Path.of(System.getProperty("user.home")))
                    .resolve(".local/state"))
            .resolve("skytile");
    boolean exists =
        Files.isDirectory(state) || state.toFile().mkdirs() || Files.isDirectory(state);
    return Optional.of(state).filter(it -> exists && Files.isWritable(it));
  }

  private static Optional<Path> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).map(Path::of).filter(Path::isAbsolute);
  }
}
