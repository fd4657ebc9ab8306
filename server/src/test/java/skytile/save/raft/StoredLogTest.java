package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Verdict;

class StoredLogTest {
  @TempDir Path root;

  /** The segment is one that Ratis wrote, and was left open. */
  @Test
  void anyFlippedBitOrCutGivesAPrefixThatIsCopiedWhole() throws IOException {
    Path segment;
    Path folder;
    try (Voters voters = new Voters(root, 1)) {
      for (int i = 1; i <= 8; i++) {
        voters.save("entry " + i, 40 * i);
      }
      segment = voters.segments(0).getFirst();
      folder = voters.folder(0);
    }
    byte[] sound = Files.readAllBytes(segment);
    StoredLog whole = new StoredLog(folder, segment.getParent(), List.of());
    assertThat(whole.isWhole()).isTrue();
    List<LogEntryProto> all = entries(whole);
    assertThat(all).hasSizeGreaterThanOrEqualTo(8);

    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int at = random.nextInt(sound.length);
      boolean flips = seed % 2 == 0;
      byte[] spoilt = flips ? sound.clone() : Arrays.copyOf(sound, at);
      if (flips) {
        spoilt[at] ^= (byte) (1 << random.nextInt(8));
      }
      Files.write(segment, spoilt);
      StoredLog read = new StoredLog(folder, segment.getParent(), List.of());
      Path copy = Files.createDirectory(root.resolve("copy-" + seed));
      read.copySegments(segment.getParent(), copy);
      StoredLog copied = new StoredLog(folder, copy, List.of());

      List<LogEntryProto> kept = entries(read);
      assertThat(kept).as("seed " + seed).isEqualTo(all.subList(0, kept.size()));
      assertThat(entries(copied)).as("seed " + seed).isEqualTo(kept);
      assertThat(copied.isWhole()).isTrue();
      assertThat(flips && read.isWhole()).as("seed " + seed).isFalse();
      assertThat(segment).hasBinaryContent(spoilt);
    }
  }

  @Test
  void whatRatisCutsFromItsSegmentIsStillInTheLogThatWasSetAside() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.save("kept", 10_000);
      voters.stop(0);
      voters.start(0);
      voters.assertNothingLost(0); // its first segment is now a closed one
      voters.stop(0);
      LogFolder folder = new LogFolder(voters.settings(0));
      LogFolder.Inspection found = folder.inspect();
      LogPosition end = found.standing().log();
      var _ =
          folder.prepare(
              found,
              new Verdict.Enter(
                  Verdict.Grounds.ALL_VOUCHED, end.term(), end, 3, List.of(), List.of(), false),
              false);

      for (Path segment : voters.segments(0)) {
        Files.write(segment, SegmentFile.header());
      }

      assertThat(folder.inspect().standing().log()).isEqualTo(end);
    }
  }

  @Test
  void theRoomThatAStartTookForItsCopyCountsAsFreeAtTheNext() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.save("kept", 100_000);
      voters.stop(0);
      LogFolder folder = new LogFolder(voters.settings(0));
      LogFolder.Inspection found = folder.inspect();
      LogPosition end = found.standing().log();
      Verdict.Enter entry =
          new Verdict.Enter(
              Verdict.Grounds.ALL_VOUCHED, end.term(), end, 3, List.of(), List.of(), false);
      assertThat(found.redundantBytes()).isZero();
      var _ = folder.prepare(found, entry, false);

      LogFolder.Inspection next = folder.inspect();
      assertThat(next.redundantBytes()).isGreaterThan(100_000);
      var _ = folder.prepare(next, entry, false);
      assertThat(folder.inspect().aside()).hasSize(1);
    }
  }

  private static List<LogEntryProto> entries(StoredLog log) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    log.replay(entries::add);
    return entries;
  }
}
