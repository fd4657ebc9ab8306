package skytile.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.cluster.security.Tokens.Role.ADMIN;
import static skytile.cluster.security.Tokens.Role.INGEST;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.world.BadInput;
import skytile.world.Unavailable;

class TokensTest {
  @TempDir Path dir;

  @Test
  void onlyTheWholeTokenOfTheRightRoleIsAllowed() throws IOException {
    Tokens tokens = Tokens.create(dir);
    String token = tokens.current(INGEST);
    assertThat(tokens.allows(INGEST, "Bearer " + token)).isTrue();
    assertThat(tokens.allows(INGEST, "bearer  " + token)).isTrue();
    assertThat(tokens.allows(ADMIN, "Bearer " + token)).isFalse();
    assertThat(tokens.allows(INGEST, "Bearer " + tokens.current(ADMIN))).isFalse();
    assertThat(tokens.allows(INGEST, null)).isFalse();
    assertThat(List.of(token, "Basic " + token, "Bearer " + token + token))
        .noneMatch(header -> tokens.allows(INGEST, header));
    for (int i = 0; i < token.length(); i++) {
      assertThat(tokens.allows(INGEST, "Bearer " + token.substring(0, i))).isFalse();
      String altered = token.substring(0, i) + "x" + token.substring(i + 1);
      assertThat(tokens.allows(INGEST, "Bearer " + altered)).isFalse();
    }
  }

  @Test
  void aFileFromAnEditorWorksAndItsBlankLinesLetNobodyIn() throws IOException {
    Tokens tokens = Tokens.create(dir);
    Files.writeString(dir.resolve("ingest.token"), "\uFEFF0123456789abcdef \r\n\r\nshort\r\n");
    assertThat(tokens.allows(INGEST, "Bearer 0123456789abcdef")).isTrue();
    assertThat(tokens.allows(INGEST, "Bearer ")).isFalse();
    assertThat(tokens.allows(INGEST, "Bearer short")).isFalse();
    assertThatThrownBy(tokens::check).hasMessageContaining("at least 16");
  }

  @Test
  void aFileThatCannotBeReadIsAFaultOfTheNodeThatNamesIt() throws IOException {
    Tokens tokens = Tokens.create(dir);
    String header = "Bearer " + tokens.current(INGEST);
    assertThat(tokens.problem(INGEST)).isEmpty();
    Files.delete(dir.resolve("ingest.token"));
    assertThatThrownBy(() -> tokens.allows(INGEST, header)).isInstanceOf(Unavailable.class);
    assertThat(tokens.problem(INGEST).orElseThrow()).contains("ingest.token", "account");
  }

  @Test
  void aTokenThatBothRolesShareIsRefused() throws IOException {
    Tokens tokens = Tokens.create(dir);
    tokens.check();
    tokens.replace(ADMIN, List.of(tokens.current(INGEST)));
    assertThatThrownBy(tokens::check)
        .hasMessageContaining("must differ")
        .hasMessageNotContaining(tokens.current(INGEST));
  }

  @ParameterizedTest
  @CsvSource({
    "rwxr-xr-x, rw-------, true",
    "rwxr-xr-x, r--r-----, true",
    "rwx------, rw-r--r--, true",
    "rwxr-xr-x, rw-r--r--, false",
    "rwxr-xr-x, rw-r-----, false",
    "rwxr-xr-x, r--r--r--, false",
    "rwxr-xr-x, r--rw----, false",
    "rwx--x---, rw-r--r--, false"
  })
  void aSecretIsTakenAsItIsMountedButNotOpenToOthers(String folder, String file, boolean isTaken)
      throws IOException {
    Tokens tokens = Tokens.create(dir);
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString(folder));
    Files.setPosixFilePermissions(
        dir.resolve("ingest.token"), PosixFilePermissions.fromString(file));
    if (isTaken) {
      tokens.check();
    } else {
      assertThatThrownBy(tokens::check)
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("chmod 600");
    }
  }
}
