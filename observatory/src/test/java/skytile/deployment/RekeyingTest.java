package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.security.Tokens;
import skytile.cluster.security.Tokens.Role;
import skytile.node.settings.Address;
import skytile.node.settings.Settings;
import skytile.world.TrustedCertificates;

class RekeyingTest {
  /** What a node holds from its start until its next restart. */
  private record Started(TrustedCertificates trusted, X509Certificate shown) {
    boolean accepts(Started peer) {
      try {
        ((X509TrustManager) trusted.trust().getTrustManagers()[0])
            .checkClientTrusted(new X509Certificate[] {peer.shown}, "EC");
        return true;
      } catch (CertificateException _) {
        return false;
      }
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  @TempDir Path dir;
  private ClusterFolder cluster;
  private Rekeying rekeying;

  @BeforeEach
  void plan() throws IOException {
    cluster = new ClusterFolder(dir);
    cluster.create(cluster.draft(List.of(Address.parse("sky0.example.org:7400")), Map.of()));
    cluster.finishCreate();
    rekeying = new Rekeying(cluster);
  }

  @Test
  void nodesOneStepApartAcceptEachOtherEvenIfStepsAreRepeatedAndNodesAdded() throws IOException {
    Started first = started().getFirst();
    String oldKey = Files.readString(dir.resolve("secrets/ca.key"));
    for (Step step :
        List.<Step>of(
            rekeying::trust,
            rekeying::trust,
            rekeying::certify,
            rekeying::trust,
            rekeying::certify,
            rekeying::retire,
            rekeying::retire)) {
      List<Started> running = started();
      step.run();
      cluster.add(
          cluster.draftNode(
              Optional.of(new Address("n" + running.size(), 7400)), Optional.empty(), false));
      running.addAll(started());
      assertThat(running).allMatch(node -> running.stream().allMatch(node::accepts));
    }
    assertThat(started()).noneMatch(node -> node.accepts(first));
    assertThat(dir.resolve("secrets/previous/ca.key")).hasContent(oldKey);
  }

  @Test
  void aStepOutOfTurnIsRefused() throws IOException {
    assertThatThrownBy(rekeying::certify).hasMessageContaining("rekey trust");
    assertThatThrownBy(rekeying::retire).hasMessageContaining("none to retire");
    rekeying.trust();
    assertThatThrownBy(rekeying::retire).hasMessageContaining("rekey switch");
  }

  @Test
  void afterALeakNoEarlierCertificateIsAcceptedEvenFromAnUnfinishedRekeying() throws IOException {
    List<Started> earlier = started();
    rekeying.trust();
    rekeying.certify();
    earlier.addAll(started());
    rekeying.atOnce();
    Started now = started().getFirst();
    assertThat(now.accepts(now)).isTrue();
    assertThat(earlier).noneMatch(now::accepts);
  }

  @Test
  void afterALeakNoEarlierTokenIsAccepted() throws IOException {
    Tokens held = cluster.node(0).tokens();
    List<String> leaked = List.of(held.current(Role.INGEST), held.current(Role.ADMIN));
    rekeying.atOnce();
    for (Role role : Role.values()) {
      assertThat(leaked).noneMatch(token -> held.allows(role, "Bearer " + token));
      assertThat(held.allows(role, "Bearer " + cluster.tokens().current(role))).isTrue();
    }
  }

  private List<Started> started() throws IOException {
    List<Started> all = new ArrayList<>();
    for (Settings node : cluster.nodes()) {
      all.add(
          new Started(
              TrustedCertificates.read(node.identity().ca()),
              TrustedCertificates.read(node.identity().certificate()).authorities().getFirst()));
    }
    return all;
  }
}
