package skytile.save.rejoin;

import skytile.cluster.Member;

/** Where a node's log listens. */
public record Voter(int id, String host, int logPort) {
  public static Voter of(Member member) {
    return new Voter(member.id(), member.host(), member.logPort());
  }

  /** As a member of the cluster, in no known zone. */
  public Member asMember() {
    return new Member(id, host, logPort - 2, "", true);
  }

  /** This voter as a member of the log's own network: its peer port there is the log's port. */
  public Member asPeer() {
    return new Member(id, host, logPort - 1, "", false);
  }
}
