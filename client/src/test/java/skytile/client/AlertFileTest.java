package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"", ".1", ".2", ".64", ".130"})
  void aNameThatARunCouldReachIsInTheWay(String suffix) throws IOException {
    Path taken = Files.createFile(folder.resolve("alerts.avro" + suffix));
    assertThat(AlertFile.anyVolume(folder.resolve("alerts.avro"))).contains(taken);
  }

  @ParameterizedTest
  @ValueSource(strings = {".20270108", ".270108", ".61413", ".1799520597", ".200", ".008", ".1.gz"})
  void aFileThatWasSetAsideUnderItsDateIsNot(String suffix) throws IOException {
    Files.createFile(folder.resolve("alerts.avro" + suffix));
    assertThat(AlertFile.anyVolume(folder.resolve("alerts.avro"))).isEmpty();
  }
}
