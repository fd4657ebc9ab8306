package skytile.serve.api;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.exposure.Band;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.limit.BulkWork;
import skytile.limit.MemoryShare;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Terms;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Part;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.table.UploadFormat;
import skytile.table.UploadReader;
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

  private static final long BUDGET_BYTES = MemoryShare.UPLOADS.bytes();
  static final int MAX_BODY_BYTES = 384 << 20;

  /** Its columns, and as much again for its form on the way to the log. */
  private static final int SAVING_BYTES_A_ROW = 64;

  /** Its extras are in it, in its file, and in that file's stripes. */
  private static final int SAVING_COPIES_OF_EXTRAS = 3;

  /** With the usual columns, with none, with its own, and again if more were declared meanwhile. */
  private static final int MAX_READINGS = 5;

  private static final int RETRY_AFTER_SECONDS = 5;
  private static final String MULTIPART = "multipart/form-data";
  private static final List<String> UNTYPED = List.of("", "application/octet-stream", "text/plain");
  private static final Pattern TABLE_TYPE =
      Pattern.compile("csv|tab-separated|avro|fits|votable|xml|parquet|gzip");
  private static final Heading ANY_HEADING = new Heading(1, 60_000, Band.R);

  private record Tables(List<UploadReader.Part> detections, Optional<ByteBuffer> coverage) {
    long heapBytes() {
      return Stream.concat(detections.stream().map(UploadReader.Part::bytes), coverage.stream())
          .filter(ByteBuffer::hasArray)
          .mapToLong(ByteBuffer::remaining)
          .sum();
    }
  }

  private final Saver saver;
  private final Finder finder;
  private final IntSupplier leastMemoryMib;
  private final BodyReader bodies =
      new BodyReader(MAX_BODY_BYTES, BUDGET_BYTES, MemoryShare.UPLOADS.statedBytes() / 3);

  /** Those of the last new exposure that came here, which nearly always are the next one's. */
  private volatile List<Column> usualColumns = List.of();

  /**
   * Makes the route.
   *
   * @param leastMemoryMib of the nodes that must carry an exposure
   */
  IngestRoute(Saver saver, Finder finder, IntSupplier leastMemoryMib) {
    this.leastMemoryMib = leastMemoryMib;
    this.saver = saver;
    this.finder = finder;
  }

  Route route() {
    return Route.of("PUT", "/v1/exposures/{exposureId}", this::put)
        .needing(Route.Access.INGEST)
        .taking(
            "mjd",
            "band",
            "previous",
            "chips",
            "missingChips",
            "jump",
            "badRows",
            "partialCoverage",
            "columns",
            "receipt",
            "previousReceipt")
        .withBody()
        .withQueryUnchecked();
  }

  private Response put(Call call) {
    String type = call.mediaType();
    if (UploadFormat.ofMediaType(type).isEmpty() && !type.equals(MULTIPART)) {
      throw new HttpError(
          415, "Content-Type '" + type + "' is not text/csv, application/avro or " + MULTIPART);
    }
    List<BadInput> mistakes = new ArrayList<>();
    Optional<IngestParameters> parameters = held(mistakes, () -> IngestParameters.of(call));
    Heading heading = parameters.map(IngestParameters::heading).orElse(ANY_HEADING);
    Optional<BitSet> chips = parameters.flatMap(IngestParameters::chips);
    try (BodyReader.Body body = bodies.open(call, heading.id())) {
      Optional<Tables> tables = held(mistakes, () -> tables(type, body, heading, chips, mistakes));
      if (!mistakes.isEmpty()) {
        tables.ifPresent(it -> held(mistakes, () -> parse(heading, it, List.of())));
        throw mistakes.getFirst();
      }
      return save(call, parameters.orElseThrow(), tables.orElseThrow(), body);
    }
  }

  /**
   * Only the ledger knows which of the survey's own columns count for an exposure: a resend has
   * those of its time. So the body is read under a guess, and again if the ledger names others. A
   * fault under a guess may lie in a column that does not count, so it is not yet a refusal.
   */
  private Response save(
      Call call, IngestParameters parameters, Tables tables, BodyReader.Body body) {
    EarlierSender.refuse(call, tables.detections());
    List<Column> columns = parameters.columns().orElse(usualColumns);
    boolean isGuess = parameters.columns().isEmpty();
    for (int reading = 0; reading < MAX_READINGS; reading++) {
      CheckedExposure checked;
      Exposure exposure;
      try {
        checked = check(parameters, tables, columns);
        body.hold(tables.heapBytes() + savingBytes(checked.exposure()));
        exposure = toSave(parameters, checked);
      } catch (BadInput fault) {
        if (!isGuess || columns.isEmpty()) {
          throw fault;
        }
        columns = List.of();
        continue;
      }
      Terms terms = new Terms(columns, parameters.receipt(), parameters.previousReceipt());
      Admission admission =
          Call.await(saver.save(exposure, parameters.previous(), parameters.jump(), terms));
      if (admission instanceof Admission.Saved) {
        usualColumns = columns;
      }
      if (!(admission instanceof Admission.OtherColumns other)
          || parameters.columns().isPresent()) {
        return answer(admission, parameters, exposure, checked);
      }

      columns = other.columns();
      isGuess = false;
      body.hold(tables.heapBytes());
    }
    throw new Unavailable("the survey's columns keep changing; send it again");
  }

  private static long savingBytes(Exposure exposure) {
    return (long) exposure.size() * SAVING_BYTES_A_ROW
        + (long) exposure.extras().size() * SAVING_COPIES_OF_EXTRAS;
  }

  private static <T> Optional<T> held(List<BadInput> mistakes, Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (BadInput.TooLarge outranking) {
      throw outranking;
    } catch (BadInput mistake) {
      mistakes.add(mistake);
      return Optional.empty();
    }
  }

  private static Tables tables(
      String type,
      BodyReader.Body body,
      Heading heading,
      Optional<BitSet> chips,
      List<BadInput> mistakes) {
    if (!type.equals(MULTIPART)) {
      if (chips.isPresent()) {
        mistakes.add(new BadInput("chips names the parts of a multipart body, not of " + type));
      }
      UploadFormat format = UploadFormat.ofMediaType(type).orElseThrow();
      return new Tables(List.of(UploadReader.Part.whole(format, body.whole())), Optional.empty());
    }
    List<UploadReader.Part> tables = new ArrayList<>();
    List<ByteBuffer> coverage = new ArrayList<>();
    BitSet missing = new BitSet();
    chips.ifPresent(missing::or);
    heading.missingChips().forEach(missing::clear);
    // Twice what can be right, so that a chip sent twice is named as that.
    for (Part part : body.parts(2 * (Ids.MAX_CHIP + 1))) {
      if (part.name().equals(UploadReader.COVERAGE)) {
        coverage.add(anyTable(part));
        continue;
      }
      UploadFormat format = formatOf(part);
      ByteBuffer bytes = part.content();
      tables.add(
          held(mistakes, () -> UploadReader.Part.named(part.name(), format, bytes))
              .orElseGet(() -> UploadReader.Part.whole(format, bytes)));
      tables.getLast().chip().ifPresent(missing::clear);
    }
    if (coverage.size() > 1) {
      mistakes.add(new BadInput("there are two parts named coverage"));
    }
    if (tables.isEmpty() && coverage.isEmpty()) {
      mistakes.add(
          new BadInput("the body has no parts; an empty exposure is a table with no rows"));
    }
    if (!missing.isEmpty()) {
      mistakes.add(
          new BadInput("the body has no part for chip " + missing.stream().boxed().toList()));
    }
    return new Tables(tables, coverage.stream().findFirst());
  }

  /** Its first bytes tell its format. */
  private static ByteBuffer anyTable(Part part) {
    if (!UNTYPED.contains(part.mediaType()) && !TABLE_TYPE.matcher(part.mediaType()).find()) {
      throw new HttpError(
          415,
          "part '%s' is %s, which is no format of table".formatted(part.name(), part.mediaType()));
    }
    return part.content();
  }

  private static UploadFormat formatOf(Part part) {
    if (UNTYPED.contains(part.mediaType())) {
      return UploadFormat.ofContent(part.content());
    }
    return UploadFormat.ofMediaType(part.mediaType())
        .orElseThrow(
            () ->
                new HttpError(
                    415,
                    "part '%s' is %s, not text/csv or application/avro"
                        .formatted(part.name(), part.mediaType())));
  }

  /** Forgotten detections would pass for limits, but an earlier release may have saved them so. */
  private CheckedExposure check(IngestParameters parameters, Tables tables, List<Column> columns) {
    CheckedExposure checked = parse(parameters.heading(), tables, columns);
    if (tables.detections().isEmpty() && !wasSaved(checked.exposure(), parameters.receipt())) {
      throw new BadInput(
          "the body has coverage, but no table of detections; if there are none, add a part"
              + " detections with a table of no rows");
    }
    return checked;
  }

  private CheckedExposure parse(Heading heading, Tables tables, List<Column> columns) {
    int memoryMib = leastMemoryMib.getAsInt();
    int most = MemoryShare.maxDetections(memoryMib);
    try {
      return BulkWork.parse(
          tables.detections().stream().mapToLong(part -> part.bytes().remaining()).sum(),
          most,
          !columns.isEmpty(),
          maxRows -> {
            bodies.awaitWithinBudget();
            return UploadReader.read(
                heading, tables.detections(), tables.coverage(), columns, maxRows);
          });
    } catch (BadInput.TooLarge past) {
      throw MemoryShare.explain(past, memoryMib);
    }
  }

  private static Response answer(
      Admission admission,
      IngestParameters parameters,
      Exposure exposure,
      CheckedExposure checked) {
    return switch (admission) {
      case Admission.Saved(var receipt) -> saved(201, receipt, exposure, checked);
      case Admission.AlreadySaved(var receipt, _) -> saved(200, receipt, exposure, checked);
      case Admission.OtherColumns _ ->
          throw new HttpError(
              409,
              "columns= does not name those that count for exposure %s; see /v1/columns, and read it again"
                  .formatted(exposure.id()));
      case Admission.Conflict conflict -> throw new HttpError(409, conflict.reason());
      case Admission.TooEarly early -> {
        String error =
            "exposure %s must be saved before %s, and the last saved is %s; send it first, or name another with previous="
                .formatted(parameters.previous(), exposure.id(), early.lastSaved());
        yield Response.json(425, Map.of("error", error, "lastSaved", early.lastSaved()));
      }
      case Admission.Backlogged full -> {
        String error =
            "%s exposures wait to be published, and the bound is %s; send this one again later"
                .formatted(full.backlog(), full.max());
        yield Response.json(429, Map.of("error", error, "backlog", full.backlog()))
            .withHeader("Retry-After", Integer.toString(RETRY_AFTER_SECONDS));
      }
    };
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
    if (misfit.isPresent() && !wasSaved(exposure, parameters.receipt())) {
      throw new BadInput(
          misfit.get() + ". If it leaves out most chips on purpose, add partialCoverage=true");
    }
    return exposure;
  }

  private boolean wasSaved(Exposure exposure, Optional<UploadReceipt> receipt) {
    return Stream.concat(
            receipt.map(UploadReceipt::content).stream(),
            Call.await(finder.from(exposure.id())).stream()
                .filter(saved -> saved.id() == exposure.id())
                .map(ExposureRecord::hash))
        .anyMatch(hash -> hash.equals(ContentHash.of(exposure)));
  }

  private static Response saved(
      int status, Optional<UploadReceipt> receipt, Exposure exposure, CheckedExposure checked) {
    Map<String, Object> answer = new LinkedHashMap<>();
    answer.put("exposureId", exposure.id());
    receipt.ifPresent(it -> answer.put("receipt", it.toString()));
    answer.put("detections", exposure.size());
    answer.put("coveredChips", exposure.coverage().size());
    answer.put("badRowCount", checked.badRowCount());
    answer.put("badRows", checked.badRows());
    return Response.json(status, answer);
  }
}
