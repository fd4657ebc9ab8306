package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.Await;
import skytile.world.LongRun;

/** A mirror's own topics outlive the columns and catalogues that their filters name. */
@LongRun
class MirrorTopicsEndToEndTest {
  private static final String SURE = "\"reliability\" > 0.5";

  @TempDir private Path dir;

  @Test
  void aTopicFollowsItsColumnThroughAForkAndStopsWithItsCatalogue() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 1, Map.of("shards", "2"));
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      run("catalog", "add", "hosts", Files.writeString(dir.resolve("hosts.csv"), "ra,dec\n1,10\n"));
      new StarField(client, 40).expose(1, 30);
      run("backup", dir.resolve("backup"));
      run("columns", "add", "reliability:float");
      mirror.start(
          cluster.local().urls(), "--kafka-topics=sure: " + SURE + "; hosted: near(hosts, 2)");
      mirror.awaitReady();
      awaitTopics(mirror, "sure", "hosted");

      cluster.wipe(0);
      run("restore", dir.resolve("backup"), "--reopen");
      try (TestCluster restored = TestCluster.open(dir.resolve("cluster"))) {
        restored.local().start();
        run("columns", "add", "other:float", "reliability:double");
        assertThat(client.save(withOpposedColumns(2), StarField.PATIENCE))
            .isInstanceOf(Outcome.Saved.class);

        var due =
            new StarField(client, 0).streamed(Subscription.range(1, 2).with("where", SURE), 8);
        assertThat(due.stream().flatMap(List::stream)).hasSize(20);
        Await.passing(
            StarField.PATIENCE,
            () -> assertThat(mirror.client().json("/v1/columns").toString()).contains("other"));
        new StarField(mirror.client(), 0).streamed(Subscription.range(2, 2), 1);
        assertThat(mirror.client().json("/v1/topics/sure").path("from").asInt()).isOne();
        assertThat(StarField.byPart(Kcat.toEnd(mirror.url().getAuthority(), "-C", "-t", "sure"), 8))
            .isEqualTo(due);

        run("catalog", "remove", "hosts");
        awaitTopics(mirror, "sure");
      }
    }
  }

  @Test
  void itKeepsTheCountsOfTheSurveysOwnTopicsForAPromotion() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 1, Map.of("shards", "2"));
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      run("topic", "add", "theirs", "--where", "snr > 0");
      new StarField(client, 40).expose(1, 30);
      UUID id;
      try (Admin admin =
          Admin.create(
              Map.of("bootstrap.servers", cluster.local().urls().getFirst().getAuthority()))) {
        Uuid told =
            admin.describeTopics(List.of("theirs")).allTopicNames().get().get("theirs").topicId();
        id = new UUID(told.getMostSignificantBits(), told.getLeastSignificantBits());
      }
      assertThat(Kcat.toEnd(cluster.local().urls().getFirst().getAuthority(), "-C", "-t", "theirs"))
          .isNotEmpty();

      mirror.start(cluster.local().urls());

      Path page = dir.resolve("mirror/counts/" + id + "/counts-0000000000");
      Await.passing(StarField.PATIENCE, () -> assertThat(page).isNotEmptyFile());
    }
  }

  private static Upload withOpposedColumns(long exposureId) {
    String rows =
        IntStream.range(0, 40)
            .mapToObj(star -> "%s,10,50,5,%s,%s\n".formatted(star, star % 2, 1 - star % 2))
            .collect(Collectors.joining("", "ra,dec,flux,fluxErr,other,reliability\n", ""));
    return new Upload(exposureId, 61_001, "r", Upload.CSV, rows.getBytes(UTF_8));
  }

  private static void awaitTopics(TestMirror mirror, String... own) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", mirror.url().getAuthority()))) {
      Await.passing(
          StarField.PATIENCE,
          () ->
              assertThat(admin.listTopics().names().get())
                  .filteredOn(it -> !List.of("alerts", "notices").contains(it))
                  .containsExactlyInAnyOrder(own));
    }
  }

  private void run(Object... words) {
    CommandRun.succeeding(dir.resolve("cluster"), words);
  }
}
