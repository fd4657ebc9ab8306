package skytile.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Footprint;
import skytile.exposure.RandomColumns;
import skytile.exposure.Rider;
import skytile.exposure.Visit;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.CorruptData;
import skytile.store.shard.OldLayouts;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.SimulatedDisk;

/**
 * Backups into one folder. Each source is a loaded survey, whose one level lies across every cut.
 */
class BackupWriterTest {
  private static final Charter CHARTER = new Charter(10, 2, 3, 1);
  private static final List<Integer> SHARDS = List.of(0, 1, 2);
  private static final long[] WHOLE_SKY = {0, Long.MAX_VALUE};

  @TempDir Path root;
  private final List<Backup> opened = new ArrayList<>();

  @AfterEach
  void close() {
    opened.forEach(Backup::close);
  }

  @Test
  void killedAtAnyStepAFolderRestoresToTheOldStateOrTheNewAndTheNextBackupGoesOn()
      throws IOException {
    SurveySnapshot old = survey(1, 3);
    SurveySnapshot next = survey(1, 5);
    SurveySnapshot last = survey(1, 6);
    for (boolean isFirst : List.of(true, false)) {
      for (int step = 0, kills = 0; kills == step; step++) {
        Path folder = root.resolve(isFirst + "-" + step);
        if (!isFirst) {
          write(old, folder);
        }
        try {
          BackupWriter.write(next, folder, dyingAfter(step), () -> {});
          assertThat(step).isGreaterThan(10);
        } catch (UncheckedIOException | CompletionException _) {
          kills++;
        }
        if (isFirst && !Files.exists(folder.resolve(BackupContents.FILE))) {
          assertThatThrownBy(() -> restored(folder)).hasMessageContaining("never ended");
        } else {
          assertThat(restored(folder)).isIn(restored(isFirst ? next : old), restored(next));
        }
        write(last, folder);
        assertThat(restored(folder)).isEqualTo(restored(last));
      }
    }
  }

  @Test
  void aFolderThatHoldsWhatItsSourceLacksIsRefusedAndUnchanged() throws IOException {
    SurveySnapshot plain = survey(1, 4);
    Outlook none = Outlook.EARLIER;
    Rider rider =
        new Rider.Withdrawal(2, new ContentHash(1, 2), new Footprint(0, 0, 1), List.of(), "clouds");
    SurveySnapshot waiting =
        with(
            plain,
            plain
                .contents()
                .with(new Outlook(4, none.edition(), List.of(), List.of(rider), List.of())));
    SurveySnapshot afterLoss = forked(plain, 1);

    assertRefused(plain, survey(2, 4), "another history");
    assertRefused(plain, survey(2, 6), "another history");
    assertRefused(plain, survey(1, 3), "only through 3");
    assertRefused(waiting, survey(1, 5), "the withdrawal of exposure 2");
    assertRefused(afterLoss, plain, "a timeline that its source");
    assertRefused(
        plain, with(plain, plain.contents().withCharter(new Charter(10, 2, 4, 1))), "other shards");

    write(plain, root.resolve("riders"));
    write(waiting, root.resolve("riders"));
    assertThat(open(root.resolve("riders")).contents().outlook().orElseThrow().waiting())
        .containsExactly(rider);
  }

  @Test
  void aBackupFollowsItsSurveyThroughForksButNotOntoAnotherBranch() throws IOException {
    SurveySnapshot plain = survey(1, 4);
    Path folder = root.resolve("backup");

    write(plain, folder);
    write(forked(plain, 1), folder);
    write(forked(plain, 1, 2), folder);

    assertThat(open(folder).contents().outlook().orElseThrow().timelines().all()).hasSize(3);
    assertRefused(forked(plain, 1, 2), forked(plain, 1), "a timeline that its source");
    assertRefused(forked(plain, 1), forked(plain, 3), "a timeline that its source");
  }

  @Test
  void aDeclarationWhoseNumberAForkHasUsedAgainIsNotOverwritten() throws IOException {
    SurveySnapshot plain = survey(1, 4);
    SurveySnapshot held = declaring(forked(plain, 1), "galaxies");

    assertRefused(held, declaring(forked(plain, 1, 2), "stars"), "the catalog galaxies");

    write(held, root.resolve("repeated"));
    write(declaring(forked(plain, 1, 2), "stars", "galaxies"), root.resolve("repeated"));
    assertThat(open(root.resolve("repeated")).contents().outlook().orElseThrow().declarations())
        .hasSize(2);
  }

  private SurveySnapshot declaring(SurveySnapshot survey, String... catalogs) {
    Outlook from = survey.contents().outlook().orElseThrow();
    List<LoggedDeclaration> changes =
        IntStream.range(0, catalogs.length)
            .mapToObj(
                at -> new LoggedDeclaration(at + 1, 4, "catalog", catalogs[at], Optional.of("{}")))
            .toList();
    return with(
        survey,
        survey
            .contents()
            .with(
                new Outlook(
                    4,
                    from.edition(),
                    List.of(),
                    List.of(),
                    List.of(),
                    from.begun(),
                    changes,
                    List.of(),
                    Outlook.WHOLE)));
  }

  @ParameterizedTest
  @ValueSource(bytes = {StoredFormat.NOT_FOR_RELEASE_3, StoredFormat.NOT_FOR_RELEASE_4})
  void anEarlierReleaseKeepsEveryFileOfItsBackupAndWhatItWritesLaterIsTheNewest(byte format)
      throws IOException {
    Path folder = root.resolve("backup");
    Disk disk = new FolderDisk(folder);
    SurveySnapshot old = survey(1, 3);
    write(old, folder);
    disk.write(BackupContents.FILE, Envelope.encode(old.contents(), format));
    Map<Path, ByteBuffer> before = files(folder);

    for (SurveySnapshot next : List.of(survey(1, 4), survey(1, 6))) {
      write(next, folder);
      assertThat(restored(folder)).isEqualTo(restored(next));
      assertThat(files(folder)).containsAllEntriesOf(before);
    }
    assertThat(disk.list()).filteredOn(it -> it.startsWith(BackupContents.FILE)).hasSize(2);

    disk.write(BackupContents.FILE, Envelope.encode(survey(1, 4).contents(), format));
    assertThat(restored(folder)).isEqualTo(restored(survey(1, 4)));
  }

  @Test
  void anEarlierReleaseCannotLockAFolderThatHasBeenAddedTo() throws IOException {
    Path folder = root.resolve("backup");
    Path lock = folder.resolve("lock");
    write(survey(1, 3), folder);
    PathUtils.delete(lock);
    Files.createFile(lock);

    assertThatThrownBy(() -> write(survey(2, 4), folder)).isInstanceOf(BadInput.class);
    assertThat(lock).isRegularFile();
    write(survey(1, 4), folder);

    assertThatThrownBy(() -> FileChannel.open(lock, CREATE, WRITE).close())
        .isInstanceOf(IOException.class);
    assertThat(lock).as("a copy may leave an empty folder out").isNotEmptyDirectory();
  }

  private SurveySnapshot forked(SurveySnapshot survey, long... ids) {
    Timelines timelines = Timelines.EARLIER;
    for (long id : ids) {
      timelines = timelines.forked(id, SurveyTimeline.Cause.RESTORE, 4, 0);
    }
    return with(survey, survey.contents().with(Outlook.EARLIER.with(timelines)));
  }

  @Test
  void aPartOfABackupWithOtherTilesIsRefusedThoughItsHistoryIsTheSame() throws IOException {
    Path folder = root.resolve("backup");
    SurveySnapshot old = survey(1, 3);
    write(old, folder);
    write(survey(1, 5), folder);

    for (String part : List.of("", Increment.name(old.contents().lineage()))) {
      Disk disk = new FolderDisk(folder.resolve(part));
      CopyGoal own = CopyGoal.read(disk).orElseThrow();
      new CopyGoal(new Charter(9, 2, 3, 1), own.end()).write(disk);
      assertThatThrownBy(() -> restored(folder)).isInstanceOf(CorruptData.class);
      own.write(disk);
    }
  }

  private void assertRefused(SurveySnapshot held, SurveySnapshot source, String reason)
      throws IOException {
    Path folder = Files.createTempDirectory(root, "held");
    write(held, folder);
    Map<Path, ByteBuffer> before = files(folder);
    assertThatThrownBy(() -> write(source, folder))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(reason);
    assertThat(files(folder)).isEqualTo(before);
  }

  @Test
  void anUnfinishedIncrementThatTheSourceLacksIsLeftAsItIs() throws IOException {
    Path folder = root.resolve("backup");
    write(survey(1, 3), folder);
    assertThatThrownBy(() -> BackupWriter.write(survey(1, 6), folder, dyingAfter(8), () -> {}))
        .isNotNull();
    Path unfinished = folder.resolve(Increment.name(open(folder).contents().lineage()));
    Map<Path, ByteBuffer> before = files(unfinished);
    SurveySnapshot shorter = survey(1, 4);
    write(shorter, folder);
    assertThat(restored(folder)).isEqualTo(restored(shorter));
    assertThat(files(unfinished)).isNotEmpty().isEqualTo(before);
  }

  @Test
  void aCopyThatNeverDeletesRestoresWhereverAnAdditionWasKilled() throws IOException {
    SurveySnapshot old = survey(1, 3);
    SurveySnapshot killed = survey(1, 6);
    for (SurveySnapshot next : List.of(survey(1, 4), killed)) {
      boolean wasKilled = true;
      for (int step = 0; wasKilled; step += 3) {
        Path folder = Files.createTempDirectory(root, "backup");
        Path copy = Files.createTempDirectory(root, "copy");
        write(old, folder);
        Function<Path, Disk> dying = dyingAfter(step);
        wasKilled =
            catchThrowable(() -> BackupWriter.write(killed, folder, dying, () -> {})) != null;
        if (wasKilled) {
          // A larger addition would have come to a list with a higher number.
          Disk unfinished =
              new FolderDisk(folder.resolve(Increment.name(old.contents().lineage())));
          if (!next.equals(killed) && unfinished.has(CopyGoal.FILE)) {
            unfinished.write("flush-00000099-a.list", new byte[0]);
          }
          PathUtils.copyDirectory(folder, copy, StandardCopyOption.REPLACE_EXISTING);
          write(next, folder);
          PathUtils.copyDirectory(folder, copy, StandardCopyOption.REPLACE_EXISTING);

          assertThat(restored(copy)).isEqualTo(restored(next));
        }
      }
    }
  }

  @Test
  void aFileThatIsDamagedCutOrLostFailsTheRestoreUnlessNothingNeedsIt() throws IOException {
    Path folder = root.resolve("backup");
    for (int last : List.of(2, 4, 5)) {
      write(survey(1, last), folder);
    }
    List<Object> expected = restored(folder);
    SplittableRandom random = new SplittableRandom(1);
    for (Path file : files(folder).keySet()) {
      byte[] sound = Files.readAllBytes(file);
      for (int harm = 0; harm < 4 && sound.length > 0; harm++) {
        byte[] bytes = harm == 0 ? Arrays.copyOf(sound, sound.length - 1) : sound.clone();
        bytes[random.nextInt(bytes.length)] ^= (byte) harm;
        Files.write(file, bytes);
        if (harm == 3) {
          Files.delete(file);
        }
        if (file.toString().endsWith(".list") || file.equals(folder.resolve(CopyGoal.FILE))) {
          assertThat(restored(folder)).isEqualTo(expected);
        } else {
          assertThatThrownBy(() -> restored(folder), "%s", file)
              .hasMessageMatching("(?s).*(damaged|missing|checksum|bytes, not|never ended).*");
        }
        Files.write(file, sound);
      }
    }
  }

  /**
   * Shards share their files, so each is first given its own, as in an earlier release's backup.
   */
  @Test
  void oneShardThatIsLostWithoutATraceIsNotTakenForAnEmptyOne() throws IOException {
    SurveySnapshot old = survey(1, 3);
    SurveySnapshot next = survey(1, 5);
    for (String part : List.of("", Increment.name(old.contents().lineage()))) {
      for (int lost : SHARDS) {
        Path folder = root.resolve(lost + part);
        write(old, folder);
        write(next, folder);
        Disk disk = dyingAfter(Integer.MAX_VALUE).apply(folder.resolve(part));
        OldLayouts.withoutFlushFiles(disk);
        assertThat(restored(folder)).isEqualTo(restored(next));

        disk.list().stream().filter(it -> it.startsWith("shard-000" + lost)).forEach(disk::delete);
        String reason = "shard " + lost + " is missing";
        assertThatThrownBy(() -> restored(folder)).hasMessageContaining(reason);
        assertThatThrownBy(() -> write(survey(1, 6), folder)).hasMessageContaining(reason);
      }
    }
  }

  @Test
  void damageToAnUnfinishedBackupIsNotSealedIntoTheFolder() throws IOException {
    SurveySnapshot old = survey(1, 3);
    SurveySnapshot next = survey(1, 5);
    for (boolean isFirst : List.of(false, true)) {
      for (String ending : List.of(".runs", ".list")) {
        Path folder = root.resolve(isFirst + ending);
        if (!isFirst) {
          write(old, folder);
        }
        write(next, folder);
        Disk unfinished = new FolderDisk(folder);
        if (isFirst) {
          unfinished.delete(BackupContents.FILE);
        } else {
          old.contents().write(unfinished);
          unfinished = new FolderDisk(folder.resolve(Increment.name(old.contents().lineage())));
        }
        List<String> names = unfinished.list().stream().filter(it -> it.endsWith(ending)).toList();
        assertThat(names).isNotEmpty();
        for (String name : names) {
          byte[] bytes = unfinished.read(name).orElseThrow();
          bytes[bytes.length / 2] ^= 1;
          unfinished.write(name, bytes);
        }

        write(next, folder);
        assertThat(restored(folder)).isEqualTo(restored(next));
      }
    }
  }

  @Test
  void aDamagedPageOfAnUnfinishedRegisterIsCopiedAgain() throws IOException {
    SurveySnapshot from = survey(1, 7);
    for (int page = 0; page < 3; page++) {
      SimulatedDisk disk = new SimulatedDisk(1);
      RegisterStore earlier = new RegisterStore(disk, 2);
      earlier.load();
      from.copyRegister(List.of(earlier));
      String name = disk.list().stream().filter(it -> it.endsWith(".page")).toList().get(page);
      disk.flipBit(name, 900);

      from.copyRegister(List.of(RegisterStore.open(disk)));
      RegisterStore copied = RegisterStore.open(disk);
      for (long id = 1; id <= 7; id++) {
        assertThat(copied.rows(id - 1, id).getFirst().id()).isEqualTo(id);
      }
    }
  }

  @Test
  void manyIncrementsFromAnEmptySurveyOnRestoreAsOne() throws IOException {
    Path folder = root.resolve("backup");
    for (int last = 0; last <= 14; last++) {
      write(survey(1, last), folder);
    }
    assertThat(restored(folder)).isEqualTo(restored(survey(1, 14)));
  }

  /**
   * The source's runs end at some exposures, and the backups at others. Any run may come as pages,
   * as one does that is damaged, or large and cut by a backup's end.
   */
  @Test
  void backupsOverHttpAddUpWhereverTheyCutTheRunsAndWhicheverComeAsPages() throws IOException {
    int last = 8;
    List<SurveySnapshot> surveys = new ArrayList<>();
    for (int id = 0; id <= last; id++) {
      surveys.add(survey(1, id));
    }
    List<Object> expected = restored(surveys.getLast());
    for (int seed = 0; seed < 25; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Path runs = root.resolve("runs-" + seed);
      Path folder = root.resolve("backup-" + seed);
      List<Integer> runEnds = someEnds(random, last);
      for (int end : runEnds) {
        write(surveys.get(end), runs);
      }
      SurveySnapshot source = open(runs);
      for (int end : someEnds(random, last)) {
        long damage = random.nextLong();
        write(
            BackupRoutes.snapshot(
                new FakeBackupRoutes(source, end, runEnds, run -> (damage >> run & 1) == 1)),
            folder);
      }
      assertThat(restored(folder)).as("seed %s", seed).isEqualTo(expected);
    }
  }

  @Test
  void aPageOfAnotherHistoryFailsABackupThoughItIsAsOfAnEarlierExposure() throws IOException {
    Path runs = root.resolve("runs");
    write(survey(1, 2), runs);
    write(survey(1, 4), runs);
    var own = new FakeBackupRoutes(open(runs), 4, List.of(2, 4), run -> run == 2);
    var other = new FakeBackupRoutes(survey(2, 4), 4, List.of(4), _ -> false);
    SurveySnapshot mixed =
        BackupRoutes.snapshot(target -> (target.contains("curves/") ? other : own).apply(target));

    assertThatThrownBy(() -> write(mixed, root.resolve("backup")))
        .hasMessageContaining("gave up part of its history");
  }

  private static List<Integer> someEnds(SplittableRandom random, int last) {
    return IntStream.rangeClosed(1, last)
        .filter(id -> id == last || random.nextInt(3) == 0)
        .boxed()
        .toList();
  }

  private static void write(SurveySnapshot from, Path folder) throws IOException {
    BackupWriter.write(from, folder, dyingAfter(Integer.MAX_VALUE), () -> {});
  }

  /**
   * Folders that take so many changes in all. A killed process loses no write, so they skip syncs.
   */
  private static Function<Path, Disk> dyingAfter(int changes) {
    AtomicInteger left = new AtomicInteger(changes);
    return folder -> mortal(Disk.class, new FolderDisk(folder), left);
  }

  private static <T> T mortal(Class<T> type, T real, AtomicInteger left) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches("create|append|rename|delete")
              && left.getAndDecrement() <= 0) {
            throw new UncheckedIOException(new IOException("killed"));
          }
          try {
            Object result =
                method.getName().startsWith("sync") ? null : method.invoke(real, arguments);
            return result instanceof Disk.Output file
                ? mortal(Disk.Output.class, file, left)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Map<Path, ByteBuffer> files(Path folder) throws IOException {
    Map<Path, ByteBuffer> all = new TreeMap<>();
    for (Path file : FolderDisk.filesUnder(folder)) {
      all.put(folder.resolve(file), ByteBuffer.wrap(Files.readAllBytes(folder.resolve(file))));
    }
    return all;
  }

  private List<Object> restored(Path folder) {
    try (Backup backup = new Backup(folder)) {
      return restored(backup.snapshot(root));
    }
  }

  /** The register's digests, and a checksum of each restored shard's light curves and visits. */
  private static List<Object> restored(SurveySnapshot from) {
    List<Object> content = new ArrayList<>();
    from.forEachRow(row -> content.add(row.head().digest()));
    Store store = new SegmentStore(new SimulatedDisk(1));
    SnapshotCopy.restore(from, SHARDS, store);
    for (int number : SHARDS) {
      try (ShardStore shard = store.open(number)) {
        Visit[] visits = shard.visits(0, shard.applied(), Integer.MAX_VALUE).toArray(Visit[]::new);
        for (Object part :
            List.of(shard.lightCurves(shard.anchors(WHOLE_SKY, Integer.MAX_VALUE)), visits)) {
          content.add(Arrays.hashCode(Wire.encode(part.getClass(), part)));
        }
      }
    }
    return content;
  }

  private static SurveySnapshot with(SurveySnapshot survey, BackupContents contents) {
    return new SurveySnapshot(contents, survey.pages(), survey.register());
  }

  private SurveySnapshot survey(long seed, int last) throws IOException {
    Path folder = Files.createTempDirectory(root, "survey");
    Function<Path, Disk> disks = dyingAfter(Integer.MAX_VALUE);
    RandomColumns columns = new RandomColumns(2);
    LoadedBackup.write(
        CHARTER,
        LongStream.rangeClosed(1, last).mapToObj(id -> columns.next(exposure(seed, id))),
        List.of(),
        folder,
        disks);
    return open(folder);
  }

  private SurveySnapshot open(Path folder) {
    opened.add(new Backup(folder));
    return opened.getLast().snapshot(root);
  }

  private static Exposure exposure(long seed, long id) {
    SplittableRandom sky = new SplittableRandom(seed);
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, 60);
    for (int row = 0; row < exposure.size(); row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = sky.nextDouble(44, 46);
      exposure.dec()[row] = sky.nextDouble(-1, 1);
      exposure.flux()[row] = (float) (id + row);
    }
    return exposure;
  }
}
