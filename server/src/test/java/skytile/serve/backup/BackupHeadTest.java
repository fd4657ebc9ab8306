package skytile.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Edition;
import skytile.exposure.Footprint;
import skytile.exposure.Rider;
import skytile.save.ledger.Loss;
import skytile.save.ledger.Outlook;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;

class BackupHeadTest {
  @Test
  void release3CanReadOnlyAHeadOfWhichItWouldDropNothing() {
    Rider column = new Rider.NewColumn(Column.parse("x:float"));
    Rider withdrawal =
        new Rider.Withdrawal(2, new ContentHash(1, 2), new Footprint(0, 0, 1), List.of(), "clouds");

    assertThat(isForRelease3(waiting())).isTrue();
    assertThat(isForRelease3(waiting(column))).isFalse();
    assertThat(isForRelease3(waiting(withdrawal))).isFalse();
    assertThat(isForRelease3(waiting().after(Loss.at(1, 0)))).isFalse();
  }

  private static Outlook waiting(Rider... riders) {
    return new Outlook(6, Edition.of(3, Stream.of(riders)), List.of(), List.of(riders), List.of());
  }

  private static boolean isForRelease3(Outlook outlook) {
    var head = new BackupRoutes.Head(new Charter(10, 2, 3, 1), Optional.of(outlook), 6);
    return Envelope.isInFormat(BackupRoutes.encode(head), StoredFormat.CURRENT);
  }
}
