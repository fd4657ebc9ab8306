package skytile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

class PromisesPageTest {
  @Test
  void everyTestThatItNamesExists() throws IOException {
    List<String> named =
        Pattern.compile("`(\\w+Test)`")
            .matcher(Files.readString(Path.of("docs/internals/promise-tests.md")))
            .results()
            .map(match -> match.group(1) + ".java")
            .toList();
    try (Stream<Path> files =
        PackageOrderTest.MODULES.stream().flatMap(PromisesPageTest::testsOf)) {
      assertThat(named)
          .isNotEmpty()
          .isSubsetOf(files.map(file -> file.getFileName().toString()).toList());
    }
  }

  private static Stream<Path> testsOf(String module) {
    return FileUtils.listFiles(new File(module, "src/test/java"), null, true).stream()
        .map(File::toPath);
  }
}
