package skytile.save.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import skytile.cluster.Member;
import skytile.save.rejoin.Voter;

/**
 * Whose log this is, and where it is kept.
 *
 * @param firstVoters those that founded the cluster, or any voters to ask about the present ones
 * @param listed every node that the settings name
 * @param marksFolder a place that no restore or rollback of the log's file system touches
 */
public record LogSettings(
    UUID cluster,
    Member self,
    List<Member> firstVoters,
    List<Member> listed,
    Path folder,
    Path marksFolder) {

  /** Memory that outlives a process, but not a boot. */
  public static final Path MARKS_IN_MEMORY =
      Path.of("/dev/shm", "skytile-" + System.getProperty("user.name"));

  Voter voter() {
    return Voter.of(self);
  }

  List<Voter> voters() {
    return firstVoters.stream().map(Voter::of).toList();
  }
}
