package skytile.serve.api;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.exposure.Band;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Heading;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.Admission;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * {@code PUT /v1/exposures/{id}}. Refusals have a fixed precedence (415, 413, 400), so a bad value
 * is held back until the body has been read and found within its limits.
 *
 * <p>An exposure keeps its share of memory while it waits for its predecessor. That cannot
 * deadlock: the lowest id is first in line for memory, and those that wait give theirs up when
 * their short wait ends in a 425.
 */
final class IngestRoute {
  /** Admits an exposure to the log. */
  interface Saver {
    CompletableFuture<Admission> save(Exposure exposure, long previous, boolean jump, Terms terms);
  }

  /** Finds the first saved exposure at or past an id, if there is one. */
  interface Finder {
    CompletableFuture<List<ExposureRecord>> from(long exposureId);
  }

  /** Its columns, and as much again for its form on the way to the log. */
  private static final int SAVING_BYTES_A_ROW = 64;

  /** Its extras are in it, in its file, and in that file's stripes. */
  private static final int SAVING_COPIES_OF_EXTRAS = 3;

  /**
   * With the usual columns, with none, with its own, with the present declarations, and again if
   * more was declared meanwhile.
   */
  static final int MAX_READINGS = 7;

  private static final Heading ANY_HEADING = new Heading(1, 60_000, Band.R);

  private final UploadTrace trace =
      new UploadTrace(Timeouts.LASTING, LoggerFactory.getLogger(IngestRoute.class)::warn);
  private final Saver saver;
  private final Finder finder;
  private final UploadContext context;
  private final BooleanSupplier isBesideRelease50;

  IngestRoute(
      Saver saver, Finder finder, UploadContext context, BooleanSupplier isBesideRelease50) {
    this.isBesideRelease50 = isBesideRelease50;
    this.saver = saver;
    this.finder = finder;
    this.context = context;
  }

  Route route() {
    return Route.of("PUT", "/v1/exposures/{exposureId}", call -> trace.watch(() -> put(call)))
        .needing(Route.Access.INGEST)
        .taking(IngestParameters.names("chips"))
        .withBody()
        .withQueryUnchecked();
  }

  private Response put(Call call) {
    UploadTables.requireKnownType(call);
    List<BadInput> mistakes = new ArrayList<>();
    Optional<IngestParameters> parameters =
        UploadTables.held(mistakes, () -> IngestParameters.of(call));
    Heading heading = parameters.map(IngestParameters::heading).orElse(ANY_HEADING);
    Optional<BitSet> chips = parameters.flatMap(IngestParameters::chips);
    try (BodyReader.Body body = context.bodies().open(call, heading.id())) {
      Optional<UploadTables> tables =
          UploadTables.held(
              mistakes,
              () -> UploadTables.receive(call.mediaType(), body, heading, chips, mistakes));
      if (!mistakes.isEmpty()) {
        tables.ifPresent(
            it ->
                UploadTables.held(
                    mistakes,
                    () -> it.read(heading, List.of(), context.heardDeclarations(), context)));
        throw mistakes.getFirst();
      }
      EarlierSender.refuse(call, tables.orElseThrow());
      return saveOrRepeat(parameters.orElseThrow(), tables.orElseThrow(), body);
    }
  }

  /**
   * A saved exposure may have been read under other units, or when its text raised no doubt. Any
   * reading of it is safe to offer, since only the one with the saved content is accepted.
   */
  private Response saveOrRepeat(
      IngestParameters parameters, UploadTables tables, BodyReader.Body body) {
    try {
      return save(parameters, tables, body, Optional.empty());
    } catch (BadInput | HttpError refusal) {
      if (!(refusal instanceof BadInput.TooLarge) && isResend(parameters)) {
        UnitsHistory units = UnitsRoutes.unitsIn(Call.await(context.freshDeclarations()));
        for (Mapping earlier : units.resendMappings(Mapping.NONE)) {
          try {
            body.hold(tables.heapBytes());
            return save(parameters, tables, body, Optional.of(earlier));
          } catch (BadInput | HttpError _) {
            // The first refusal is the answer.
          }
        }
      }
      throw refusal;
    }
  }

  /** The ledger takes such an upload only if it has the content that was saved. */
  private boolean isResend(IngestParameters parameters) {
    long id = parameters.heading().id();
    return parameters.receipt().isPresent()
        || Call.await(finder.from(id)).stream().anyMatch(saved -> saved.id() == id);
  }

  /**
   * Only the ledger knows which of the survey's own columns count for an exposure: a resend has
   * those of its time. So the body is read under a guess, and again if the ledger names others. A
   * fault under a guess may lie in a column that does not count, so it is not yet a refusal. The
   * same goes for what else the survey has declared.
   */
  private Response save(
      IngestParameters parameters,
      UploadTables tables,
      BodyReader.Body body,
      Optional<Mapping> asBefore) {
    List<Column> columns = parameters.columns().orElse(context.usualColumns());
    boolean isGuess = parameters.columns().isEmpty();
    SurveyDeclarations declared = context.heardDeclarations();
    for (int reading = 0; reading < MAX_READINGS; reading++) {
      CheckedExposure checked;
      Exposure exposure;
      try {
        Mapping mapping =
            asBefore.orElse(
                UnitsRoutes.unitsIn(declared)
                    .applyTo(Mapping.NONE, isBesideRelease50.getAsBoolean()));
        checked = check(parameters, tables, mapping.with(columns));
        body.hold(tables.heapBytes() + savingBytes(checked.exposure()));
        exposure = toSave(parameters, checked);
        requireWhole(parameters, tables, checked, declared);
      } catch (BadInput fault) {
        SurveyDeclarations fresh = Call.await(context.freshDeclarations());
        if (fresh.markForUploads() != declared.markForUploads()) {
          declared = fresh;
          continue;
        }
        if (!isGuess || columns.isEmpty()) {
          throw fault;
        }
        columns = List.of();
        continue;
      }
      Terms terms = parameters.terms(columns, declared);
      Admission admission =
          Call.await(saver.save(exposure, parameters.previous(), parameters.jump(), terms));
      if (admission instanceof Admission.Saved) {
        context.savedUnder(columns);
      }
      if (admission instanceof Admission.OtherDeclarations) {
        declared = Call.await(context.freshDeclarations());
        body.hold(tables.heapBytes());
        continue;
      }
      if (!(admission instanceof Admission.OtherColumns other)
          || parameters.columns().isPresent()) {
        return UploadAnswers.of(
            admission,
            parameters,
            UploadAnswers.Counts.of(exposure, checked),
            exposure.missingChips());
      }

      columns = other.columns();
      isGuess = false;
      body.hold(tables.heapBytes());
    }
    throw new Unavailable("the survey's declarations keep changing; send it again");
  }

  private static long savingBytes(Exposure exposure) {
    return (long) exposure.size() * SAVING_BYTES_A_ROW
        + (long) exposure.extras().size() * SAVING_COPIES_OF_EXTRAS;
  }

  /** Forgotten detections would pass for limits, but an earlier release may have saved them so. */
  private CheckedExposure check(IngestParameters parameters, UploadTables tables, Mapping mapping) {
    CheckedExposure checked = tables.read(parameters.heading(), mapping, context);
    if (tables.detections().isEmpty() && !wasSaved(checked.exposure(), parameters.receipt())) {
      throw new BadInput(
          "the body has coverage, but no table of detections; if there are none, add a part"
              + " detections with a table of no rows");
    }
    return checked;
  }

  /**
   * What an earlier release saved is still a repeat, though its coverage would now be cut or
   * refused. After a loss, its receipt vouches for it.
   */
  private Exposure toSave(IngestParameters parameters, CheckedExposure checked) {
    Exposure exposure = parameters.skipBadRows() ? checked.exposure() : checked.whole();
    Optional<String> misfit = checked.misfit().filter(_ -> !parameters.partialCoverage());
    Exposure earlier = exposure.with(checked.version2Coverage());
    if ((misfit.isPresent() || !earlier.coverage().equals(exposure.coverage()))
        && wasSaved(earlier, parameters.receipt())) {
      return earlier;
    }
    Exposure ofVersion3 = exposure.with(checked.version3Coverage());
    if (!ofVersion3.coverage().equals(exposure.coverage())
        && wasSaved(ofVersion3, parameters.receipt())) {
      return ofVersion3;
    }
    if (misfit.isPresent()
        && parameters.receipt().isEmpty()
        && !wasSaved(exposure, Optional.empty())) {
      throw checked.misfitRefusal();
    }
    return exposure;
  }

  /** A resend was judged by the camera of its own time. */
  private void requireWhole(
      IngestParameters parameters,
      UploadTables tables,
      CheckedExposure checked,
      SurveyDeclarations declared) {
    Optional<String> lack =
        CameraRoutes.cameraIn(declared)
            .flatMap(camera -> lack(camera, parameters, tables, checked));
    if (lack.isPresent() && !isResend(parameters)) {
      throw new BadInput(lack.get());
    }
  }

  private static Optional<String> lack(
      DeclaredCamera camera,
      IngestParameters parameters,
      UploadTables tables,
      CheckedExposure checked) {
    Optional<BitSet> withParts = tables.chipsWithParts();
    BitSet lacking = camera.without(withParts.orElse(checked.chipsWithRows()));
    parameters.heading().missingChips().forEach(lacking::clear);
    if (!lacking.isEmpty() && withParts.isPresent()) {
      return Optional.of(
          "the body has no part for the camera's chips %s; send them, or name them in missingChips"
              .formatted(Chips.format(lacking)));
    }
    if (!lacking.isEmpty() && !parameters.whole() && !camera.oneTable()) {
      return Optional.of(
          ("the table has no rows for the camera's chips %s. If they were only quiet, add"
                  + " whole=true (--whole); if they never came, name them in missingChips")
              .formatted(Chips.format(lacking)));
    }
    return Optional.of("the camera is declared with coverage, and the body has no part coverage")
        .filter(_ -> camera.coverage() && tables.coverage().isEmpty());
  }

  private boolean wasSaved(Exposure exposure, Optional<UploadReceipt> receipt) {
    return Stream.concat(
            receipt.map(UploadReceipt::content).stream(),
            Call.await(finder.from(exposure.id())).stream()
                .filter(saved -> saved.id() == exposure.id())
                .map(ExposureRecord::hash))
        .anyMatch(hash -> hash.equals(ContentHash.of(exposure)));
  }
}
