package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.save.files.FileName;
import skytile.save.files.FileSettings;
import skytile.save.files.Home;
import skytile.save.files.QuorumWrites;
import skytile.save.files.Receipt;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Command;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.RequestIds;
import skytile.save.ledger.SaveRequests;
import skytile.save.ledger.Stored;
import skytile.save.ledger.Terms;
import skytile.world.Futures;
import skytile.world.World;

/**
 * The side of saving on the node that takes an upload. It asks the leader whether the exposure
 * would be admitted, has its file synced by a majority of the voters or at the home that the leader
 * names, and then asks the leader to log their receipts. Small rows skip the first two steps: they
 * go to the leader, which puts them into the log's entry or into a file that several share.
 */
final class Saves {
  /** All its tries have one request's id. */
  private record Upload(
      SaveRequests.CheckSave check, FileName name, byte[] bytes, long requestId) {}

  private record Packed(FileName name, byte[] bytes) {}

  /**
   * A voter that has just started may refuse a file or void its receipt, so a save is tried a few
   * times.
   */
  private static final int MAX_TRIES = 4;

  private final World world;
  private final Peers peers;
  private final LeaderCalls leader;
  private final QuorumWrites writes;
  private final UploadReceipts uploadReceipts;
  private final FileSettings settings;
  private final BooleanSupplier leaderGroups;

  Saves(
      World world,
      Peers peers,
      LeaderCalls leader,
      QuorumWrites writes,
      UploadReceipts uploadReceipts,
      FileSettings settings,
      BooleanSupplier leaderGroups) {
    this.uploadReceipts = uploadReceipts;
    this.world = world;
    this.peers = peers;
    this.leader = leader;
    this.writes = writes;
    this.settings = settings;
    this.leaderGroups = leaderGroups;
  }

  /** After a failure, the exposure may or may not be saved. */
  CompletableFuture<Admission> save(Exposure exposure, long previous, boolean jump, Terms terms) {
    long requestId = world.random().nextLong() | 1; // never UNKNOWN
    return CompletableFuture.supplyAsync(
            () -> ExposureRecord.of(exposure, EarlierRelease.LAST_RECIPE), world.workers())
        .thenCombine(
            CompletableFuture.supplyAsync(() -> pack(exposure), world.workers()),
            (record, file) ->
                new Upload(
                    new SaveRequests.CheckSave(record, previous, jump, Optional.of(terms)),
                    file.name(),
                    file.bytes(),
                    requestId))
        .thenCompose(this::save)
        .thenApply(answer -> forRequest(requestId, answer))
        .thenCompose(answer -> uploadReceipts.complete(exposure.id(), terms, answer));
  }

  /** If the leader is far, a file of their own lets the rows cross while it is being replaced. */
  private CompletableFuture<Admission> save(Upload upload) {
    int bytes = upload.bytes().length;
    return bytes <= settings.inlineBytes()
            || (bytes <= settings.groupedBytes() && leaderGroups.getAsBoolean() && !leader.isFar())
        ? log(upload, Stored.inline(upload.bytes()), MAX_TRIES)
        : saveAsFile(upload, MAX_TRIES);
  }

  private static Packed pack(Exposure exposure) {
    byte[] bytes = ExposureFile.encode(exposure);
    return new Packed(FileName.of(FileName.Kind.ROWS, exposure.id(), bytes), bytes);
  }

  private CompletableFuture<Admission> saveAsFile(Upload upload, int triesLeft) {
    CompletableFuture<SaveRequests.Clearance> first =
        leader.call(upload.check(), Timeouts.SLOW).copy();
    if (triesLeft == MAX_TRIES && leader.isFar()) {
      // This saves a far trip, and lets files cross while a lost leader is being replaced.
      Futures.listen(
          peers.call(peers.self(), new SaveRequests.PresumeSave(upload.check())),
          first::complete,
          _ -> {});
    }
    return first.thenComposeAsync(
        clearance -> write(upload, clearance, triesLeft - 1), world.loop());
  }

  private CompletableFuture<Admission> write(
      Upload upload, SaveRequests.Clearance clearance, int triesLeft) {
    Optional<Admission> answer = clearance.answer();
    if (clearance.voters().isEmpty()) {
      return completedFuture(answer.orElseThrow());
    }
    if (answer.isPresent()) {
      // It is saved already, but these may be the only bytes left of it.
      return writes
          .restore(upload.name(), upload.bytes(), clearance.voters())
          .thenCompose(
              receipts -> clearance.isInGroup() ? refile(upload, receipts) : completedFuture(true))
          .thenCompose(
              isLogged -> isLogged ? completedFuture(answer.get()) : tryAgain(upload, triesLeft));
    }
    long startNanos = world.loop().nanoTime();
    Optional<Home> home = clearance.home().filter(_ -> triesLeft == MAX_TRIES - 1);
    return writes
        .write(upload.name(), upload.bytes(), clearance.voters(), home)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                triesLeft == 0
                        || world
                            .loop()
                            .hasPassed(Timeouts.HEARTBEAT.multipliedBy(MAX_TRIES), startNanos)
                    ? CompletableFuture.failedFuture(failure)
                    : pause().thenApply(_ -> Optional.empty()))
        .thenCompose(
            receipts ->
                receipts.isPresent()
                    ? log(
                        upload,
                        Stored.inFile(upload.name(), upload.bytes().length, receipts.get()),
                        triesLeft)
                    : saveAsFile(upload, triesLeft));
  }

  private CompletableFuture<Admission> log(Upload upload, Stored rows, int triesLeft) {
    SaveRequests.CheckSave save = upload.check();
    return leader
        .call(
            new SaveRequests.SaveExposure(
                save.exposure(),
                save.previous(),
                save.jump(),
                rows,
                save.terms(),
                upload.requestId()),
            Timeouts.SLOW,
            Saves::isSilentOnOtherCopies)
        .thenCompose(
            answer ->
                answer
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> tryAgain(upload, triesLeft)));
  }

  private CompletableFuture<Boolean> refile(Upload upload, List<Receipt> receipts) {
    ExposureRecord exposure = upload.check().exposure();
    Stored rows = Stored.inFile(upload.name(), upload.bytes().length, receipts);
    return leader.call(
        new SaveRequests.RefileRows(new Command.Refile(exposure.id(), exposure.hash(), rows)),
        Timeouts.SLOW);
  }

  private CompletableFuture<Admission> tryAgain(Upload upload, int triesLeft) {
    return triesLeft > 0
        ? saveAsFile(upload, triesLeft)
        : Futures.unavailable("the voters keep restarting; send it again");
  }

  /** A leader that gets the second copy of a request may find that the first has saved it. */
  private static Admission forRequest(long requestId, Admission answer) {
    return answer instanceof Admission.AlreadySaved(var receipt, long by) && by == requestId
        ? new Admission.Saved(receipt)
        : answer;
  }

  private static boolean isSilentOnOtherCopies(Optional<Admission> answer) {
    return answer
        .map(
            it ->
                switch (it) {
                  case Admission.TooEarly _, Admission.Backlogged _, Admission.AwaitsReopen _ ->
                      true;
                  case Admission.AlreadySaved saved -> saved.requestId() == RequestIds.UNKNOWN;
                  case Admission.Saved _,
                      Admission.Conflict _,
                      Admission.OtherColumns _,
                      Admission.OtherDeclarations _ ->
                      false;
                })
        .orElse(true);
  }

  private CompletableFuture<Void> pause() {
    CompletableFuture<Void> over = new CompletableFuture<>();
    world.loop().schedule(Timeouts.HEARTBEAT, () -> over.complete(null));
    return over;
  }
}
