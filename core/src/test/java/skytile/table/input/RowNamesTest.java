package skytile.table.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.table.input.Samples.csv;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import skytile.world.BadInput;

/** R's write.table begins each row with a name, for which its header has no column. */
class RowNamesTest {
  @Test
  void rowNamesShiftNoColumnEvenIfBadRowsAreSkipped() {
    Random random = new Random(1);
    for (int trial = 0; trial < 400; trial++) {
      String separator = List.of(",", "\t", ";", " ").get(trial % 4);
      // Between spaces, an empty value leaves a trace only among quotes.
      String quote = separator.equals(" ") || random.nextBoolean() ? "'" : "";
      String empty = random.nextBoolean() ? quote + quote : "";
      double filled = List.of(0.0, 0.2, 0.8, 1.0).get(random.nextInt(4));
      StringBuilder file = new StringBuilder("'ra'_'dec'_'flux'_'fluxErr'_'note'\n");
      for (int row = 1, rows = trial < 8 ? 20_000 : random.nextInt(2, 9); row <= rows; row++) {
        file.append("'%s'_10.5_2.5_3_4_".formatted(row));
        file.append(random.nextDouble() < filled ? "'a'" : empty).append('\n');
      }
      String text = file.toString().replace("'", quote).replace("_", separator).replace('\'', '"');
      assertThatThrownBy(() -> csv(text), "%s", text.substring(0, Math.min(400, text.length())))
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("row.names=FALSE");
    }
  }

  @Test
  void rowNamesShowBetweenSpacesWithoutQuotesToo() {
    for (String text :
        List.of(
            "ra dec flux fluxErr note\n1 10.5 2.5 3 4 \n2 11.5 2.5 3 4 \n",
            "ra dec flux fluxErr\n1 10.5 2.5 3 \n2 11.5 2.5 3 \n",
            "ra dec note flux fluxErr\n1 10.5 2.5  3 4\n2 11.5 2.5  3 4\n",
            "chip ra dec note flux fluxErr\n1 7 10.5 2.5  3 4\n2 7 11.5 2.5  3 4\n",
            "id ra dec note flux fluxErr\n1 7 10.5 2.5  3 4\n2 8 11.5 2.5  3 4\n",
            "chip name ra dec flux fluxErr\n1 7  10.5 2.5 3 4\n2 7  11.5 2.5 3 4\n",
            "chip ra dec flux fluxErr\n1 7 10.5 2.5 3 \n2 7 11.5 2.5 3 \n",
            "chip ra dec flux fluxErr note\n1 7 10.5 2.5 3 4 \n2 7 11.5 2.5 3 4 \n")) {
      assertThatThrownBy(() -> csv(text), "%s", text).hasMessageContaining("row.names=FALSE");
    }
    assertThat(csv("id ra dec flux fluxErr snr\n1 1.5 2 3 4 5 \n2 2.5 2 3 4 5 \n").whole().ra())
        .containsExactly(1.5, 2.5);
  }

  @Test
  void rowsMayEndWithASeparatorWhereTheirFirstValuesAreNoRowNames() {
    for (String text :
        List.of(
            "ra,dec,flux,fluxErr\n1.0,2,3,4,\n2.0,2,3,4,\n",
            "chip,ra,dec,flux,fluxErr\n7,1,2,3,4,\n7,2,2,3,4,\n",
            "source,ra,dec,flux,fluxErr\n0,1,2,3,4,\n1,2,2,3,4,\n",
            "name,ra,dec,flux,fluxErr\na,1,2,3,4,\nb,2,2,3,4,\n",
            "id,flux,fluxErr,ra,dec\n1,3,4,1,2,\n2,3,4,2,2,\n",
            "id,ra,dec,flux,fluxErr,\n1,1,2,3,4,\n2,2,2,3,4,\n",
            "source chip ra dec flux fluxErr flags\n1 0 1.0 2 3 4 0 \n2 0 2.0 2 3 4 0 \n",
            "id ra dec flux fluxErr\n1 1 2 3 4 \n2 2 2 3 4 \n",
            "'','ra','dec','flux','fluxErr','n'\n'1',1,2,3,4,''\n'2',2,2,3,4,\n")) {
      assertThat(csv(text.replace('\'', '"')).whole().ra()).as(text).containsExactly(1, 2);
    }
  }
}
