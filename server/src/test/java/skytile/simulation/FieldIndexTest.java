package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.cluster.ByShard;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.node.Services;
import skytile.sky.Pointing;
import skytile.store.replica.AnchorService;

/** An announced field is decided without the tiles, and no pointing changes a decision. */
class FieldIndexTest {
  private static final Pointing HERE = new Pointing(0.001, 20, 0.02);
  private static final Pointing THERE = new Pointing(200, -89.99, 0.02);

  private final Site site =
      Site.where(it -> it.machines.size() == 3 && it.first.charter().shards() > 2);
  private final SplittableRandom random = new SplittableRandom(1);
  private KnownObjects known = KnownObjects.NONE;
  private long lastId;
  private int proposals;

  FieldIndexTest() {
    for (Site.Machine machine : site.machines) {
      Services node = machine.services;
      node.peers()
          .handle(
              AnchorService.Propose.class,
              request -> {
                proposals++;
                return ByShard.of(
                    request.shards(),
                    AnchorService.Patches::shard,
                    part ->
                        node.shards()
                            .read(
                                part.shard(),
                                request.asOf(),
                                () -> false,
                                machine.life,
                                store -> store.objects(part.area(), request.asOf())));
              });
    }
    observe(HERE);
    observe(THERE);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void anAnnouncedFieldAsksNoTile() {
    announce(HERE);
    assertThat(observe(HERE)).isZero();
    assertThat(observe(HERE)).as("the pointing is used up").isPositive();
  }

  @Test
  void fieldsThatAreAnnouncedTogetherAreReadyInTurn() {
    List.of(HERE, HERE, THERE).forEach(this::announce);
    assertThat(List.of(observe(HERE), observe(HERE), observe(THERE))).containsOnly(0);
  }

  @Test
  void aFieldIsLoadedAgainAfterAnotherExposure() {
    announce(THERE);
    assertThat(observe(HERE)).isPositive();
    assertThat(observe(THERE)).isZero();
  }

  @Test
  void aPointingThatIsTooSmallIsNotUsed() {
    announce(new Pointing(HERE.raDeg(), HERE.decDeg(), 0));
    assertThat(observe(HERE)).isPositive();
  }

  private void announce(Pointing pointing) {
    site.machines.getLast().services.pointings().announce(pointing);
    site.timeline.rest(Duration.ofSeconds(5));
  }

  /** Checks the decision against the rule's own, and gives the requests that tiles got for it. */
  private int observe(Pointing field) {
    Exposure exposure = Exposure.blank(++lastId, 61_000, Band.R, 200);
    for (int row = 0; row < exposure.size(); row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = (field.raDeg() + 360 + random.nextDouble(-0.012, 0.012)) % 360;
      exposure.dec()[row] = field.decDeg() + random.nextDouble(-0.01, 0.012);
    }
    Decision expected =
        Association.prepare(exposure, site.first.charter().matchRadiusArcsec(), Recipe.NEWEST)
            .decide(known);
    known = known.plus(KnownObjects.addedBy(exposure, expected));

    proposals = 0;
    site.insist(node -> node.ledger().save(exposure, lastId - 1, false), _ -> {});
    site.timeline.rest(Duration.ofMillis(900));
    int asked = proposals;
    site.timeline.rest(Duration.ofSeconds(10));
    List<ExposureRecord> saved = new ArrayList<>();
    site.insist(node -> node.ledger().exposures(lastId, 0, 1), saved::addAll);
    site.timeline.rest(Duration.ofSeconds(2));
    assertThat(saved.getFirst().decision())
        .isEqualTo(Optional.of(DecisionHash.of(exposure, expected)));
    return asked;
  }
}
