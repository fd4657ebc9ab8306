package skytile.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import skytile.cluster.Timeouts;
import skytile.exposure.CheckedExposure;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.save.access.ClusterLedger;
import skytile.save.chips.ChipDigest;
import skytile.save.chips.ChipRequests;
import skytile.save.chips.ChipRequests.AnnounceChips;
import skytile.save.chips.ChipRequests.AwaitChips;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOutcome;
import skytile.save.chips.ChipRequests.Faulty;
import skytile.save.chips.ChipRequests.HandInChips;
import skytile.save.chips.ChipRequests.OwnFluxReading;
import skytile.save.chips.ChipRequests.Pending;
import skytile.save.chips.ChipRequests.SendAgain;
import skytile.save.chips.ChipRequests.Settled;
import skytile.save.ledger.Admission;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.table.Mapping;
import skytile.table.input.UploadReader;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * {@code PUT /v1/exposures/{id}/chips/{LIST}}. A body is read only once the leader has said that it
 * is its exposure's turn, and its rows go to the leader at once. So a request that waits, for its
 * turn or for the other chips, holds a connection here, but no thread and no rows.
 */
final class ChipRoute {
  /** Every chip of an exposure and its coverage can be read at once, however slowly some come. */
  private static final int READERS = 2 * (Ids.MAX_CHIP + 1);

  /** No gathering has this ticket, so the saved exposure answers. */
  private static final Pending ALREADY_SAVED = new Pending(0);

  private static final Executor WHILE_IN_TRANSIT =
      CompletableFuture.delayedExecutor(
          2 * Timeouts.HEARTBEAT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run);

  /**
   * What is kept of a body that the leader has.
   *
   * @param readings the first, and then what it gave under the survey's earlier units
   */
  private record HandedIn(ChipOutcome outcome, List<ChipReadings.Summary> readings) {
    HandedIn asReadBefore() {
      return new HandedIn(outcome, readings.subList(1, readings.size()));
    }
  }

  private final ClusterLedger ledger;
  private final UploadContext context;
  private final ThreadPoolExecutor readers =
      new ThreadPoolExecutor(
          READERS,
          READERS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("http-chips-", 0).factory());

  ChipRoute(ClusterLedger ledger, UploadContext context) {
    this.ledger = ledger;
    this.context = context;
    readers.allowCoreThreadTimeOut(true);
  }

  Route route() {
    return Route.of(
            "PUT",
            "/v1/exposures/{exposureId}/chips/{chips}",
            call -> new Response.Later(new Put(call).answer()))
        .needing(Route.Access.INGEST)
        .taking(IngestParameters.names("offer", "readUnder"))
        .withBody()
        .withQueryUnchecked();
  }

  /** One request. Its steps follow each other, on several threads. */
  private final class Put {
    private final Call call;
    private final IngestParameters parameters;
    private final BodyReader.Body body;

    /** None for the whole coverage. */
    private final BitSet listed;

    private List<Column> columns;
    private boolean asInRelease50;
    private SurveyDeclarations declared = context.heardDeclarations();

    Put(Call call) {
      this.call = call;
      String list = call.pathText("chips");
      boolean isCoverage = list.equals(UploadReader.COVERAGE);
      if (!isCoverage || !UploadTables.mayBeTable(call.mediaType())) {
        UploadTables.requireKnownType(call);
      }
      parameters = IngestParameters.of(call);
      body = context.bodies().open(call, parameters.heading().id());
      listed = isCoverage ? new BitSet() : Chips.parse(list);
      parameters.heading().missingChips().forEach(listed::clear);
      BadInput.require(
          isCoverage || !listed.isEmpty(),
          "chips " + list + " are in missingChips, so they can have no rows");
      columns = parameters.columns().orElse(context.usualColumns());
    }

    CompletableFuture<Response.Whole> answer() {
      Optional<String> mixUp =
          sent().terms().mixUp(parameters.heading().id(), parameters.previous());
      if (mixUp.isPresent()) {
        throw new HttpError(409, mixUp.get());
      }
      return announce(IngestRoute.MAX_READINGS)
          .thenCompose(
              refusal ->
                  refusal.isPresent()
                      ? completedFuture(
                          UploadAnswers.of(
                              refusal.get(), parameters, UploadAnswers.Counts.UNREAD, List.of()))
                      : transfer().thenCompose(this::await));
    }

    private ChipHeading sent() {
      return sent(parameters.terms(columns, declared));
    }

    private ChipHeading sent(Terms terms) {
      return new ChipHeading(
          parameters.heading(),
          parameters.previous(),
          parameters.jump(),
          terms,
          listed.stream().boxed().toList(),
          WatcherRoute.offerIn(call.query()),
          Optional.of(ChipRequests.unitsIn(declared, asInRelease50)));
    }

    /** Asks again while the leader corrects what this node has heard of the survey. */
    private CompletableFuture<Optional<Admission>> announce(int triesLeft) {
      return requireCamera()
          .thenCompose(_ -> ledger.askLeader(new AnnounceChips(sent())))
          .thenCompose(
              refusal ->
                  switch (refusal.filter(_ -> triesLeft > 0).orElse(null)) {
                    case Admission.OtherDeclarations _ ->
                        refresh().thenCompose(_ -> announce(triesLeft - 1));
                    case Admission.OtherColumns other when parameters.columns().isEmpty() -> {
                      columns = other.columns();
                      yield announce(triesLeft - 1);
                    }
                    case null, default -> completedFuture(refusal);
                  });
    }

    private CompletableFuture<Void> refresh() {
      return context.freshDeclarations().thenAccept(fresh -> declared = fresh);
    }

    /** A resend was judged by the camera of its own time. */
    private CompletableFuture<Void> requireCamera() {
      return misfit().isEmpty()
          ? completedFuture(null)
          : refresh()
              .thenCompose(_ -> isResend())
              .thenAccept(
                  isResend ->
                      BadInput.require(isResend || misfit().isEmpty(), misfit().orElse("")));
    }

    private CompletableFuture<Boolean> isResend() {
      return parameters.receipt().isPresent() ? completedFuture(true) : isSaved();
    }

    private CompletableFuture<Boolean> isSaved() {
      long id = parameters.heading().id();
      return ledger
          .exposures(id, 0, 1)
          .thenApply(rows -> rows.stream().anyMatch(it -> it.id() == id));
    }

    private Optional<String> misfit() {
      Optional<DeclaredCamera> camera = CameraRoutes.cameraIn(declared);
      if (camera.isEmpty()) {
        return Optional.of(
            "no camera is declared, so nothing says when an exposure has all its chips; declare it"
                + " with 'skytile camera'");
      }
      return beyond(listed, camera.get().chipSet())
          .map(
              others ->
                  "the camera has the chips %s, and not %s"
                      .formatted(camera.get().chips(), others));
    }

    private CompletableFuture<HandedIn> transfer() {
      CompletableFuture<HandedIn> handed = CompletableFuture.supplyAsync(this::handIn, readers);
      keepAnnouncing(new AnnounceChips(underAnyDeclarations()), handed);
      return handed;
    }

    private void keepAnnouncing(AnnounceChips again, CompletableFuture<?> until) {
      WHILE_IN_TRANSIT.execute(
          () -> {
            if (!until.isDone()) {
              var _ = ledger.askLeader(again);
              keepAnnouncing(again, until);
            }
          });
    }

    private HandedIn handIn() {
      try (body) {
        UploadTables tables = receive();
        requireTodaysUnits();
        asInRelease50 = ChipRequests.areReadAsInRelease50(ledger.map());
        ChipReadings readings =
            new ChipReadings(
                UnitsRoutes.unitsIn(declared),
                asInRelease50,
                columns,
                mapping -> read(tables, mapping),
                bytes -> body.hold(tables.heapBytes() + 3 * bytes));
        ChipBody read =
            parameters.receipt().isPresent()
                ? readings.withEarlier()
                : readings.first(() -> Call.await(isResend()));
        ChipOutcome outcome =
            Call.await(ledger.askLeader(new HandInChips(underAnyDeclarations(), read)));
        return new HandedIn(outcome, readings.summaries(outcome.equals(ALREADY_SAVED)));
      }
    }

    /** A watcher converts its files itself, and reads them again once it sees the change. */
    private void requireTodaysUnits() {
      String today = UnitsRoutes.unitsIn(declared).mark();
      if (!call.query().text("readUnder").orElse(today).equals(today) && !Call.await(isResend())) {
        throw new Unavailable("the survey's units have changed; read the chips again");
      }
    }

    private ChipReadings.Reading read(UploadTables tables, Mapping mapping) {
      AtomicBoolean converts = new AtomicBoolean();
      CheckedExposure checked =
          tables.read(parameters.heading(), mapping, context, () -> converts.set(true));
      Exposure rows = parameters.skipBadRows() ? checked.exposure() : checked.whole();
      requireListed(tables, checked);
      List<ChipRows> chips =
          ChipRows.of(rows, tables.detections().isEmpty() ? new BitSet() : listed);
      return new ChipReadings.Reading(
          new ChipBody(
              chips,
              checked.givenCoverage(),
              covers(tables, checked),
              parameters.partialCoverage(),
              List.of(),
              ownFluxesOf(tables, converts.get())),
          new ChipReadings.Summary(
              digestOf(chips, checked), UploadAnswers.Counts.of(rows, checked)));
    }

    /** A skytile's table no longer shows the units of its files, so any real may be a flux. */
    private Optional<OwnFluxReading> ownFluxesOf(UploadTables tables, boolean converts) {
      if (!tables.areOfASkytile()) {
        return Optional.of(OwnFluxReading.CONVERTED).filter(_ -> converts);
      }
      boolean hasReals =
          columns.stream()
              .anyMatch(it -> it.type() == Column.Type.FLOAT || it.type() == Column.Type.DOUBLE);
      return Optional.of(
              EarlierSender.keepsOwnFluxes(call)
                  ? OwnFluxReading.AS_WRITTEN
                  : OwnFluxReading.CONVERTED)
          .filter(_ -> hasReals);
    }

    /** No outline is saved for a chip that the camera of its time lacked. */
    private ChipDigest digestOf(List<ChipRows> chips, CheckedExposure checked) {
      BitSet known =
          CameraRoutes.cameraFor(declared, parameters.heading().id())
              .map(DeclaredCamera::chipSet)
              .orElseGet(BitSet::new);
      known.or(listed);
      return ChipDigest.of(
          chips, checked.givenCoverage().usable().without(chip -> !known.get(chip)));
    }

    private ChipHeading underAnyDeclarations() {
      return sent(parameters.terms(columns, declared).underAnyDeclarations());
    }

    private UploadTables receive() {
      if (listed.isEmpty() && UploadTables.mayBeTable(call.mediaType())) {
        return new UploadTables(List.of(), Optional.of(body.whole()));
      }
      List<BadInput> mistakes = new ArrayList<>();
      UploadTables tables =
          UploadTables.receive(
              call.mediaType(), body, parameters.heading(), Optional.empty(), mistakes);
      if (!mistakes.isEmpty()) {
        throw mistakes.getFirst();
      }
      return listed.isEmpty() ? tables : tables.ofChips(listed);
    }

    private void requireListed(UploadTables tables, CheckedExposure checked) {
      if (tables.detections().isEmpty()) {
        return;
      }
      BadInput.require(
          !listed.isEmpty(), "the path names the coverage alone, and the body has detections too");
      Optional<BitSet> withParts = tables.chipsWithParts();
      Optional<String> unlisted = beyond(withParts.orElse(checked.chipsWithRows()), listed);
      BadInput.require(
          unlisted.isEmpty(),
          "the body has chips " + unlisted.orElse("") + ", which the path does not list");
      Optional<String> lacking = withParts.flatMap(it -> beyond(listed, it));
      BadInput.require(lacking.isEmpty(), "the body has no part for chips " + lacking.orElse(""));
    }

    /** A coverage that goes beyond its request's chips is the whole exposure's. */
    private List<Integer> covers(UploadTables tables, CheckedExposure checked) {
      if (tables.coverage().isEmpty()) {
        return List.of();
      }
      boolean isWhole =
          listed.isEmpty()
              || checked.givenCoverage().outlines().chips().stream()
                  .filter(it -> !parameters.heading().missingChips().contains(it.chip()))
                  .anyMatch(it -> !listed.get(it.chip()));
      return (isWhole ? Chips.all() : listed).stream().boxed().toList();
    }

    private CompletableFuture<Response.Whole> await(HandedIn handed) {
      CompletableFuture<Response.Whole> answer = new CompletableFuture<>();
      poll(handed, handed.outcome(), answer);
      return answer;
    }

    private void poll(HandedIn handed, ChipOutcome last, CompletableFuture<Response.Whole> answer) {
      switch (last) {
        case Pending _ when call.caller().gone().isDone() ->
            answer.completeExceptionally(new Unavailable("the client has left"));
        case Pending(long ticket) ->
            Futures.listen(
                ledger.askLeader(
                    new AwaitChips(
                        underAnyDeclarations(), ticket, handed.readings().getFirst().digest())),
                next -> poll(handed, next, answer),
                answer::completeExceptionally);
        case Faulty(String reason, boolean isTooLarge) ->
            answer.completeExceptionally(
                isTooLarge ? new BadInput.TooLarge(reason) : new BadInput(reason));
        case SendAgain(String reason) ->
            answer.completeExceptionally(new Unavailable(reason + "; send the chips again"));
        case Settled(Admission.Conflict _, _) when handed.readings().size() > 1 ->
            Futures.listen(
                isSaved(),
                isSaved -> poll(handed.asReadBefore(), isSaved ? ALREADY_SAVED : last, answer),
                answer::completeExceptionally);
        case Settled settled ->
            answer.completeAsync(() -> answerTo(settled, handed), Runnable::run);
      }
    }

    private Response.Whole answerTo(Settled settled, HandedIn handed) {
      if (settled.admission() instanceof Admission.OtherColumns && parameters.columns().isEmpty()) {
        throw new Unavailable("the survey's columns have changed; send the chips again");
      }
      if (settled.admission() instanceof Admission.Saved) {
        context.savedUnder(columns);
      }
      return UploadAnswers.of(
          settled.admission(),
          parameters,
          handed.readings().getFirst().counts(),
          settled.missingChips());
    }
  }

  /** Those of some chips that are not among the others, in words. */
  private static Optional<String> beyond(BitSet some, BitSet others) {
    BitSet rest = (BitSet) some.clone();
    rest.andNot(others);
    return Optional.of(Chips.format(rest)).filter(it -> !it.isEmpty());
  }
}
