package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.serve.coordinator.CommitCopy;
import skytile.serve.http.RawClient;
import skytile.world.Await;
import skytile.world.FolderDisk;

/** Commits go through a backup, a restore, a mirror and its promotion, on real processes. */
class CommitsAtForksEndToEndTest {
  private static final TopicPartition FIRST = new TopicPartition("alerts", 0);

  @TempDir private Path dir;
  private TestCluster cluster;
  private String token;

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aRestoreAndAPromotionKeepThemAndNoStrangerSeesALoginsGroups() throws Exception {
    Path folder = dir.resolve("cluster");
    cluster = TestCluster.start(folder, 1, Map.of("shards", "4"));
    int port = cluster.local().urls().getFirst().getPort();
    token = CommandRun.succeeding(folder, "group", "add", "fink").strip();
    try (Client client = cluster.client()) {
      new StarField(client, 200).expose(2, 30);
    }
    commit(anonymous(port), "shared", 3);
    commit(login(port), "private-name", 4);
    CommandRun.succeeding(folder, "backup", dir.resolve("backup"));

    cluster.wipe(0);
    CommandRun.succeeding(folder, "restore", dir.resolve("backup"), "--reopen");
    cluster = TestCluster.open(folder);
    cluster.local().start();
    assertThat(committed(anonymous(port), "shared")).contains(3L);
    assertThat(committed(login(port), "private-name")).contains(4L);

    try (TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      mirror.start(cluster.local().urls());
      mirror.awaitReady();
      int mirrors = mirror.url().getPort();
      commit(anonymous(mirrors), "of-the-mirror", 5);
      commit(login(port), "private-name", 6);
      commit(anonymous(port), "last", 7);
      Await.until(
          "the mirror's copy",
          () ->
              CommitCopy.read(new FolderDisk(dir.resolve("mirror"))).stream()
                  .anyMatch(it -> it.groups().size() == 2));
      for (int source : List.of(port, mirrors)) {
        Await.passing(
            StarField.PATIENCE,
            () ->
                assertThat(new String(RawClient.get(source, "/v1/feed/commits").body(), ISO_8859_1))
                    .contains("/last")
                    .doesNotContain("private-name", "fink", "of-the-mirror"));
      }
      assertThat(RawClient.send(port, "POST /v1/admin/backup/commits", new byte[0]).status())
          .isEqualTo(401);
      mirror.kill();
    }

    cluster.close();
    Path heir = dir.resolve("heir");
    CommandRun.succeeding(
        heir,
        "promote",
        dir.resolve("mirror"),
        "--set=warm-up=false",
        "--set=marks-dir=marks",
        "--base-port=" + port);
    cluster = TestCluster.open(heir);
    cluster.local().start();
    assertThat(committed(anonymous(port), "private-name")).isEmpty();
    assertThat(committed(anonymous(port), "shared")).contains(3L);
    assertThat(committed(anonymous(port), "of-the-mirror")).contains(5L);
    assertThat(committed(login(port), "private-name")).contains(6L);
    try (Admin admin = Admin.create(login(port))) {
      assertThat(admin.listGroups().all().get())
          .map(GroupListing::groupId)
          .containsExactly("private-name");
      admin.deleteConsumerGroups(List.of("private-name")).all().get();
    }
    assertThat(committed(login(port), "private-name")).isEmpty();
  }

  private static void commit(Map<String, Object> settings, String group, long offset)
      throws Exception {
    try (Admin admin = Admin.create(settings)) {
      var offsets = Map.of(FIRST, new OffsetAndMetadata(offset));
      admin.alterConsumerGroupOffsets(group, offsets).all().get();
    }
  }

  private static Optional<Long> committed(Map<String, Object> settings, String group)
      throws Exception {
    try (Admin admin = Admin.create(settings)) {
      var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
      return Optional.ofNullable(offsets.get(FIRST)).map(OffsetAndMetadata::offset);
    }
  }

  private static Map<String, Object> anonymous(int port) {
    return new HashMap<>(Map.of("bootstrap.servers", "127.0.0.1:" + port));
  }

  private Map<String, Object> login(int port) {
    Map<String, Object> settings = anonymous(port);
    settings.put("security.protocol", "SASL_PLAINTEXT");
    settings.put("sasl.mechanism", "SCRAM-SHA-256");
    settings.put(
        "sasl.jaas.config",
        "%s required username=\"fink\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), token));
    return settings;
  }
}
