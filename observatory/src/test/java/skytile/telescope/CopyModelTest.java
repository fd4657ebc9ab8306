package skytile.telescope;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.world.FolderDisk;

/**
 * Any tool copies a {@link SealingPipeline}'s files: in any order, cut anywhere, with a hole, or as
 * they were long before. Every copy has the same time, so that times show nothing.
 */
class CopyModelTest extends WatchedInbox {
  private record Copy(Path name, byte[] bytes) {}

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCopyingGetsAnExposureSavedShortOrWrong(int seed) throws Exception {
    Random random = new Random(seed);
    SealingPipeline pipeline = new SealingPipeline(dir.resolve("out"), random, rig);
    List<Copy> onTheirWay = new ArrayList<>();
    for (int step = 0; step < 60 || !pipeline.isFinished(); step++) {
      pipeline.step();
      List<Path> names = FolderDisk.filesUnder(pipeline.out).stream().sorted().toList();
      for (int count = random.nextInt(4); count > 0; count--) {
        Path name = names.get(random.nextInt(names.size()));
        onTheirWay.add(new Copy(name, Files.readAllBytes(pipeline.out.resolve(name))));
      }
      Collections.shuffle(onTheirWay, random);
      while (onTheirWay.size() > 3) {
        land(onTheirWay.removeLast(), random.nextInt(8), random);
      }
      pipeline.disturbAndCheck();
    }
    for (Path name : FolderDisk.filesUnder(pipeline.out)) {
      land(new Copy(name, Files.readAllBytes(pipeline.out.resolve(name))), -1, random);
    }
    pipeline.checkAllAreSaved();
  }

  private void land(Copy copy, int fault, Random random) throws IOException {
    Path file = inbox.resolve(copy.name);
    Files.createDirectories(file.getParent());
    byte[] bytes = copy.bytes;
    byte[] cut = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
    Path temporary = file.resolveSibling("." + file.getFileName() + ".Xq3z9A");
    switch (fault) {
      case 0 -> Files.write(file, cut);
      case 1 -> Files.write(file, Arrays.copyOf(cut, bytes.length));
      case 2 -> Files.write(temporary, cut);
      case 3 -> Files.move(Files.write(temporary, bytes), file, REPLACE_EXISTING);
      default -> Files.write(file, bytes);
    }
    if (Files.exists(file)) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_700_000_000_000L));
    }
  }
}
