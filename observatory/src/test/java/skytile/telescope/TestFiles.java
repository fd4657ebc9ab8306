package skytile.telescope;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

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
    Sealer.seal(file);
    return file;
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
