package skytile.save.raft;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Voter;

/**
 * What stands for the entries up to a position. Every log begins with one.
 *
 * @param conf Ratis's entry that named the voters of that time
 * @param state the listener's
 */
public record LogSnapshot(LogPosition position, byte[] conf, byte[] state) {
  /** The snapshot that a new cluster's log begins with. It names the voters, and has no state. */
  static LogSnapshot founding(List<Voter> voters) {
    return new LogSnapshot(
        LogPosition.FOUNDING,
        Protos.confEntry(LogPosition.FOUNDING, voters).toByteArray(),
        new byte[0]);
  }

  LogEntryProto confEntry() {
    return Protos.parse(LogEntryProto.parser(), conf);
  }
}
