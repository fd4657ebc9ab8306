package skytile.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.exposure.Exposure;
import skytile.world.Unavailable;

/** Adds the catalogues and the topic that some floods use, each when it is first asked for. */
public final class FloodFixtures {
  /** What only an operator may do. */
  public interface Operator {
    Client client();

    void addCatalog(String name, Path table) throws IOException, InterruptedException;
  }

  static final int MOST_PARTITIONS = 256;

  private static final int MOST_COLUMNS = 128;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final Operator operator;
  private final Exposure field;
  private final int rows;
  private final Set<String> added = new HashSet<>();

  FloodFixtures(Operator operator, Exposure field, int rows) {
    this.operator = operator;
    this.field = field;
    this.rows = rows;
  }

  /** The name of one that has all the columns that it may, and all its rows in the field. */
  String wideCatalog() {
    return once("floodWide", () -> addCatalog("floodWide", MOST_COLUMNS, 1));
  }

  /** Of one whose rows all lie at one place, so that no index tells them apart. */
  String piledCatalog() {
    return once("floodPiled", () -> addCatalog("floodPiled", 1, 0));
  }

  /** Of one in JSON, with all the partitions that it may have, and all alerts. */
  String wideTopic() {
    String target = "/v1/topics/flood?from=1&format=json&partitions=" + MOST_PARTITIONS;
    return once(
        "flood",
        () -> {
          try (Client admin = operator.client()) {
            Reply reply = admin.send("PUT", target, Optional.empty(), Duration.ofMinutes(1));
            var _ = reply.status() == 201 ? reply : reply.succeeded();
          }
        });
  }

  private void addCatalog(String name, int columns, double spreadDeg)
      throws IOException, InterruptedException {
    Path table = Files.createTempFile(name, ".csv");
    try {
      SplittableRandom random = new SplittableRandom(1);
      int middle = field.size() / 2;
      try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(table))) {
        out.print("ra,dec");
        IntStream.range(0, columns).forEach(column -> out.print(",c" + column));
        for (int row = 0; row < rows; row++) {
          double ra = field.ra()[middle] + spreadDeg * random.nextDouble(-1, 1);
          double dec = field.dec()[middle] + spreadDeg * random.nextDouble(-1, 1);
          out.print("\n" + (ra + 360) % 360 + "," + Math.clamp(dec, -90, 90));
          out.print(("," + row + ".5").repeat(columns));
        }
        out.println();
      }
      operator.addCatalog(name, table);
    } finally {
      Files.delete(table);
    }
  }

  private String once(String name, Step step) {
    try {
      if (added.add(name)) {
        step.run();
      }
      return name;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted");
    }
  }
}
