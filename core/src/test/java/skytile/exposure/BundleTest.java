package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.exposure.RiderLabels.Bundle;

class BundleTest {
  @Test
  void itFindsJustItsOwnOrdersAmongStrangersAndNoneIfOneIsMissing() {
    SplittableRandom random = new SplittableRandom(1);
    for (int strangers = 0; strangers <= SetSketch.CAPACITY; strangers++) {
      int count = random.nextInt(1, 300);
      List<Rider> all =
          new ArrayList<>(
              random
                  .longs(1, 100_000)
                  .distinct()
                  .limit(count + strangers)
                  .mapToObj(BundleTest::withdrawal)
                  .toList());
      List<Rider> own =
          all.stream().limit(count).sorted(Comparator.comparing(Rider::label)).toList();
      Bundle bundle = Bundle.in(Bundle.of(own).label()).orElseThrow();
      Collections.shuffle(all, random);

      assertThat(bundle.findAmong(all)).contains(own);
      all.remove(own.get(random.nextInt(count)));
      assertThat(bundle.findAmong(all)).isEmpty();
    }
  }

  private static Rider withdrawal(long id) {
    return Rider.Withdrawal.of(
        ExposureRecord.of(Exposure.blank(id, 61_000, Band.R, 0), 3), List.of(), "clouds");
  }
}
