package skytile.serve.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.world.SimulatedDisk;

class FileCoordinatorStoreTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyWriteThatWasAnsweredOutlastsAPowerCut(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedDisk disk = new SimulatedDisk(seed);
    Map<Byte, Byte> answered = new HashMap<>();
    for (int writes : new int[] {0, 7, 999, 1000, 1003, 1, 0}) {
      var store = new FileCoordinatorStore(() -> disk);
      Write claim = store.claim().join();
      assertThat(
              claim.entries().stream()
                  .collect(Collectors.toMap(it -> it.key()[0], it -> it.value().orElseThrow()[0])))
          .isEqualTo(answered);
      for (int number = 1; number <= writes; number++) {
        byte key = (byte) random.nextInt(20);
        byte value = (byte) random.nextInt();
        var entry = new Entry(new byte[] {key}, Optional.of(new byte[] {value}));
        assertThat(store.write(new Write(claim.epoch(), number, List.of(entry))).join()).isTrue();
        answered.put(key, value);
      }
      assertThat(disk.list()).hasSizeLessThanOrEqualTo(1000);
      disk.powerCut();
    }
  }

  @Test
  void aDamagedFileIsNeverTakenForNoCommits() {
    SimulatedDisk disk = new SimulatedDisk(1);
    var store = new FileCoordinatorStore(() -> disk);
    store.claim().join();
    disk.flipBit();

    assertThatThrownBy(store::claim).hasMessageContaining("is damaged");
  }
}
