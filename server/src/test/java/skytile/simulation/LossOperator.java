package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.cluster.GivenUp;
import skytile.control.Controller;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.limit.Holder;
import skytile.node.Services;
import skytile.owner.StreamPart;
import skytile.publish.range.ResumeDigest;
import skytile.publish.range.Selection;
import skytile.publish.range.StreamRange;
import skytile.save.ledger.Command;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.save.log.ReplicatedLog;
import skytile.serve.backup.BackupContents;
import skytile.world.SimulatedDisk;

/** Makes a simulated cluster lose exposures, and asks what it has. Each call runs the timeline. */
final class LossOperator {
  private final Site site;
  private final Timeline timeline;

  LossOperator(Site site) {
    this.site = site;
    timeline = site.timeline;
  }

  /** Loses an undecided exposure's file on every disk, and gives it up. */
  void cutFrom(long first) {
    restartAll(
        () ->
            site.machines.forEach(
                it ->
                    it.exposures.list().stream()
                        .filter(name -> name.startsWith("rows-" + first + "-"))
                        .forEach(it.exposures::delete)));
    timeline.rest(Duration.ofMinutes(1));
    String outcome = answer(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY));
    assertThat(outcome).startsWith("exposure " + first + " and all later");
    String repeated = answer(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY));
    assertThat(repeated).as("the answer to a second copy of the order").isEqualTo(outcome);
    restartAll(() -> {});
  }

  /** Gives what takes every disk and the log back to now, as a go-on from old copies does. */
  Runnable checkpoint() {
    List<SimulatedDisk> disks = new ArrayList<>();
    site.machines.forEach(machine -> machine.eachFolder(disks::add));
    // The heads of the history that is lost stay, and must never serve.
    site.machines.forEach(machine -> disks.remove(machine.heads));
    List<SimulatedDisk> copies = disks.stream().map(SimulatedDisk::copy).toList();
    int length = site.log.length();
    return () ->
        restartAll(
            () -> {
              IntStream.range(0, disks.size()).forEach(at -> disks.get(at).restore(copies.get(at)));
              site.log.rollBack(length, ReplicatedLog.TERMS_A_GO_ON + site.log.terms());
            });
  }

  /**
   * Gives what founds a new log on the tiles, rows and outlook of now, and forks the survey. A
   * restore and a promotion both end so. Every node must have synced all that is saved.
   */
  Consumer<PlannedFork> backup() {
    List<SimulatedDisk> disks =
        site.machines.stream().flatMap(it -> Stream.of(it.disk, it.register)).toList();
    List<SimulatedDisk> copies = disks.stream().map(SimulatedDisk::copy).toList();
    BackupContents contents = contents();
    return fork ->
        restartAll(
            () -> {
              IntStream.range(0, disks.size()).forEach(at -> disks.get(at).restore(copies.get(at)));
              site.machines.forEach(it -> it.exposures.restore(new SimulatedDisk(0)));
              site.log.rollBack(0, 0);
              site.founding =
                  new Controller.Founding(
                      new Command.Found(site.first, contents.base(), contents.outlook()),
                      List.of(),
                      Optional.of(fork));
            });
  }

  private BackupContents contents() {
    BackupContents contents = BackupContents.empty(site.first.charter());
    for (ExposureRecord row : rows()) {
      contents = contents.plus(contents.next(row));
    }
    return contents.with(outlook());
  }

  void restartAll(Runnable whileDown) {
    site.machines.forEach(it -> it.life.kill());
    whileDown.run();
    site.machines.forEach(site::start);
    timeline.rest(Duration.ofSeconds(5));
  }

  /** To a reader that names no timeline. */
  boolean refusesToResume(Listener.Server server, long exposureId) {
    return refusesToResume(server, exposureId, Optional.empty());
  }

  boolean refusesToResume(Listener.Server server, long exposureId, Optional<Long> readIn) {
    Optional<Long> after = Optional.of(Ids.alertId(exposureId, 0));
    Selection.Bounds bounds =
        new Selection.Bounds(
            Optional.empty(),
            Optional.empty(),
            after,
            Optional.empty(),
            readIn.map(SurveyTimeline::text),
            exposureId,
            Double.POSITIVE_INFINITY,
            true);
    Selection selection = new Selection(bounds, StreamPart.WHOLE, Optional.empty(), false);
    return this.<Boolean>await(
        done ->
            site.ask(
                server.machine(),
                _ ->
                    server
                        .streams()
                        .open(selection, Holder.NODE)
                        .thenAccept(stream -> stream.close())
                        .thenApply(_ -> false),
                done::complete,
                failure -> {
                  assertThat(failure)
                      .isInstanceOfAny(
                          ResumeDigest.OtherHistory.class, StreamRange.NoSuchAlert.class);
                  done.complete(failure instanceof ResumeDigest.OtherHistory);
                }));
  }

  List<ExposureRecord> rows() {
    return answer(node -> node.ledger().exposures(1, 0, 100));
  }

  Timelines timelines() {
    return answer(node -> node.ledger().timelines());
  }

  void reopen() {
    Timelines _ = answer(node -> node.ledger().reopen());
  }

  Outlook outlook() {
    return answer(node -> node.ledger().outlook());
  }

  <T> T answer(Function<Services, CompletableFuture<T>> request) {
    return await(done -> site.insist(request, done::complete));
  }

  <T> T await(Consumer<CompletableFuture<T>> start) {
    CompletableFuture<T> done = new CompletableFuture<>();
    start.accept(done);
    demand("an answer", done::isDone);
    return done.join();
  }

  void demand(String what, BooleanSupplier condition) {
    assertThat(timeline.runUntil(condition, Duration.ofMinutes(5))).as(what).isTrue();
  }
}
