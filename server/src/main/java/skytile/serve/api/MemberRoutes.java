package skytile.serve.api;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.save.access.ClusterLedger;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;

/** An operator's changes to who is in the cluster. Each request may safely be sent again. */
public final class MemberRoutes {
  private static final int MAX_NODE = 999;
  private static final int MAX_PORT = 65_533;

  /**
   * What a node has yet to hand over before it is forgotten.
   *
   * @param problems those of the status that last until an operator acts, such as a lack of room
   */
  record Leaving(boolean gone, int shards, boolean voter, List<String> problems) {}

  private final ClusterLedger ledger;

  public MemberRoutes(ClusterLedger ledger) {
    this.ledger = ledger;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("POST", "/v1/admin/nodes/{id}/join", this::join)
            .taking("host", "port", "zone", "streamOnly")
            .needing(Route.Access.ADMIN),
        Route.of("POST", "/v1/admin/nodes/{id}/leave", this::leave).needing(Route.Access.ADMIN));
  }

  private Response join(Call call) {
    Query query = call.query();
    Member member =
        new Member(
            idOf(call),
            query.text("host").orElseThrow(() -> Query.missing("host")),
            query.whole("port", 1, MAX_PORT).orElseThrow(() -> Query.missing("port")).intValue(),
            query.text("zone").orElse(""),
            !query.flag("streamOnly").orElse(false));
    Optional<Member> holder = Call.await(ledger.freshMap()).member(member.id());
    if (holder.isPresent()
        && !(holder.get().host().equals(member.host()) && holder.get().port() == member.port())) {
      throw new HttpError(
          409,
          "node %s is at %s:%s; a new node needs a new id"
              .formatted(member.id(), holder.get().host(), holder.get().port()));
    }
    Call.await(ledger.putMember(member));
    return Response.json(200, member);
  }

  private Response leave(Call call) {
    int id = idOf(call);
    ClusterMap map = Call.await(ledger.freshMap());
    Optional<Member> member = map.member(id);
    int shards = map.shardsOf(id).size();
    boolean votes = map.voters().contains(id);
    if (member.isPresent() && member.get().holdsTiles()) {
      Member now = member.get();
      Call.await(ledger.putMember(new Member(id, now.host(), now.port(), now.zone(), false)));
    } else if (shards == 0 && !votes) {
      return Response.json(200, drop(id));
    }
    return Response.json(
        200, new Leaving(false, shards, votes, Call.await(ledger.status()).hazards()));
  }

  /** While the leader waits, it may find loaded shards on the node, which must then move. */
  private Leaving drop(int id) {
    try {
      Call.await(ledger.dropMember(id));
      return new Leaving(true, 0, false, List.of());
    } catch (BadInput refused) {
      int shards = Call.await(ledger.freshMap()).shardsOf(id).size();
      if (shards == 0) {
        throw refused;
      }
      return new Leaving(false, shards, false, List.of());
    }
  }

  private static int idOf(Call call) {
    return (int) call.pathWhole("id", 0, MAX_NODE);
  }
}
