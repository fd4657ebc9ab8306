package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.cluster.security.Authority;

class ConnectionTest {
  @Test
  void aChangedAuthorityIsReadAgainAndAHalfWrittenOneIsNotTaken(@TempDir Path dir)
      throws IOException {
    Authority.create(dir);
    Path ca = dir.resolve("ca.pem");
    String whole = Files.readString(ca);
    Endpoints endpoints =
        new Endpoints(
            List.of(URI.create("https://127.0.0.1:1")), Optional.empty(), Optional.of(ca));
    try (Connection connection = new Connection(() -> new Client(endpoints))) {
      Client first = connection.get();
      assertThat(connection.get()).isSameAs(first);

      Files.writeString(ca, whole.substring(0, 100));
      Files.setLastModifiedTime(ca, FileTime.fromMillis(1000));
      assertThat(connection.get()).isSameAs(first);

      Files.writeString(ca, whole);
      assertThat(connection.get()).isNotSameAs(first);
    }
  }
}
