package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.limit.MemoryShare;
import skytile.save.consumers.CoordinatorState;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.serve.coordinator.CommitCopy.Commit;
import skytile.store.CorruptData;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.SimulatedDisk;

class CommitCopyTest {
  private static final List<String> GROUPS =
      List.of("/open", "/secret", "fink/secret", "fink/other", "lasair/secret", "/secret-7f3a");

  private final Disk disk = new SimulatedDisk(1);
  private final Map<CoordinatorLog, CoordinatorState> stores = new HashMap<>();

  @Test
  void noChainOfBackupsMirrorsAndPromotionsLosesACommitOrShowsALoginsGroups() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      Map<String, Map<Integer, Commit>> owed = new HashMap<>();
      CoordinatorLog log = logOf(List.of());
      for (int step = 0; step < 30; step++) {
        String group = GROUPS.get(random.nextInt(GROUPS.size()));
        if (random.nextInt(3) > 0) {
          open(log, group);
          var commit = new Commit("topic-of-" + group, random.nextInt(3), random.nextLong(), "m");
          log.put(GroupEntries.entryOf(group, commit, 0));
          owed.computeIfAbsent(group, _ -> new HashMap<>()).put(commit.partition(), commit);
        } else {
          CommitCopy copy = CommitCopy.of(1, entriesOf(log));
          for (int mirrors = random.nextInt(3); mirrors > 0; mirrors--) {
            copy = copy.forStrangers();
            assertThat(new String(Envelope.encode(copy), ISO_8859_1))
                .doesNotContain("fink", "lasair", "7f3a");
          }
          copy.write(disk);
          log = logOf(CommitCopy.read(disk).orElseThrow().toFound(0));
        }
      }

      for (String group : GROUPS) {
        open(log, group);
      }
      CommitCopy last = CommitCopy.of(1, entriesOf(log));
      assertThat(last.sealed()).isEmpty();
      assertThat(last.groups())
          .hasSameSizeAs(owed.keySet())
          .allSatisfy(it -> assertThat(it.commits()).hasSameElementsAs(owed.get(it.id()).values()));
    }
  }

  @Test
  void aGroupOfBothTheMirrorAndTheSurveyKeepsTheLowerOffsets() {
    CommitCopy survey =
        CommitCopy.of(1, List.of(entry("fink/g", 0, 10), entry("fink/g", 1, 20))).forStrangers();

    CommitCopy both = survey.plus(List.of(entry("fink/g", 0, 15), entry("fink/g", 1, 15)));

    assertThat(both.sealed()).isEmpty();
    assertThat(both.groups().getFirst().commits()).map(Commit::offset).containsExactly(10L, 15L);
  }

  @Test
  void aDoubtOutlastsTheNextRestoreAndEndsOnlyOnceAnUnusedGroupWouldHaveGone() {
    List<Entry> first = CommitCopy.of(1, List.of()).toFound(0);
    CoordinatorLog log = logOf(CommitCopy.of(2, first).toFound(0));
    Inheritance inheritance = new Inheritance(log, _ -> {});

    for (int hour = 0; hour < GroupAdmission.DECLARED.life().toHours(); hour++) {
      assertThat(inheritance.mayHaveForgotten("fink/g")).isTrue();
      assertThat(inheritance.mayHaveForgotten("/g"))
          .as("for an anonymous group, after %s hours", hour)
          .isEqualTo(hour < GroupAdmission.ANONYMOUS.life().toHours());
      inheritance.passAnHour(List.of());
    }

    assertThat(log.doubt()).isEmpty();
  }

  @Test
  void aMirrorReplacesADamagedCopyAndTakesNoneOfAnotherTimeline() {
    disk.write(CommitCopy.FILE, new byte[20]);
    var upstream = new ArrayList<>(List.of(CommitCopy.of(1, List.of(entry("/g", 0, 10)))));
    var mirror =
        new MirroredCommits(disk, _ -> Envelope.encode(upstream.getLast()), () -> Optional.of(1L));
    assertThatThrownBy(mirror::get).isInstanceOf(CorruptData.class);

    var _ = mirror.fetch();
    upstream.add(CommitCopy.of(2, List.of()));
    var _ = mirror.fetch();

    assertThat(mirror.get()).contains(upstream.getFirst());
  }

  @Test
  void aBackupGivesItsNewestCopyAndNoneOfOneThatNeverEnded(@TempDir Path backup) throws Exception {
    assertThat(CommitBackups.read(backup, 9)).isEqualTo(CommitCopy.NONE);
    for (long through : List.of(9L, 10L, 30L)) {
      CommitCopy copy = CommitCopy.of(1, List.of(entry("/g", 0, through)));
      CommitBackups.update(backup, through, _ -> Envelope.encode(copy));
    }
    CommitBackups.update(backup, 20, _ -> new byte[0]);

    assertThat(CommitBackups.read(backup, 20))
        .isEqualTo(CommitCopy.of(1, List.of(entry("/g", 0, 10))));
    assertThat(CommitBackups.read(backup, 30))
        .isEqualTo(CommitCopy.of(1, List.of(entry("/g", 0, 30))));
  }

  private CoordinatorLog logOf(List<Entry> entries) {
    var store = new CoordinatorState();
    store.put(entries);
    var log =
        new CoordinatorLog(
            store.whole(), Long.MAX_VALUE, new GroupAdmission(() -> 0, MemoryShare.DEFAULT_MIB));
    stores.put(log, store);
    return log;
  }

  private List<Entry> entriesOf(CoordinatorLog log) {
    while (log.hasQueued().isDone()) {
      stores.get(log).apply(log.nextWrite());
    }
    return stores.get(log).whole().entries();
  }

  private static void open(CoordinatorLog log, String group) {
    new Inheritance(
            log, it -> it.commits().forEach(one -> log.put(GroupEntries.entryOf(it.id(), one, 0))))
        .open(group);
  }

  private static Entry entry(String group, int partition, long offset) {
    return GroupEntries.entryOf(group, new Commit("alerts", partition, offset, ""), 0);
  }
}
