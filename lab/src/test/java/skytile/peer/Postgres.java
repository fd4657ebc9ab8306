package skytile.peer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/** A PostgreSQL server of its own, from Debian's packages. */
final class Postgres {
  private static final boolean ROOT = System.getProperty("user.name").equals("root");

  private final int port;
  private final String password = UUID.randomUUID().toString();

  /** The programs of the newest version that has Q3C. */
  static Optional<Path> installed() {
    return IntStream.iterate(30, version -> version >= 12, version -> version - 1)
        .mapToObj(version -> Path.of("/usr/lib/postgresql/" + version))
        .filter(home -> Files.exists(home.resolve("lib/q3c.so")))
        .map(home -> home.resolve("bin"))
        .findFirst();
  }

  Postgres(Servers servers, int port, int buffersMib) throws IOException, InterruptedException {
    this.port = port;
    Path bin = installed().orElseThrow(() -> new IOException("found no PostgreSQL with Q3C"));
    Path home = Files.createDirectory(servers.folder().resolve("postgres"));
    Path secret = Files.writeString(home.resolve("password"), password);
    home.toFile().setExecutable(false, false);
    home.toFile().setExecutable(true, true);
    if (ROOT) {
      var user = home.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(home, user.lookupPrincipalByName("postgres"));
      Files.setOwner(secret, user.lookupPrincipalByName("postgres"));
    }
    Path data = home.resolve("data");
    List<String> init =
        command(bin.resolve("initdb"), data, "-Upeer", "-Ascram-sha-256", "--pwfile=" + secret);
    init.addAll(List.of("--no-sync", "--no-locale", "--wal-segsize=256"));
    if (servers.start(init, "TERM").waitFor() != 0) {
      throw servers.failure("initdb failed", null);
    }
    try (InputStream tuning = Postgres.class.getResourceAsStream("postgresql.conf")) {
      Files.write(
          data.resolve("postgresql.conf"), tuning.readAllBytes(), StandardOpenOption.APPEND);
    }
    Process server =
        servers.start(
            command(bin.resolve("postgres"), data, "-p" + port, "-B" + buffersMib + "MB"), "QUIT");
    for (int tries = 0; ; tries++) {
      try {
        connect().close();
        return;
      } catch (SQLException e) {
        if (tries == 600 || !server.isAlive()) {
          throw servers.failure("PostgreSQL did not start", e);
        }
        Thread.sleep(100);
      }
    }
  }

  /** Statements are prepared, and values are binary, from their first use. */
  Connection connect() throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?prepareThreshold=-1&sslmode=disable";
    return DriverManager.getConnection(url, "peer", password);
  }

  /** PostgreSQL refuses to run as root. */
  private static List<String> command(Path program, Path data, String... arguments) {
    List<String> command = new ArrayList<>();
    if (ROOT) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"));
    }
    command.addAll(List.of(program.toString(), "-D" + data));
    command.addAll(List.of(arguments));
    return command;
  }
}
