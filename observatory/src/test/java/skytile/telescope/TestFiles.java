package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a pipeline does in the tests. */
final class TestFiles {
  static final String HEADER = "exposureId,mjd,band,ra,dec,flux,fluxErr\n";

  private TestFiles() {}

  static Path write(Path folder, String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  static Path writeSealed(Path folder, String name, String text) throws IOException {
    Path file = write(folder, name, text);
    seal(file);
    return file;
  }

  static Path seal(Path name) throws IOException {
    return Sealer.DEFAULT.seal(List.of(name)).getFirst().file();
  }

  /** Writes one as a pipeline's shell does, with these lines before those of the files. */
  static Path manifest(Path folder, String name, String lines, String files)
      throws IOException, InterruptedException {
    String command =
        "(printf '%s\\n' && sha256sum %s && echo end) > '%s.done'".formatted(lines, files, name);
    assertThat(shell(folder, command)).isZero();
    return folder.resolve(name + ".done");
  }

  /** Returns the exit code. */
  static int shell(Path folder, String command) throws IOException, InterruptedException {
    return new ProcessBuilder("bash", "-c", command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
