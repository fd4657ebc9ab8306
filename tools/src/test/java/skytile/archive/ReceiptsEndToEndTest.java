package skytile.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.exposure.Ids;
import skytile.node.Ports;
import skytile.world.Folders;
import skytile.world.LongRun;

/** Receipts and resumes across restores, as a sender and a reader see them. */
@LongRun
class ReceiptsEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path folder;

  @Test
  void aResendWithItsReceiptGivesTheSameAlertsAndAnyOtherWaitsForTheOperator() throws Exception {
    Path first = create("first");
    Path backup = folder.resolve("backup");
    List<String> receipts = new ArrayList<>(List.of(""));
    String alerts;
    try (LocalCluster _ = start(first);
        Client client = clientOf(first)) {
      receipts.add(receipt(client, upload(1, 10)));
      succeeds("backup", backup, "--dir", first);
      receipts.add(receipt(client, upload(2, 10).with("previousReceipt", receipts.get(1))));
      receipts.add(receipt(client, upload(3, 10)));
      alerts = stream(client, 2);
    }

    Path second = create("second");
    succeeds("restore", backup, "--dir", second);
    Path later = folder.resolve("later");
    String replacement;
    try (LocalCluster _ = start(second);
        Client client = clientOf(second)) {
      assertThat(receipt(client, upload(1, 10))).isEqualTo(receipts.get(1));
      assertThat(client.save(upload(3, 10).with("previousReceipt", receipts.get(2)), PATIENCE))
          .isEqualTo(new Outcome.TooEarly(1));
      refuses(client, upload(2, 11).with("receipt", receipts.get(2)), "other content");
      refuses(client, upload(2, 10).with("receipt", receipts.get(3)), "receipt of exposure 3");
      assertThat(receipt(client, upload(2, 10).with("receipt", receipts.get(2))))
          .isEqualTo(receipts.get(2));
      assertThat(stream(client, 2)).isEqualTo(alerts);

      awaitsReopen(client, upload(3, 11));
      succeeds("reopen", "--dir", second);
      replacement = receipt(client, upload(3, 11));
      assertThat(replacement).isNotEqualTo(receipts.get(3));
      refuses(client, upload(4, 10).with("previousReceipt", receipts.get(3)), "previousReceipt");
      receipt(client, upload(4, 10));
      refuses(client, upload(4, 10).with("previousReceipt", receipts.get(3)), "previousReceipt");
      receipt(client, upload(5, 10));
      assertThat(resumes(client, 5)).containsExactly(200, 409, 409, 409, 409);
      succeeds("backup", later, "--dir", second);
    }

    Path third = create("third");
    succeeds("restore", later, "--dir", third);
    try (LocalCluster _ = start(third);
        Client client = clientOf(third)) {
      assertThat(resumes(client, 5)).containsExactly(200, 409, 409, 409, 409);
    }

    // This backup knows nothing of the first fork.
    Path fourth = create("fourth");
    succeeds("restore", backup, "--dir", fourth);
    try (LocalCluster _ = start(fourth);
        Client client = clientOf(fourth)) {
      receipt(client, upload(2, 10).with("receipt", receipts.get(2)));
      receipt(client, upload(3, 11).with("receipt", replacement));
      assertThat(resumes(client, 3)).containsExactly(200, 409, 409);
    }
  }

  /** Its exposures have recipe 1, whose rule is gone, so its receipts only prove their past. */
  @Test
  void whatAnEarlierReleaseSavedHasTheSameReceiptInEveryRestore() throws Exception {
    String fourth;
    String fifth;
    Path whole = restore("backup-format-1-later", "whole");
    try (LocalCluster _ = start(whole);
        Client client = clientOf(whole)) {
      fourth = receipt(client, upload(4, 10));
      succeeds("reopen", "--dir", whole);
      fifth = receipt(client, upload(5, 10).with("previousReceipt", fourth));
    }

    Path again = restore("backup-format-1-later", "again");
    try (LocalCluster _ = start(again);
        Client client = clientOf(again)) {
      assertThat(receipt(client, upload(4, 10).with("receipt", fourth))).isEqualTo(fourth);
      awaitsReopen(client, upload(5, 10));
      assertThat(receipt(client, upload(5, 10).with("receipt", fifth))).isEqualTo(fifth);
    }

    Path shorter = restore("backup-format-1", "shorter");
    try (LocalCluster _ = start(shorter);
        Client client = clientOf(shorter)) {
      refuses(client, upload(4, 10).with("receipt", fourth), "only release 1");
      succeeds("reopen", "--dir", shorter);
      receipt(client, upload(4, 10));
      refuses(client, upload(4, 10).with("receipt", fourth), "its alerts may differ");
      refuses(client, upload(5, 10).with("receipt", fifth), "not those that its receipt names");
    }
  }

  @Test
  void aLoadedExposureHasTheReceiptThatItsUploadGets() throws Exception {
    Path loaded = create("loaded");
    Path file =
        Files.writeString(
            folder.resolve("all.csv"),
            """
            exposureId,mjd,band,ra,dec,flux,fluxErr
            1,61001,r,10,0,100,10
            2,61002,r,10,0,100,10
            """);
    succeeds("load", "files", file, "--dir", loaded);
    List<List<String>> receipts = new ArrayList<>();
    for (Path dir : List.of(loaded, create("uploaded"))) {
      try (LocalCluster _ = start(dir);
          Client client = clientOf(dir)) {
        receipts.add(
            List.of(
                receipt(client, upload(1, 10)),
                receipt(client, upload(2, 10)),
                receipt(client, upload(3, 10))));
      }
    }
    assertThat(receipts.getFirst()).doesNotHaveDuplicates().isEqualTo(receipts.getLast());
  }

  private Path create(String name) throws IOException {
    Path dir = folder.resolve(name);
    LocalSetup.create(dir, 1, Ports.freeBase(1), Map.of("warm-up", "false", "shards", "2"));
    return dir;
  }

  private Path restore(String fixture, String name) throws IOException {
    Path backup = Files.createDirectory(folder.resolve(name + "-backup"));
    Folders.unzip(getClass().getResourceAsStream(fixture + ".zip"), backup);
    Path dir = create(name);
    succeeds("restore", backup, "--dir", dir);
    return dir;
  }

  private static Upload upload(long id, int ra) {
    byte[] table = ("ra,dec,flux,fluxErr\n" + ra + ",0,100,10\n").getBytes(UTF_8);
    return new Upload(id, 61_000 + id, "r", Upload.CSV, table);
  }

  private static String receipt(Client client, Upload upload) throws InterruptedException {
    Outcome outcome = client.save(upload, PATIENCE);
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    return ((Outcome.Saved) outcome).answer().get("receipt").textValue();
  }

  private static void refuses(Client client, Upload upload, String words)
      throws InterruptedException {
    assertThat(client.save(upload, PATIENCE))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> {
              assertThat(refused.status()).isEqualTo(409);
              assertThat(refused.message()).contains(words);
            });
  }

  private static void awaitsReopen(Client client, Upload upload) throws InterruptedException {
    assertThat(client.save(upload.with("jump", true), Duration.ofSeconds(5)))
        .asString()
        .contains("skytile reopen");
  }

  /** The status of a resume without a digest, within each exposure up to this one. */
  private static List<Integer> resumes(Client client, long last) throws Exception {
    stream(client, last);
    List<Integer> statuses = new ArrayList<>();
    for (long id = 1; id <= last; id++) {
      String target = "/v1/alerts?until=" + id + "&after=" + Ids.alertId(id, 0);
      statuses.add(client.get(target, "*/*", PATIENCE).status());
    }
    return statuses;
  }
}
