package skytile.serve.catalogs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.TestCatalogs;
import skytile.save.access.NodeReport;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.api.Vocabulary;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class CatalogKeeperTest {
  private final CatalogShelf peer = new CatalogShelf(new SimulatedDisk(1), 0);
  private final CatalogLabel first = TestCatalogs.add(peer, "first", "ra,dec\n1,2\n");
  private final CatalogLabel second = TestCatalogs.add(peer, "second", "ra,dec\n3,4\n");
  private final SimulatedDisk disk = new SimulatedDisk(2);
  private final List<LoggedDeclaration> changes = new ArrayList<>();
  private long nowNanos;
  private long spareBytes = Long.MAX_VALUE;
  private boolean isCutOff;
  private CatalogKeeper keeper = restart();

  @Test
  void whatWasVouchedForOutlastsARestartAndACutButNotAnHourUndeclared() {
    assertThat(keeper.hold(first.hash())).isFalse();
    assertThat(keeper.tend(true)).isTrue();
    assertThat(keeper.hold(first.hash())).isTrue();
    disk.powerCut();
    keeper = restart();
    assertThat(keeper.tend(true)).isTrue();

    isCutOff = true;
    nowNanos += CatalogKeeper.SPARED_FOR.toNanos();
    assertThat(keeper.tend(false)).isFalse();
    assertThat(disk.list()).containsExactlyInAnyOrderElementsOf(peer.filesOf(first.hash()));
    isCutOff = false;
    assertThat(keeper.tend(true)).isTrue();
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void aRemovalFreesTheDiskAtOnceUnlessTheCatalogIsBeingAddedAgain() {
    declare(first, true);
    declare(second, true);
    assertThat(keeper.tend(true)).isTrue();
    declare(first, false);
    declare(second, false);
    assertThat(keeper.hold(second.hash())).isTrue();
    assertThat(keeper.tend(true)).isTrue();
    assertThat(disk.list()).containsExactlyInAnyOrderElementsOf(peer.filesOf(second.hash()));
  }

  @Test
  void aNodeIsNotReadyBeforeItsFirstCheck() {
    peer.delete(first.hash());
    declare(first, true);

    assertThat(keeper.addTo(NodeReport.Files.WELL).isStuck()).as("serves meanwhile").isFalse();
    assertThat(keeper.tend(true)).isFalse();
    assertThat(keeper.addTo(NodeReport.Files.WELL).isStuck()).as("serves meanwhile").isTrue();
  }

  @Test
  void aCatalogThatIsLostEverywhereIsReportedAndHoldsUpNoOther() {
    peer.delete(first.hash());
    declare(first, true);
    declare(second, true);
    assertThat(keeper.tend(true)).isFalse();
    assertThat(keeper.waitingFor()).startsWith("it lacks the catalog first: ");
    assertThat(keeper.holdsAllAsOf(1)).isFalse();
    assertThat(keeper.hold(second.hash())).isTrue();
  }

  @Test
  void nothingIsWrittenIntoTheReserve() {
    declare(first, true);
    spareBytes = 0;
    assertThat(keeper.tend(true)).isFalse();
    assertThat(keeper.waitingFor()).contains("the disk is full");
    assertThatThrownBy(() -> keeper.take(first.hash(), peer.read(first.hash())))
        .isInstanceOf(Unavailable.class);
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void afterAnyDamageItIsReachableOnlyWithEveryFileSynced() {
    SplittableRandom random = new SplittableRandom(1);
    declare(first, true);
    declare(second, true);
    assertThat(keeper.tend(true)).isTrue();
    for (int round = 0; round < 200; round++) {
      assertThat(random.nextBoolean() ? disk.flipBit() : disk.loseFile()).isTrue();
      keeper = restart();
      assertThat(keeper.waitingFor()).isNotEmpty();
      disk.failAfter(random.nextInt(8));
      var _ = keeper.tend(true);
      disk.heal();
      if (!keeper.waitingFor().isEmpty()) {
        assertThat(keeper.tend(true)).isTrue();
      }
      assertThat(keeper.holdsAllAsOf(2)).isTrue();
      disk.powerCut();
      peer.list().forEach(file -> assertThat(disk.read(file)).contains(peer.read(file)));
    }
  }

  @Test
  void theScrubFindsRotAndALostFileThatNobodyReads() {
    declare(first, true);
    assertThat(keeper.tend(true)).isTrue();
    for (boolean isLost : new boolean[] {false, true}) {
      assertThat(isLost ? disk.loseFile() : disk.flipBit()).isTrue();
      assertThat(List.of(keeper.tend(false), keeper.tend(false))).contains(false);
      assertThat(keeper.holdsAllAsOf(1)).isFalse();
      assertThat(keeper.tend(true)).isTrue();
      disk.list().forEach(file -> assertThat(disk.read(file)).contains(peer.read(file)));
      assertThat(disk.list()).hasSize(2);
    }
  }

  private CatalogKeeper restart() {
    return new CatalogKeeper(
        new CatalogShelf(disk, 1 << 20),
        this::declarations,
        peer::read,
        () -> spareBytes,
        () -> nowNanos);
  }

  private SurveyDeclarations declarations() {
    if (isCutOff) {
      throw new Unavailable("no leader");
    }
    return new SurveyDeclarations(List.copyOf(changes));
  }

  private void declare(CatalogLabel label, boolean stands) {
    Optional<String> document = Optional.of(Vocabulary.CATALOGS.write(label)).filter(_ -> stands);
    changes.add(
        new LoggedDeclaration(
            changes.size() + 1, 0, Vocabulary.CATALOGS.kind(), label.name(), document));
  }
}
