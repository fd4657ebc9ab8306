package skytile.save.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Voter;

/** Between Ratis's types and ours. */
final class Protos {
  private Protos() {}

  static RaftPeerId id(int node) {
    return RaftPeerId.valueOf(Integer.toString(node));
  }

  static int node(RaftPeerId id) {
    return Integer.parseInt(id.toString());
  }

  static RaftPeer peer(Voter voter) {
    return RaftPeer.newBuilder()
        .setId(id(voter.id()))
        .setAddress(voter.host() + ":" + voter.logPort())
        .build();
  }

  static List<Voter> voters(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(Protos::voter)
        .distinct()
        .sorted(Comparator.comparingInt(Voter::id))
        .toList();
  }

  /** During a change, both the old and the new. */
  static List<Voter> voters(RaftConfiguration conf) {
    return voters(
        Stream.concat(conf.getCurrentPeers().stream(), conf.getPreviousPeers().stream()).toList());
  }

  static List<Voter> voters(LogEntryProto confEntry) {
    return voters(LogProtoUtils.toRaftConfiguration(confEntry));
  }

  private static Voter voter(RaftPeer peer) {
    String address = peer.getAddress();
    int colon = address.lastIndexOf(':');
    return new Voter(
        node(peer.getId()),
        address.substring(0, colon),
        Integer.parseInt(address.substring(colon + 1)));
  }

  static LogEntryProto confEntry(LogPosition at, List<Voter> voters) {
    RaftConfigurationProto conf =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(voters.stream().map(it -> peer(it).getRaftPeerProto()).toList())
            .build();
    return confEntry(at, conf);
  }

  static LogEntryProto confEntry(LogPosition at, RaftConfigurationProto conf) {
    return LogEntryProto.newBuilder()
        .setTerm(at.term())
        .setIndex(at.index())
        .setConfigurationEntry(conf)
        .build();
  }

  static LogPosition position(TermIndex at) {
    return new LogPosition(at.getTerm(), at.getIndex());
  }

  static LogPosition position(LogEntryProto entry) {
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  static TermIndex termIndex(LogPosition at) {
    return TermIndex.valueOf(at.term(), at.index());
  }

  static <T> T parse(Parser<T> parser, byte[] bytes) {
    return Uncheck.get(() -> parser.parseFrom(bytes));
  }
}
