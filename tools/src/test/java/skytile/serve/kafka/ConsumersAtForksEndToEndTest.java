package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.FolderDisk;
import skytile.world.Folders;
import skytile.world.LongRun;

/**
 * A survey is restored four times and then promoted from a mirror, under five clients that keep
 * running, and one that stops and keeps its own offsets. No offset may name two alerts, and nobody
 * may skip one.
 */
@LongRun
class ConsumersAtForksEndToEndTest {
  @TempDir private Path dir;
  private final List<StockConsumer> live = new ArrayList<>();
  private final Map<Integer, Long> keptOffsets = new HashMap<>();
  private final List<Kcat.Read> ofStopped = new ArrayList<>();
  private TestCluster cluster;
  private StarField field;
  private String brokers;

  @AfterEach
  void killAll() throws IOException {
    live.forEach(StockConsumer::close);
    cluster.close();
  }

  @Test
  void aHistoryIsResentThenReplacedAndThenANewerBackupOfTheFirstComesBack() throws Exception {
    StockConsumer.installPythonClients();
    cluster = TestCluster.start(dir.resolve("cluster"), 1, Map.of("shards", "4"));
    brokers = StarField.addressesOf(cluster.local().urls());
    try (Client client = cluster.client();
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      field = new StarField(client, 60);
      for (String name : StockConsumer.CLIENTS) {
        live.add(new StockConsumer(name, brokers, "alerts", dir).start());
      }
      exposeAndRead(2, 30);
      run("backup", dir.resolve("early"));
      assertThat(FolderDisk.filesUnder(dir.resolve("early/counts"))).hasSize(1);
      for (StockConsumer consumer : live) {
        consumer.stop();
      }
      field.expose(3, 40);
      withdraw(client, 4);
      run("backup", dir.resolve("late"));
      field.expose(1, 45);
      mirror.start(cluster.local().urls());
      mirror.awaitReady();
      assertThat(Kcat.toEnd(mirror.url().getAuthority(), "-C", "-t", "alerts")).hasSize(6 * 60);
      mirror.kill();
      String cursor = client.json("/v1/notices").required("next").asText();

      restore("early", 2);
      assertThat(Folders.liveFilesUnder(cluster.dataDir(0).resolve("counts"))).hasSize(1);
      for (StockConsumer consumer : live) {
        consumer.start();
      }
      exposeAndRead(2, 50);
      assertThat(kindsAfter(client, cursor)).containsExactly("fork");
      cursor = withdraw(client, 3);

      restore("early", 2);
      exposeAndRead(2, 50);
      assertThat(kindsAfter(client, cursor)).containsExactly("fork");

      restore("early", 2);
      exposeAndRead(1, 60);
      cursor = client.json("/v1/notices").required("next").asText();

      // Nobody has read its exposures 3 to 5, whose first offsets lie below everybody's.
      restore("late", 5);
      exposeAndRead(1, 70);
      assertThat(kindsAfter(client, cursor)).containsExactly("withdrawal", "fork");
    }

    // Nobody has read the first history's exposure 6, and the mirror has heard of no fork.
    cluster.close();
    Path heir = dir.resolve("heir");
    CommandRun.succeeding(
        heir,
        "promote",
        dir.resolve("mirror"),
        "--reopen",
        "--set=warm-up=false",
        "--set=marks-dir=marks",
        "--base-port=" + cluster.local().urls().getFirst().getPort());
    cluster = TestCluster.open(heir);
    cluster.local().start();
    try (Client client = cluster.client()) {
      field = new StarField(client, 60);
      field.goBackTo(6);
      exposeAndRead(1, 80);
    }
    Map<List<Long>, ByteBuffer> named = new HashMap<>();
    for (Kcat.Read it :
        Stream.concat(ofStopped.stream(), live.stream().flatMap(one -> one.records().stream()))
            .toList()) {
      assertThat(
              named.computeIfAbsent(List.of((long) it.partition(), it.offset()), _ -> it.value()))
          .isEqualTo(it.value());
    }
  }

  private void exposeAndRead(int exposures, int flux) throws Exception {
    field.expose(exposures, flux);
    List<List<StarField.Keyed>> due = field.streamed(field.from(1), 8);
    for (int part = 0; part < 8; part++) {
      String offset = "" + keptOffsets.getOrDefault(part, 0L);
      for (Kcat.Read read :
          Kcat.toEnd(
              brokers,
              "-C",
              "-t",
              "alerts",
              "-p",
              "" + part,
              "-o",
              offset,
              "-X",
              "auto.offset.reset=error")) {
        ofStopped.add(read);
        keptOffsets.put(part, read.offset() + 1);
      }
      assertThat(StarField.byPart(ofStopped, 8).get(part)).containsAll(due.get(part));
    }
    for (StockConsumer consumer : live) {
      consumer.awaitAmongOthers(due);
    }
  }

  private void restore(String backup, long through) throws Exception {
    cluster.wipe(0);
    run("restore", dir.resolve(backup), "--reopen");
    cluster = TestCluster.open(dir.resolve("cluster"));
    cluster.local().start();
    field.goBackTo(through);
  }

  /** Gives the cursor of a reader who has heard of it. */
  private String withdraw(Client client, long exposureId) throws InterruptedException {
    run("withdraw", exposureId, "--reason=clouds");
    return client.json("/v1/notices").required("next").asText();
  }

  private static List<String> kindsAfter(Client client, String cursor) throws InterruptedException {
    return client.json("/v1/notices?after=" + cursor).findValuesAsText("kind");
  }

  private void run(Object... words) {
    CommandRun.succeeding(dir.resolve("cluster"), words);
  }
}
