package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WatchedProgramTest {
  @TempDir Path dir;

  @Test
  void aKillIsLoggedThoughTheShellWasAskedToStopFirst() throws IOException {
    WatchedProgram sleeper = start("sleep", "60");
    sleeper.shell().toHandle().destroy();
    sleeper.running().orElseThrow().destroyForcibly();

    assertThat(sleeper.exitStatus()).isEqualTo(137);
    assertThat(sleeper.running()).isEmpty();
    assertThat(new ObjectMapper().readTree(log()).get("formattedMessage").asText())
        .isEqualTo("the process ended with status 137");
  }

  @Test
  void theProgramCanStillBeAskedToStop() throws IOException {
    WatchedProgram sleeper = start("sleep", "60");
    sleeper.running().orElseThrow().destroy();
    assertThat(sleeper.exitStatus()).isEqualTo(143);
  }

  @Test
  void wordsStayWords() throws IOException {
    String word = "it's \"$HOME\" `id` \\n *\n; exit 9";
    assertThat(start("printf", "<%s>", word, "").exitStatus()).isZero();
    assertThat(log()).startsWith("<" + word + "><>").contains("ended with status 0");
  }

  @Test
  void aProgramThatIsMissingIsNamed() throws IOException {
    assertThat(start("./no-such-program").exitStatus()).isEqualTo(127);
    assertThat(log()).contains("no-such-program");
  }

  private WatchedProgram start(String... command) throws IOException {
    return WatchedProgram.start(List.of(command), Map.of(), dir.resolve("node.log"));
  }

  private String log() throws IOException {
    return Files.readString(dir.resolve("node.log"));
  }
}
