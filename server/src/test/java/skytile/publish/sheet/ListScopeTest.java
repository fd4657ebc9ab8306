package skytile.publish.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.owner.ListScope;
import skytile.owner.StreamPart;
import skytile.sky.AwkwardSky;
import skytile.sky.Healpix;
import skytile.sky.Position;

class ListScopeTest {
  private static final ClusterMap MAP =
      Placement.found(new Charter(10, 2, 256, 1), List.of(new Member(0, "", 0, "", true)));

  /** What lies outside a patch is never listed, so one too small loses alerts. */
  @Test
  void aSmallConesPatchHoldsEveryObjectThatItCanSeeInFewShards() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Position place = AwkwardSky.place(random);
      double radius = Math.pow(10, random.nextDouble(-1, 2));
      ListScope scope =
          scopeOf("cone(%s, %s, %s)".formatted(place.raDeg(), place.decDeg(), radius));
      List<Integer> without = scope.shardsWithout(MAP);

      assertThat(without).as("seed %d", seed).hasSizeGreaterThan(230);
      for (int trial = 0; trial < 50; trial++) {
        Position seen = AwkwardSky.within(place, radius, random);
        Position anchor = AwkwardSky.within(seen, Filter.ANCHOR_REACH_ARCSEC, random);
        long id = Healpix.index(Healpix.MAX_ORDER, anchor.raDeg(), anchor.decDeg());
        assertThat(scope.holds(id)).as("seed %d", seed).isTrue();
        assertThat(without).doesNotContain(MAP.charter().shardOf(id));
      }
    }
  }

  @Test
  void namedObjectsAreAPatchOfJustThem() {
    ListScope scope = scopeOf("objectId IN (7, 8, 1000)");
    for (long id = 0; id < 1100; id++) {
      assertThat(scope.holds(id)).isEqualTo(id == 7 || id == 8 || id == 1000);
    }
  }

  @Test
  void aFilterThatCanPassMuchOfAFieldSharesTheWholeListing() {
    for (String condition : List.of("snr > 5", "cone(10, 20, 3600)", "cone(1, 2, 3) OR snr > 5")) {
      assertThat(scopeOf(condition)).isEqualTo(ListScope.ALL);
    }
  }

  private static ListScope scopeOf(String condition) {
    return new ListScope(StreamPart.WHOLE, ListScope.patchOf(Where.parse(condition)));
  }
}
