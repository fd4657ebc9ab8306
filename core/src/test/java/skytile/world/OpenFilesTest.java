package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class OpenFilesTest {
  private static final int MOST = 20;

  @TempDir Path folder;

  /** How many descriptors this process has on a folder's files that have not been deleted. */
  public static long descriptorsUnder(Path folder) throws IOException {
    Path real = folder.toRealPath();
    try (Stream<Path> all = Files.list(Path.of("/proc/self/fd"))) {
      return all.filter(
              link -> {
                try {
                  return link.toRealPath().startsWith(real);
                } catch (IOException gone) {
                  return false;
                }
              })
          .count();
    }
  }

  @Test
  void aFileKeepsItsBytesWhateverBecomesOfItsName() throws IOException {
    Disk disk = new FolderDisk(folder, new OpenFiles(() -> MOST));
    List<Disk.Input> all =
        IntStream.range(0, 4)
            .parallel()
            .mapToObj(seed -> churn(disk, seed))
            .flatMap(List::stream)
            .toList();
    disk.write("last", new byte[1]);
    assertThat(disk.read("last")).isPresent();
    assertThat(disk.list()).hasSizeGreaterThan(10 * MOST);
    assertThat(descriptorsUnder(folder)).isLessThanOrEqualTo(MOST);
    all.forEach(Disk.Input::close);
    assertThat(descriptorsUnder(folder)).isZero();
  }

  @Test
  void filesThatTakeTurnsToBeOpenAreNotMapped() throws IOException {
    Disk disk = new FolderDisk(folder, new OpenFiles(() -> MOST));
    List<Disk.Input> all = new ArrayList<>();
    for (byte number = 0; number < 4 * MOST; number++) {
      Files.write(folder.resolve("file-" + number), new byte[] {0, number, 0});
      all.add(disk.open("file-" + number).orElseThrow());
    }
    for (int read = 0; read < 3 * all.size(); read++) {
      Disk.Input file = all.get(read % all.size());
      boolean wasShut = read >= all.size();
      assertThat(file.isCached(1, 1) && wasShut).as("cached, though nobody has looked").isFalse();
      assertThat(file.read(1, 1)).containsExactly(read % all.size()).isEqualTo(file.readOnce(1, 1));
    }
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .noneMatch(line -> line.contains(folder.getFileName().toString()));
    all.forEach(Disk.Input::close);
  }

  private static List<Disk.Input> churn(Disk disk, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Disk.Input> inputs = new ArrayList<>();
    for (int step = 0; step < 120; step++) {
      String name = seed + "-" + random.nextInt(200);
      String draft = random.nextBoolean() ? name : name + ".draft";
      create(disk, draft, step);
      disk.rename(draft, name);
      inputs.add(disk.open(name).orElseThrow());
      disk.delete(seed + "-" + random.nextInt(400));
      int earlier = random.nextInt(inputs.size());
      assertThat(inputs.get(earlier).read(0, 1)).containsExactly(earlier);
    }
    for (int step = 0; step < inputs.size(); step++) {
      assertThat(inputs.get(step).read(0, 1)).containsExactly(step);
    }
    return inputs;
  }

  @Test
  void oneThatAnotherProgramReplacedWhileItWasShutGivesAnErrorAndNoOtherBytes() throws IOException {
    Disk disk = new FolderDisk(folder, new OpenFiles(() -> MOST));
    List<Disk.Input> inputs = new ArrayList<>();
    for (int number = 0; number < 3 * MOST; number++) {
      create(disk, "" + number, number);
      inputs.add(disk.open("" + number).orElseThrow());
    }
    Files.move(folder.resolve("1"), folder.resolve("0"), StandardCopyOption.ATOMIC_MOVE);
    assertThatThrownBy(() -> inputs.getFirst().read(0, 1))
        .hasMessageContaining("replaced by another program");
    inputs.forEach(Disk.Input::close);
  }

  private static void create(Disk disk, String name, int content) {
    try (Disk.Output out = disk.create(name)) {
      out.append(new byte[] {(byte) content}, 0, 1);
    }
  }
}
