package skytile.cli;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Reply;
import skytile.client.Upload;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.Extras;
import skytile.save.files.UnsureNames;
import skytile.save.ledger.EarlierRelease;
import skytile.telescope.Receipts;
import skytile.telescope.Reopening;
import skytile.telescope.SurveyCamera;
import skytile.telescope.SurveyColumns;
import skytile.telescope.Uploads;
import skytile.wire.Envelope;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Unavailable;

@Command(
    name = "resend",
    description = {
      "Send exposures again from a node's own files of rows, as after go-on has cut them off.",
      "It checks every file first, sends them in order, and changes none."
    })
final class ResendCommand extends Subcommand implements Callable<Integer> {
  /** A test shortens it. */
  Duration patience = Duration.ofMinutes(2);

  /** An exposure in a file, which may hold several. */
  private record Checked(Path file, int place, ContentHash hash) {
    Exposure rows() throws IOException {
      return read(file).get(place);
    }
  }

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "rows-… or set-aside-rows-…, from the folder 'exposures' of any nodes.")
  private List<Path> files = List.of();

  @Option(
      names = "--allow-gaps",
      description = "Skip the ids that are neither saved nor given. They can never be saved later.")
  private boolean allowGaps;

  @Option(
      names = "--jump",
      description = "Send also what may have been published with other alert bytes.")
  private boolean jump;

  @Option(
      names = "--from",
      paramLabel = "ID",
      description = "Leave out the exposures before this one.")
  private long fromId;

  @Option(
      names = "--until",
      paramLabel = "ID",
      description = "Leave out the exposures after this one.")
  private long untilId = Long.MAX_VALUE;

  @Mixin private SentLogOption sentLog = new SentLogOption();

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<Long, Checked> byId = new TreeMap<>();
    // rows-* also matches the empty marker beside a file whose name may not have been synced.
    List<Path> ofRows =
        files.stream().filter(it -> UnsureNames.in(List.of(it.toString())).isEmpty()).toList();
    BadInput.require(!ofRows.isEmpty(), files.getFirst() + " is only a marker; name files of rows");
    for (Path file : ofRows) {
      List<Exposure> inFile = read(file);
      for (int place = 0; place < inFile.size(); place++) {
        Exposure rows = inFile.get(place);
        if (fromId <= rows.id() && rows.id() <= untilId) {
          Checked next = new Checked(file, place, ContentHash.of(rows));
          Checked first = byId.computeIfAbsent(rows.id(), _ -> next);
          if (!first.hash().equals(next.hash())) {
            throw rivalry(first.file(), first.rows(), file, rows);
          }
        }
      }
    }
    BadInput.require(!byId.isEmpty(), "the files have no exposure between --from and --until");
    try (Client client = cluster.client()) {
      Receipts receipts = sentLog.open(cluster, client.status());
      for (Checked next : byId.values()) {
        Exposure rows = next.rows();
        Outcome.Saved saved = send(client, rows, receipts, next.file());
        out()
            .printf(
                "exposure %s %s%n", rows.id(), saved.repeat() ? "was saved already" : "is saved");
      }
    }
    return 0;
  }

  /** The files do not say which was saved, so the choice stays the operator's. */
  private static BadInput rivalry(Path first, Exposure ofFirst, Path second, Exposure ofSecond) {
    String refusal =
        "%s and %s are different uploads of exposure %s; give only the right one"
            .formatted(first, second, ofFirst.id());
    int surplus = ofFirst.extras().size() - ofSecond.extras().size();
    if (surplus != 0
        && ContentHash.of(ofFirst.with(Extras.NONE))
            .equals(ContentHash.of(ofSecond.with(Extras.NONE)))) {
      refusal +=
          (". They differ only in declared columns, where %s has more values. If the exposure was"
                  + " sent once, soon after a declaration, give that one")
              .formatted(surplus > 0 ? first : second);
    }
    if ((first + " " + second).contains("rows-of-group")) {
      refusal += ". --from and --until send a part of a group";
    }
    return new BadInput(refusal);
  }

  /** The cluster's own record of what it cut off stands in for a receipt that the log lacks. */
  private Outcome.Saved send(Client client, Exposure rows, Receipts receipts, Path file)
      throws IOException, InterruptedException {
    Optional<String> logged = receipts.receiptOf(rows.id(), rows.mjd());
    Optional<String> ofCut =
        logged.isPresent() ? Optional.empty() : receiptOfCut(client, rows.id());
    if (ofCut.isEmpty()) {
      return send(client, rows, receipts, logged, file);
    }
    try {
      return send(client, rows, receipts, ofCut, file);
    } catch (BadInput refusal) {
      if (jump) {
        return send(client, rows, receipts, Optional.empty(), file);
      }
      throw new BadInput(
          "%s%nIf it may get other alert bytes than before it was cut off, run 'skytile reopen' and add --jump"
              .formatted(refusal.getMessage()));
    }
  }

  /** A node of release 5.0 lacks the route. */
  private Optional<String> receiptOfCut(Client client, long id) throws InterruptedException {
    Reply reply = client.getWithToken("/v1/exposures/" + id + "/cut", patience);
    return reply.status() == HTTP_NOT_FOUND
        ? Optional.empty()
        : Optional.ofNullable(reply.succeeded().json().path("receipt").textValue());
  }

  private Outcome.Saved send(
      Client client, Exposure rows, Receipts receipts, Optional<String> receipt, Path file)
      throws IOException, InterruptedException {
    long id = rows.id();
    long lastSaved = client.status().lastSaved();
    long previous = allowGaps ? Math.min(id - 1, lastSaved) : id - 1;
    SurveyColumns declared = SurveyColumns.of(client);
    List<Column> columns = id <= lastSaved ? declared.ofSaved(id) : declared.ofNext(id, receipt);
    BadInput.require(
        rows.extras().fit(columns),
        ("exposure %s has values in columns that do not count for it here. Send any earlier"
                + " exposures, and declare the lost columns again, in the same order")
            .formatted(id));
    SurveyCamera camera = SurveyCamera.of(client);
    Upload whole =
        camera.whole(receipts.attach(Uploads.checked(rows, columns, camera.coverage()), previous));
    Upload upload = receipt.map(it -> whole.with("receipt", it)).orElse(whole);
    Outcome outcome = Reopening.waitOut(client::save, upload, patience, err()::println);
    // Its time and id were admitted once, so only other bytes need the operator's word.
    if (outcome instanceof Outcome.Refused refused
        && !refused.awaitsReopen()
        && (jump
            || receipt.isPresent()
            || !refused.message().contains(EarlierRelease.OTHER_BYTES))) {
      outcome =
          Reopening.waitOut(client::save, upload.with("jump", true), patience, err()::println);
    }
    return switch (outcome) {
      case Outcome.Saved saved -> {
        receipts.add(String.valueOf(file.getFileName()), upload, saved);
        receipts.sync();
        yield saved;
      }
      case Outcome.TooEarly early ->
          throw new BadInput(
              ("exposure %s was not sent, since the last saved is %s. Send those between them"
                      + " first. If there are none, or they are lost, add --allow-gaps")
                  .formatted(id, early.lastSaved()));
      case Outcome.Refused refused ->
          throw new BadInput(
              "exposure %s was refused: %s"
                  .formatted(
                      id,
                      (receipt.equals(receipts.receiptOf(id, rows.mjd()))
                              ? receipts.withRemedy(refused)
                              : refused)
                          .message()));
      case Outcome.Backlogged _, Outcome.Unknown _ ->
          throw new Unavailable("the cluster did not take exposure " + id + "; run this again");
    };
  }

  private static List<Exposure> read(Path file) throws IOException {
    BadInput.require(!Files.isDirectory(file), file + " is a folder; name its files of rows");
    try {
      return Envelope.split(Files.readAllBytes(file)).stream()
          .map(ExposureFile::decodeRows)
          .toList();
    } catch (Wire.Malformed e) {
      throw new BadInput(file + " is no intact file of rows: " + e.getMessage());
    }
  }
}
