package skytile.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.sky.AwkwardSky;
import skytile.sky.Position;

class CellsTest {
  @Test
  void agreesWithHealpyUpToRoundingAtAnEdge() throws IOException {
    try (InputStream file = getClass().getResourceAsStream("/skytile/sky/healpy-vectors.csv")) {
      List<String> rows = new String(file.readAllBytes(), UTF_8).lines().skip(1).toList();
      assertThat(rows).hasSizeGreaterThan(100);
      for (String row : rows) {
        String[] cells = row.split(",", -1);
        long index = Long.parseLong(cells[2]);
        assertThat(mayHold(index, Double.parseDouble(cells[0]), Double.parseDouble(cells[1])))
            .as(row)
            .isTrue();
        Point centre = Point.of(Double.parseDouble(cells[3]), Double.parseDouble(cells[4]));
        assertThat(Math.sqrt(Cells.centre(index).chordSquared(centre))).as(row).isLessThan(1e-14);
      }
    }
  }

  @Test
  void agreesWithTheServer() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 50_000; i++) {
      Position at =
          i % 2 == 0
              ? AwkwardSky.anywhere(random)
              : AwkwardSky.within(AwkwardSky.place(random), 1, random);
      long id = AwkwardSky.id(at);
      assertThat(Cells.of(at.raDeg(), at.decDeg())).as("%s", at).isEqualTo(id);
    }
  }

  /** Whether a position is in a cell, or within a thousandth of a cell of it. */
  private static boolean mayHold(long cell, double raDeg, double decDeg) {
    for (int i = 0; i < 9; i++) {
      double ra = (raDeg + (i % 3 - 1) * 1e-10 + 360) % 360;
      if (Cells.of(ra, Math.clamp(decDeg + (i / 3 - 1) * 1e-10, -90, 90)) == cell) {
        return true;
      }
    }
    return false;
  }
}
