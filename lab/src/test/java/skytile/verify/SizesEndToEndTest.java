package skytile.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.Recipe;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Subscription;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.node.TestCluster;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.survey.ForVerifier;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

/** Whatever is acknowledged can be processed, from no detection to the limits. */
@LongRun
class SizesEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** The most detections in one cell that make no more than 5,000,000 pairs. */
  private static final int WORST_PILE = 3162;

  private final Verifier verifier = new Verifier(2);

  @Test
  void emptyLoneCrowdedLargestAndPiledUpExposuresAreAlertedRight(@TempDir Path dir)
      throws Exception {
    Position field = new Position(268, -31);
    Position pile = Healpix.centre(18, 123_456_789_012L);
    try (TestCluster cluster = TestCluster.start(dir, 3);
        Client client = cluster.client()) {
      long id = 0;
      for (int size : List.of(0, 1, 400_000, Exposure.MAX_DETECTIONS)) {
        saveAndCheck(client, scattered(++id, size, field, 1.5));
      }
      // On the second visit each of its alerts has the whole pile as its history.
      saveAndCheck(client, scattered(++id, WORST_PILE, pile, 0.1 / 3600));
      saveAndCheck(client, scattered(++id, WORST_PILE, pile, 0.1 / 3600));
      for (Exposure tooMuch :
          List.of(
              scattered(id + 1, WORST_PILE + 1, pile, 0.1 / 3600),
              scattered(id + 1, Exposure.MAX_DETECTIONS + 1, field, 1.5))) {
        assertThat(client.save(Uploads.avro(tooMuch), PATIENCE))
            .isInstanceOfSatisfying(
                Outcome.Refused.class, refusal -> assertThat(refusal.status()).isEqualTo(413));
      }
      saveAndCheck(client, scattered(id + 1, 1, pile, 0));
    }
    assertThat(verifier.findings().checks(Promise.HISTORY)).isEqualTo(2_400_002 + 2 * WORST_PILE);
  }

  private void saveAndCheck(Client client, Exposure e) throws InterruptedException {
    assertThat(client.save(Uploads.avro(e), PATIENCE)).isInstanceOf(Outcome.Saved.class);
    verifier.saved(ForVerifier.sent(e), Recipe.NEWEST);
    Verifier.Subscriber subscriber = verifier.subscriber("exposure " + e.id(), false);
    try (AlertStream stream =
        client.alerts(Subscription.range(e.id(), e.id()).givingUpAfter(PATIENCE))) {
      for (var batch = stream.nextAlerts(); !batch.isEmpty(); batch = stream.nextAlerts()) {
        subscriber.got(batch);
      }
    }
    verifier.expectAll(List.of(subscriber), e.id(), e.id());
    verifier.forget(e.id());
    assertThat(verifier.findings().broken()).as("%s", verifier.findings()).isEmpty();
  }

  private static Exposure scattered(long id, int size, Position centre, double reachDeg) {
    SplittableRandom random = new SplittableRandom(id);
    float[] flux = new float[size];
    float[] fluxErr = new float[size];
    for (int row = 0; row < size; row++) {
      flux[row] = row % 1000 == 7 ? Float.NaN : (float) random.nextGaussian(0, 3000);
      fluxErr[row] = row % 1000 == 8 ? 0 : 200;
    }
    return new Exposure(
        id,
        61_000 + id,
        Band.R,
        IntStream.range(0, size).toArray(),
        random.doubles(size, -1, 1).map(offset -> centre.raDeg() + offset * reachDeg).toArray(),
        random.doubles(size, -1, 1).map(offset -> centre.decDeg() + offset * reachDeg).toArray(),
        flux,
        fluxErr,
        random.ints(size).toArray());
  }
}
