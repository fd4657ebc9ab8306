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
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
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
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCopyingGetsAnExposureSavedShortOrWrong(int seed) throws Exception {
    Random random = new Random(seed);
    SealingPipeline pipeline = new SealingPipeline(dir.resolve("out"), random, rig);
    Map<Path, List<byte[]>> versions = new TreeMap<>();
    while (!pipeline.isFinished()) {
      pipeline.step();
      for (Path name : FolderDisk.filesUnder(pipeline.out)) {
        List<byte[]> known = versions.computeIfAbsent(name, _ -> new ArrayList<>());
        byte[] now = Files.readAllBytes(pipeline.out.resolve(name));
        if (known.isEmpty() || !Arrays.equals(known.getLast(), now)) {
          known.add(now);
        }
      }
      if (random.nextInt(3) == 0) {
        copyMost(versions, random, pipeline);
      }
    }
    for (int round = 0; round < 5; round++) {
      copyMost(versions, random, pipeline);
    }
    for (Path name : FolderDisk.filesUnder(pipeline.out)) {
      land(new Copy(name, Files.readAllBytes(pipeline.out.resolve(name))), -1, random);
    }
    pipeline.checkAllAreSaved();
  }

  /** Most copies are sound, so that an entry is often whole but for one fault. */
  private void copyMost(Map<Path, List<byte[]>> versions, Random random, SealingPipeline pipeline)
      throws IOException, InterruptedException {
    List<Path> names = new ArrayList<>(versions.keySet());
    Collections.shuffle(names, random);
    for (Path name : names.subList(random.nextInt(1 + names.size() / 4), names.size())) {
      List<byte[]> known = versions.get(name);
      byte[] bytes =
          random.nextInt(4) == 0 ? known.get(random.nextInt(known.size())) : known.getLast();
      land(new Copy(name, bytes), random.nextInt(20), random);
      if (random.nextInt(8) == 0) {
        pipeline.pollAndCheck();
      }
    }
    pipeline.disturbAndCheck();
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
