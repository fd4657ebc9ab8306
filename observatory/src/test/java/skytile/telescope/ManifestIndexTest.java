package skytile.telescope;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestIndexTest {
  @TempDir Path dir;
  @TempDir Path state;
  private final AtomicLong nanos = new AtomicLong();

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  private static Path seal(Path folder, String name, long id) throws IOException {
    Path file = TestFiles.write(folder, name + ".done", "exposure " + id + "\nmissing 0\nend\n");
    return Files.setLastModifiedTime(file, FileTime.fromMillis(id * 1000));
  }

  private static Map<Path, Long> found(ManifestIndex index) {
    return index.byId.values().stream()
        .flatMap(it -> it.entrySet().stream())
        .collect(toMap(Map.Entry::getKey, it -> it.getValue().id()));
  }

  /** Links come before their folders, folders replace files, and the inbox moves into the next. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aWholeLookFindsWhatANewWatcherWould(int seed) throws IOException {
    Random random = new Random(seed);
    Path inbox = Files.createDirectory(dir.resolve("inbox"));
    ManifestIndex index = start(inbox);
    for (int step = 1; step <= 40; step++) {
      String name = "host" + random.nextInt(4);
      Path place = inbox.resolve(name);
      boolean isFree = !Files.exists(place, NOFOLLOW_LINKS);
      switch (random.nextInt(8)) {
        case 0, 1 -> {
          if (isFree) {
            Files.createSymbolicLink(place, random.nextInt(4) == 0 ? inbox : dir.resolve(name));
          }
        }
        case 2 -> seal(dir.resolve(name), "e" + random.nextInt(3), step);
        case 3 -> {
          if (isFree) {
            Files.createFile(place);
          }
        }
        case 4 -> {
          if (random.nextInt(3) == 0) {
            Path aside = Files.move(inbox, dir.resolve("aside"));
            Files.move(aside, Files.createDirectory(inbox).resolve("night" + step));
          }
        }
        default -> {
          if (!Files.isDirectory(place)) {
            Files.deleteIfExists(place);
          }
          seal(place, "e" + random.nextInt(3), step);
        }
      }
      if (random.nextBoolean()) {
        index.look();
      }
      if (random.nextBoolean()) {
        index.lookAtAll();
        ManifestIndex fresh = start(inbox);
        fresh.look();
        assertThat(found(index)).as("step %s", step).isEqualTo(found(fresh));
        assertThat(index.unreadable).isEmpty();
      }
    }
  }

  /** The share has the inbox, a folder in it, or the end of a link. */
  @ParameterizedTest
  @CsvSource({
    "inbox, '', ''",
    "inbox/a raft, '', ''",
    "mnt, inbox/raft, ''",
    "mnt, inbox/raft, night"
  })
  void aShareThatIsAwayHidesItsManifestsAndTakesNoneBack(String mount, String link, String target)
      throws IOException {
    Path point = Files.createDirectories(dir.toRealPath().resolve(mount));
    Path inbox = Files.createDirectories(dir.resolve("inbox"));
    seal(point.resolve("night"), "e1", 1);
    if (!link.isEmpty()) {
      Files.createSymbolicLink(dir.resolve(link), point.resolve(target));
    }
    String share = "nas:/data %s nfs rw 0 0\n".formatted(point.toString().replace(" ", "\\040"));
    AtomicReference<String> table = new AtomicReference<>(share);
    Mounts.Source mounts = () -> Mounts.parse(table.get());
    ManifestIndex index = start(inbox, mounts);
    assertThat(seesAll(index)).isTrue();

    Path server = Files.move(point, dir.resolve("server"));
    Files.createDirectory(point);
    table.set("");
    seal(server.resolve("night"), "e2", 2);
    for (int look = 0; look < 3; look++) {
      nanos.addAndGet(Duration.ofMinutes(3).toNanos());
      assertThat(seesAll(index)).isFalse();
      assertThat(index.byId).containsOnlyKeys(1L);
    }

    assertThat(seesAll(start(inbox, mounts))).as("after a restart").isFalse();
    ManifestIndex restarted = start(inbox, mounts);
    assertThat(seesAll(restarted)).as("after another").isFalse();

    Files.move(server, point, REPLACE_EXISTING);
    table.set(share);
    assertThat(seesAll(restarted)).isTrue();
    assertThat(restarted.byId).containsOnlyKeys(1L, 2L);
    assertThat(seesAll(index)).isTrue();
    assertThat(index.byId).containsOnlyKeys(1L, 2L);

    Files.move(point, server);
    Files.createDirectories(point.resolve("night"));
    assertThat(seesAll(index)).as("another share in its place").isTrue();
    assertThat(index.byId).isEmpty();
  }

  @Test
  void aLinkThatHasLostItsFolderIsGivenUpByDeletingIt() throws IOException {
    Path inbox = Files.createDirectory(dir.resolve("inbox"));
    seal(dir.resolve("share"), "e1", 1);
    Path link = Files.createSymbolicLink(inbox.resolve("raft"), dir.resolve("share"));
    ManifestIndex index = start(inbox);
    index.look();
    Files.move(dir.resolve("share"), dir.resolve("away"));
    assertThat(seesAll(index)).isFalse();
    Files.delete(link);
    assertThat(seesAll(index)).isTrue();
    assertThat(index.byId).isEmpty();
  }

  @Test
  void aWatcherThatIsRestartedWhileItsShareIsAwayStillMissesIt() throws IOException {
    Path inbox = Files.createDirectory(dir.resolve("inbox"));
    seal(dir.resolve("share"), "e1", 1);
    Files.createSymbolicLink(inbox.resolve("raft"), dir.resolve("share"));
    start(inbox).look();
    Files.move(dir.resolve("share"), dir.resolve("away"));
    assertThat(seesAll(start(inbox))).as("a restarted watcher sees all").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShareThatIsGoneForGoodIsGivenUpByDeletingItsFolderOrTheNamedFile(boolean itsFolder)
      throws IOException {
    Path inbox = Files.createDirectory(dir.toRealPath().resolve("inbox"));
    Path point = Files.createDirectory(inbox.resolve("raft"));
    start(inbox, () -> new Mounts(List.of(point.toString()))).look();
    Mounts.Source none = () -> new Mounts(List.of());
    ManifestIndex index = start(inbox, none);
    assertThat(seesAll(index)).isFalse();

    String named = String.valueOf(index.unreadable.get(point)).replaceAll(".*delete | and .*", "");
    Files.delete(itsFolder ? point : Path.of(named));

    assertThat(seesAll(itsFolder ? index : start(inbox, none))).isTrue();
    assertThat(seesAll(start(inbox, none))).isTrue();
  }

  private ManifestIndex start(Path inbox) throws IOException {
    return start(inbox, Mounts::ofSystem);
  }

  private ManifestIndex start(Path inbox, Mounts.Source mounts) throws IOException {
    return new ManifestIndex(
        inbox, new KnownShares(inbox, state.resolve("log")), nanos::get, mounts);
  }

  private static boolean seesAll(ManifestIndex index) {
    try {
      index.lookAtAll();
      return index.unreadable.isEmpty();
    } catch (IOException ofTheInboxItself) {
      return false;
    }
  }

  @Test
  void amongOldManifestsANewOneIsFoundAtOnceAndAChangedOneByAWholeLook() throws IOException {
    Map<Path, Long> all = new HashMap<>();
    for (long id = 1; id <= 9000; id++) {
      all.put(seal(dir.resolve("host" + id % 3), "e" + id, id), id);
    }
    ManifestIndex index = start(dir);
    for (int look = 0; look < 3; look++) {
      nanos.addAndGet(Duration.ofMinutes(3).toNanos());
      index.look();
    }
    for (int host = 0; host < 3; host++) {
      all.put(seal(dir.resolve("host" + host), "new", 9001), 9001L);
    }
    index.look();
    assertThat(index.byId.get(9001L)).hasSize(3);
    for (long id = 1; id <= 9000; id += 301) {
      all.put(seal(dir.resolve("host" + id % 3), "e" + id, 9002), 9002L);
    }
    index.lookAtAll();
    assertThat(found(index).equals(all)).isTrue();
  }
}
