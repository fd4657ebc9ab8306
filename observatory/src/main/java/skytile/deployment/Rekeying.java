package skytile.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.security.PrivateFiles;
import skytile.cluster.security.Tokens;
import skytile.node.settings.Settings;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Replaces a cluster's authority and every certificate. A node accepts those that are one step
 * before or after it, so a rolling restart may follow each step. Any step may be run again.
 *
 * <pre>
 * secrets/ca.key    the key of the authority in force, which is the first in ca.pem
 * secrets/ca.pem    every authority that is trusted
 * secrets/next/     the new authority, until the old one is retired
 * secrets/previous/ the old one, which is kept until the next rekeying
 * </pre>
 */
public record Rekeying(ClusterFolder cluster) {
  /** Makes a new authority, which every node is to trust beside the old one. */
  public void trust() throws IOException {
    List<Settings> nodes = cluster.nodes();
    if (!isUnderWay()) {
      copy(cluster.secrets(), previous());
      Authority.create(next());
    }
    setTrusted(nodes, Authority.load(cluster.secrets()).pem() + Authority.load(next()).pem());
  }

  /** Gives every node a certificate from the new authority. */
  public void certify() throws IOException {
    List<Settings> nodes = cluster.nodes();
    BadInput.require(
        isUnderWay() && Files.readString(cluster.ca()).contains(Authority.load(next()).pem()),
        "the nodes trust no new authority yet. First run: skytile cluster rekey trust");
    for (Settings node : nodes) {
      issue(Authority.load(next()), node);
    }
  }

  /** Ends all trust in the old authority. */
  public void retire() throws IOException {
    List<Settings> nodes = cluster.nodes();
    if (!isUnderWay()) {
      BadInput.require(
          Files.exists(previous()), "there is only one authority, so there is none to retire");
      return;
    }
    Authority next = Authority.load(next());
    for (Settings node : nodes) {
      BadInput.require(
          next.hasIssued(identity(node)),
          "node %s has no new certificate yet. First run: skytile cluster rekey switch"
              .formatted(node.nodeId()));
    }
    setTrusted(nodes, next.pem());
    copy(next(), cluster.secrets());
    forgetNext();
  }

  /** All the steps, with an authority and tokens that nobody has seen: a node holds them all. */
  public void atOnce() throws IOException {
    for (Tokens.Role role : Tokens.Role.values()) {
      cluster.replaceTokens(role, List.of(Tokens.generate()));
    }
    forgetNext();
    trust();
    certify();
    retire();
  }

  /** Gives a node that joins what the others have by now. */
  void equip(Settings node, List<Settings> others) throws IOException {
    boolean hasSwitched =
        isUnderWay() && Authority.load(next()).hasIssued(identity(others.getFirst()));
    issue(Authority.load(hasSwitched ? next() : cluster.secrets()), node);
  }

  private void issue(Authority authority, Settings node) throws IOException {
    NodeIdentity identity =
        authority.issue(node.nodeId(), List.of(node.self().host()), ClusterFolder.secrets(node));
    PrivateFiles.write(identity.ca(), Files.readString(cluster.ca()));
  }

  /** The folder's own file comes last, and so shows that every node has its copy. */
  private void setTrusted(List<Settings> nodes, String pem) throws IOException {
    for (Settings node : nodes) {
      PrivateFiles.write(identity(node).ca(), pem);
    }
    PrivateFiles.write(cluster.ca(), pem);
  }

  private static void copy(Path from, Path to) throws IOException {
    for (String name : List.of("ca.key", "ca.pem")) {
      PrivateFiles.write(to.resolve(name), Files.readString(from.resolve(name)));
    }
  }

  /** The certificate goes first, as it marks a rekeying. A killed write may have left a draft. */
  private void forgetNext() throws IOException {
    FolderDisk.remove(next().resolve("ca.pem"));
    FolderDisk.remove(next());
  }

  private static NodeIdentity identity(Settings node) {
    return NodeIdentity.in(ClusterFolder.secrets(node));
  }

  private boolean isUnderWay() {
    return Files.exists(next().resolve("ca.pem"));
  }

  private Path previous() {
    return cluster.secrets().resolve("previous");
  }

  private Path next() {
    return cluster.secrets().resolve("next");
  }
}
