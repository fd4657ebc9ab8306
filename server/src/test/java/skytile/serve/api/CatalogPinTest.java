package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.TestCatalogs;
import skytile.world.KnownBug;
import skytile.world.SimulatedDisk;

class CatalogPinTest {
  @Test
  void aStreamThatOutlastsTheUpgradeIsPinnedFromThenOn() {
    CatalogShelf shelf = new CatalogShelf(new SimulatedDisk(1), 0);
    List<CatalogLabel> first = List.of(TestCatalogs.add(shelf, "g", "ra,dec\n1,2\n"));
    List<CatalogLabel> replaced = List.of(TestCatalogs.add(shelf, "g", "ra,dec\n3,4\n"));
    AtomicBoolean isUpgraded = new AtomicBoolean();
    Supplier<String> ending = CatalogPin.ending(first, Optional.empty(), isUpgraded::get);
    assertThat(ending.get()).isEmpty();

    isUpgraded.set(true);
    Optional<String> digest = Optional.of("7-" + "0".repeat(32) + ending.get());

    assertThatThrownBy(() -> CatalogPin.ending(replaced, digest, isUpgraded::get))
        .hasMessageContaining("another table");
  }

  @Test
  @KnownBug(value = "old-mirror-refuses-a-pinned-digest", fails = "the form that 5.0.0 takes")
  void aMirrorOfReleaseFiveTakesAPinnedDigest() {
    CatalogShelf shelf = new CatalogShelf(new SimulatedDisk(1), 0);
    List<CatalogLabel> read = List.of(TestCatalogs.add(shelf, "g", "ra,dec\n1,2\n"));

    assertThat("7-" + "0".repeat(32) + CatalogPin.ending(read, Optional.empty(), () -> true).get())
        .as("the form that 5.0.0 takes")
        .matches("[0-9]{1,11}-\\p{XDigit}{32}");
  }
}
