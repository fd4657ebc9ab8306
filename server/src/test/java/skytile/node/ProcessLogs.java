package skytile.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import skytile.world.TestFolders;

/**
 * After every test, looks at the logs that processes have written in its temporary folders. It
 * fails the test if one reports a leaked buffer, and keeps them all if the test has failed.
 */
public final class ProcessLogs implements AfterEachCallback, AfterAllCallback {
  private static final Path KEPT = Path.of("target/failed-tests").toAbsolutePath();

  private static final String LOG_NAME = ".*\\.log";

  @Override
  public void afterEach(ExtensionContext test) throws IOException {
    check(test);
  }

  @Override
  public void afterAll(ExtensionContext testClass) throws IOException {
    check(testClass);
  }

  private static void check(ExtensionContext context) throws IOException {
    Optional<AssertionError> leak = leakIn(TestFolders.of(context));
    Optional<Throwable> failure = context.getExecutionException().or(() -> leak);
    if (failure.isPresent()) {
      List<Path> folders =
          Stream.iterate(Optional.of(context), Optional::isPresent, it -> it.get().getParent())
              .flatMap(it -> TestFolders.of(it.get()).stream())
              .toList();
      String method = context.getTestMethod().map(it -> "." + it.getName()).orElse("");
      Path place = KEPT.resolve(context.getRequiredTestClass().getSimpleName() + method);
      if (keep(folders, place)) {
        failure.get().addSuppressed(new Note("The logs of its processes are kept in " + place));
      }
    }
    if (leak.isPresent()) {
      throw leak.get();
    }
  }

  static Optional<AssertionError> leakIn(List<Path> folders) throws IOException {
    for (Path log : logsIn(folders).keySet()) {
      try (Stream<String> lines = Files.lines(log, ISO_8859_1)) {
        Optional<String> report = lines.filter(line -> line.contains("LEAK: ")).findFirst();
        if (report.isPresent()) {
          return Optional.of(new AssertionError(log + " reports a leak: " + report.get()));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns whether there was any log. */
  static boolean keep(List<Path> folders, Path place) throws IOException {
    Map<Path, Path> logs = logsIn(folders);
    for (var log : logs.entrySet()) {
      FileUtils.copyFile(
          log.getKey().toFile(), place.resolve(log.getValue()).toFile(), REPLACE_EXISTING);
    }
    return !logs.isEmpty();
  }

  /** From each log to its path from the name of its temporary folder on. */
  private static Map<Path, Path> logsIn(List<Path> folders) throws IOException {
    Map<Path, Path> logs = new TreeMap<>();
    for (Path folder : folders) {
      Files.walkFileTree(
          folder,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes found) {
              if (found.isRegularFile()
                  && file.getFileName().toString().matches(LOG_NAME)
                  && Files.isReadable(file)) {
                logs.put(file, folder.getParent().relativize(file));
              }
              return FileVisitResult.CONTINUE;
            }

            // Nodes may still run, and delete their files.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException gone) {
              return FileVisitResult.CONTINUE;
            }
          });
    }
    return logs;
  }

  /** A line in the report of a failure. */
  private static final class Note extends Exception {
    Note(String text) {
      super(text, null, false, false);
    }
  }
}
