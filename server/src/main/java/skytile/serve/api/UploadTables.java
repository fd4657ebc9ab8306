package skytile.serve.api;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.limit.BulkWork;
import skytile.limit.MemoryShare;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Part;
import skytile.table.Mapping;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;
import skytile.world.BadInput;

/** The tables in the body of an upload, which is a whole exposure or some of its chips. */
record UploadTables(List<UploadReader.Part> detections, Optional<ByteBuffer> coverage) {
  private static final String MULTIPART = "multipart/form-data";
  private static final List<String> UNTYPED = List.of("", "application/octet-stream", "text/plain");
  private static final Pattern TABLE_TYPE =
      Pattern.compile("csv|tab-separated|avro|fits|votable|xml|parquet|gzip");

  static void requireKnownType(Call call) {
    String type = call.mediaType();
    if (UploadFormat.ofMediaType(type).isEmpty() && !type.equals(MULTIPART)) {
      throw new HttpError(
          415, "Content-Type '" + type + "' is not text/csv, application/avro or " + MULTIPART);
    }
  }

  /** Whether a body of this type may be a coverage by itself. */
  static boolean mayBeTable(String type) {
    return UNTYPED.contains(type) || TABLE_TYPE.matcher(type).find();
  }

  /** Runs a step, and holds its mistake back unless that is one of size. */
  static <T> Optional<T> held(List<BadInput> mistakes, Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (BadInput.TooLarge outranking) {
      throw outranking;
    } catch (BadInput mistake) {
      mistakes.add(mistake);
      return Optional.empty();
    }
  }

  /** Reads a body, and adds what is wrong with its parts to the mistakes. */
  static UploadTables receive(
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
      return new UploadTables(
          List.of(UploadReader.Part.whole(format, body.whole())), Optional.empty());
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
    return new UploadTables(tables, coverage.stream().findFirst());
  }

  /** Its first bytes tell its format. */
  private static ByteBuffer anyTable(Part part) {
    if (!mayBeTable(part.mediaType())) {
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

  /** Empty unless each table is named by its chip. */
  Optional<BitSet> chipsWithParts() {
    BitSet chips = new BitSet();
    detections.forEach(part -> part.chip().ifPresent(chips::set));
    return Optional.of(chips)
        .filter(_ -> detections.stream().allMatch(it -> it.chip().isPresent()));
  }

  /** The same, where a single table holds just these chips. */
  UploadTables ofChips(BitSet chips) {
    boolean isOne = chips.cardinality() == 1;
    OptionalInt chip = isOne ? OptionalInt.of(chips.nextSetBit(0)) : OptionalInt.empty();
    return new UploadTables(
        detections.stream()
            .map(
                it ->
                    it.chip().isPresent()
                        ? it
                        : new UploadReader.Part(chip, it.format(), it.bytes(), !isOne))
            .toList(),
        coverage);
  }

  long heapBytes() {
    return Stream.concat(detections.stream().map(UploadReader.Part::bytes), coverage.stream())
        .filter(ByteBuffer::hasArray)
        .mapToLong(ByteBuffer::remaining)
        .sum();
  }

  /** Blocks until there is memory for it. */
  CheckedExposure read(
      Heading heading, List<Column> columns, SurveyDeclarations declared, UploadContext context) {
    return read(
        heading, UnitsRoutes.unitsIn(declared).applyTo(Mapping.NONE.with(columns)), context);
  }

  CheckedExposure read(Heading heading, Mapping mapping, UploadContext context) {
    return read(heading, mapping, context, () -> {});
  }

  /** Whether a skytile has made them from files, and so has converted those. */
  boolean areOfASkytile() {
    return detections.stream().anyMatch(it -> ExposureWriter.isOwnAvro(it.bytes()));
  }

  CheckedExposure read(
      Heading heading, Mapping mapping, UploadContext context, Runnable onOwnConverted) {
    int memoryMib = context.leastMemoryMib();
    int most = MemoryShare.maxDetections(memoryMib);
    try {
      return BulkWork.parse(
          detections.stream().mapToLong(part -> part.bytes().remaining()).sum(),
          most,
          !mapping.declared().isEmpty(),
          maxRows -> {
            context.bodies().awaitWithinBudget();
            return UploadReader.read(
                heading, detections, coverage, mapping, maxRows, onOwnConverted);
          });
    } catch (BadInput.TooLarge past) {
      throw MemoryShare.explain(past, memoryMib);
    }
  }
}
