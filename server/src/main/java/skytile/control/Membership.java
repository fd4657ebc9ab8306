package skytile.control;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Placement;
import skytile.cluster.Replication;
import skytile.save.access.LeaderRequests;
import skytile.save.ledger.Command;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Adds, changes and drops members on the leader, as an operator asks. */
public final class Membership {
  private final LedgerStateMachine stateMachine;
  private final Replication replication;
  private final IntFunction<Optional<String>> needFor;

  public Membership(
      LedgerStateMachine stateMachine,
      Peers peers,
      Replication replication,
      IntFunction<Optional<String>> needFor) {
    this.replication = replication;
    this.needFor = needFor;
    this.stateMachine = stateMachine;
    peers.handleOnLoop(
        LeaderRequests.PutMember.class, request -> change(map -> with(map, request.member())));
    peers.handleOnLoop(
        LeaderRequests.DropMember.class, request -> change(map -> without(map, request.node())));
  }

  private static List<Member> with(ClusterMap map, Member member) {
    for (Member other : others(map, member.id())) {
      if (other.host().equals(member.host()) && other.port() == member.port()) {
        throw new BadInput(
            "node %s already has the address %s:%s"
                .formatted(other.id(), other.host(), other.port()));
      }
    }
    return Stream.concat(others(map, member.id()).stream(), Stream.of(member))
        .sorted(Comparator.comparingInt(Member::id))
        .toList();
  }

  /**
   * Counts members and not their shards, since a node that has none yet may be the target of a
   * move.
   */
  private void requireEnoughHolders(ClusterMap map, List<Member> members) {
    long holders = members.stream().filter(Member::holdsTiles).count();
    int fewest = replication.fewestHolders(map.charter());
    if (holders < fewest && holders < map.holders()) {
      throw new BadInput(
          "that would leave %s holding tiles, and this cluster needs at least %s; add a node first"
              .formatted(holders == 1 ? "1 node" : holders + " nodes", fewest));
    }
  }

  /** A cluster that release 4.0 or earlier laid out unevenly may need several steps to mend. */
  private static void requireSpreadVotes(ClusterMap map, List<Member> members) {
    Optional<String> objection = Placement.objection(members, map.charter());
    if (objection.isPresent() && Placement.objection(map.members(), map.charter()).isEmpty()) {
      throw new BadInput(objection.get());
    }
  }

  /** The map does not tell all: the log's voters follow it later, and a load may not match it. */
  private List<Member> without(ClusterMap map, int node) {
    if (map.voters().contains(node) || !map.shardsOf(node).isEmpty()) {
      throw new BadInput(
          "node " + node + " still has shards or a vote; they must move to other nodes first");
    }
    Optional<String> need = needFor.apply(node);
    if (need.isPresent()) {
      throw new Unavailable(need.get());
    }
    return others(map, node);
  }

  private static List<Member> others(ClusterMap map, int node) {
    return map.members().stream().filter(member -> member.id() != node).toList();
  }

  private CompletableFuture<Boolean> change(Function<ClusterMap, List<Member>> edit) {
    return stateMachine.whenCurrent(
        () -> {
          ClusterMap map = map();
          List<Member> members = edit.apply(map);
          requireEnoughHolders(map, members);
          requireSpreadVotes(map, members);
          return stateMachine
              .record(new Command.Remap(map.withMembers(members)))
              .thenCompose(
                  _ ->
                      map().members().equals(members)
                          ? CompletableFuture.completedFuture(true)
                          : Futures.unavailable("the map changed meanwhile"));
        });
  }

  private ClusterMap map() {
    return stateMachine.ledger().map().orElseThrow();
  }
}
