package skytile.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.exposure.Extras;
import skytile.exposure.HistoryDigest;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.exposure.RandomColumns;
import skytile.save.ledger.Lineage;
import skytile.store.CurvePosition;
import skytile.store.replica.ShardPages;
import skytile.wire.Envelope;

/** Pages of light curves between this release and release 3, as mirrors and backups read them. */
class CurvePagesTest {
  private static final HistoryDigest HISTORY = new HistoryDigest(1, 2);
  private static final Lineage AS_OF = Lineage.of(9, HISTORY);
  private static final long[] IDS = {7};
  private static final byte[] RECORDS = {1, 2, 3};
  private static final int[] ENDS = {3};
  private static final Matches MATCHES = Matches.ofRecipe1(3);

  private static byte[] answer(Optional<Extras> extras) {
    LightCurves curves = new LightCurves(IDS, RECORDS, ENDS, ENDS, MATCHES, extras);
    return BackupRoutes.encode(
        new BackupRoutes.Curves(
            HISTORY, new ShardPages.CurvePage(AS_OF, curves, CurvePosition.END)));
  }

  private static LightCurves read(byte[] answer) {
    return BackupRoutes.pages(_ -> answer, _ -> AS_OF, Runnable::run)
        .curves(new ShardPages.CopyCurves(0, 9, 0, 1))
        .join()
        .curves();
  }

  @Test
  void extrasComeInAFormatThatRelease3Refuses() {
    RandomColumns columns = new RandomColumns(1).declare(20);
    Extras extras = columns.extras(columns.values(3));
    byte[] answer = answer(extras.ifAny());
    assertThat(Envelope.isInFormat(answer, 5)).isTrue();
    assertThat(read(answer).extras()).isEqualTo(extras).isNotEqualTo(Extras.NONE);
  }
}
