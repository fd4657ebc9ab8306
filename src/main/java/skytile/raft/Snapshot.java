package skytile.raft;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import skytile.rejoin.Position;
import skytile.rejoin.Voter;

/**
 * What stands for the entries up to a position. Every log begins with one.
 *
 * @param conf Ratis's entry that named the voters of that time
 * @param state the listener's
 */
public record Snapshot(Position position, byte[] conf, byte[] state) {
  /** Before the first entry, there is no state. */
  static Snapshot founding(List<Voter> voters) {
    RaftConfigurationProto conf =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(voters.stream().map(it -> Protos.peer(it).getRaftPeerProto()).toList())
            .build();
    return new Snapshot(
        Position.FOUNDING, Protos.confEntry(Position.FOUNDING, conf).toByteArray(), new byte[0]);
  }

  LogEntryProto confEntry() {
    return Protos.parse(LogEntryProto.parser(), conf);
  }
}
