package skytile.table.input;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Assembly;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.CoverageRows;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.RowBatch;
import skytile.table.Binding;
import skytile.table.DeclaredColumn;
import skytile.table.Defaults;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.world.BadInput;

/** Reads the body of a request as an exposure. A large body is read on all cores. */
public final class UploadReader {
  /** The part of a multipart body that holds the coverage, in any format of table. */
  public static final String COVERAGE = "coverage";

  /** The part that holds all chips' rows in one table. */
  public static final String DETECTIONS = "detections";

  private static final int PARALLEL_BYTES = 64 << 10;
  private static final int USUAL_BYTES_A_ROW = 25;
  private static final int ROWS_PER_COUNT = 1024;
  private static final int BYTES_PER_COUNT = 64 << 10;

  /**
   * One table of a body. Its bytes, on the heap or off it, are not used once {@link #read} returns.
   *
   * @param chip empty for a body that is a single table
   * @param isOfSeveralChips whether its request says so. Its rows must then name theirs
   */
  public record Part(
      OptionalInt chip, UploadFormat format, ByteBuffer bytes, boolean isOfSeveralChips) {
    public Part(OptionalInt chip, UploadFormat format, ByteBuffer bytes) {
      this(chip, format, bytes, false);
    }

    public static Part whole(UploadFormat format, ByteBuffer bytes) {
      return new Part(OptionalInt.empty(), format, bytes);
    }

    /** A part of a multipart body, which is named by its chip's number or holds them all. */
    public static Part named(String name, UploadFormat format, ByteBuffer bytes) {
      if (name.equals(DETECTIONS)) {
        return whole(format, bytes);
      }
      if (!name.matches("[0-9]{1,9}") || Integer.parseInt(name) > Ids.MAX_CHIP) {
        throw new BadInput(
            "the part %s is not named by a chip's number, 0 to %s, nor %s or %s"
                .formatted(Row.quote(name), Ids.MAX_CHIP, DETECTIONS, COVERAGE));
      }
      return new Part(OptionalInt.of(Integer.parseInt(name)), format, bytes);
    }

    String label() {
      return chip.isPresent() ? "chip " + chip.getAsInt() : "";
    }
  }

  private final ReadBudget budget;
  private final int maxRows;
  private final AtomicLong rowsRead = new AtomicLong();
  private final AtomicLong extraBytesRead = new AtomicLong();
  private final Mapping mapping;
  private final Runnable onOwnConverted;
  private final boolean parallel;

  /** A guess, so that few batches need to grow. Together they never begin with over the limit. */
  private final long bytesARow;

  private UploadReader(List<Part> parts, Mapping mapping, int maxRows, Runnable onOwnConverted) {
    this.mapping = mapping;
    this.onOwnConverted = onOwnConverted;
    this.maxRows = maxRows;
    budget = new ReadBudget(ReadBudget.UPLOAD_BYTES * maxRows / Exposure.MAX_DETECTIONS);
    long bytes = parts.stream().mapToLong(part -> part.bytes().remaining()).sum();
    parallel = bytes > PARALLEL_BYTES;
    bytesARow = Math.max(USUAL_BYTES_A_ROW, Math.ceilDiv(bytes, Math.max(1, maxRows)));
  }

  /**
   * The valid rows and the bad ones; {@link CheckedExposure#whole} refuses an exposure that has any
   * bad.
   *
   * @throws BadInput.TooLarge past a limit, whatever else is wrong
   * @throws BadInput if a table cannot be read as a whole
   */
  public static CheckedExposure read(Heading heading, List<Part> parts) {
    return read(heading, parts, Optional.empty(), List.of(), Exposure.MAX_DETECTIONS);
  }

  /**
   * The same with a coverage, the survey's own columns, and a lower limit on rows, which lowers
   * that on unpacked bytes in proportion.
   */
  public static CheckedExposure read(
      Heading heading,
      List<Part> parts,
      Optional<ByteBuffer> coverage,
      List<Column> declared,
      int maxRows) {
    return read(heading, parts, coverage, Mapping.NONE.with(declared), maxRows);
  }

  /** The same under all that the survey has declared: its own columns and its units. */
  public static CheckedExposure read(
      Heading heading,
      List<Part> parts,
      Optional<ByteBuffer> coverage,
      Mapping mapping,
      int maxRows) {
    return read(heading, parts, coverage, mapping, maxRows, () -> {});
  }

  /** The same, and it says on any thread if it converts one of the survey's own columns. */
  public static CheckedExposure read(
      Heading heading,
      List<Part> parts,
      Optional<ByteBuffer> coverage,
      Mapping mapping,
      int maxRows,
      Runnable onOwnConverted) {
    // The senders of 4.1 convert a file's units as ours do, but state none.
    boolean isConverted = parts.stream().anyMatch(part -> ExposureWriter.isOwnAvro(part.bytes()));
    UploadReader upload =
        new UploadReader(
            parts, isConverted ? mapping.ofSavedValues() : mapping, maxRows, onOwnConverted);
    List<Reading> readings =
        upload.stream(parts).map(upload::readPart).toList().stream().flatMap(List::stream).toList();
    List<BadInput> faults = new ArrayList<>();
    for (Reading reading : readings) {
      if (reading.fault instanceof BadInput.TooLarge tooLarge) {
        throw tooLarge;
      } else if (reading.fault != null) {
        faults.add(reading.fault);
      }
    }
    CoverageRows covered =
        coverage.map(bytes -> upload.readCoverage(bytes, faults)).orElseGet(CoverageRows::new);
    if (!parts.isEmpty() && parts.stream().allMatch(part -> part.chip().isPresent())) {
      BitSet withParts = new BitSet();
      parts.forEach(part -> part.chip().ifPresent(withParts::set));
      covered.keepOnly(withParts);
    }
    CheckedExposure checked =
        Assembly.of(heading, readings.stream().map(Reading::batch).toList(), covered);
    if (!faults.isEmpty()) {
      throw faults.getFirst();
    }
    checkDistinct(parts, heading.missingChips());
    return checked;
  }

  private CoverageRows readCoverage(ByteBuffer bytes, List<BadInput> faults) {
    try {
      return CoverageReader.read(COVERAGE, MemorySegment.ofBuffer(bytes), mapping, budget);
    } catch (BadInput.TooLarge outranking) {
      throw outranking;
    } catch (BadInput e) {
      faults.add(new BadInput(COVERAGE + ": " + e.getMessage()));
      return new CoverageRows();
    }
  }

  private static void checkDistinct(List<Part> parts, List<Integer> missingChips) {
    BadInput.require(
        parts.size() == 1 || parts.stream().allMatch(part -> part.chip().isPresent()),
        "the part " + DETECTIONS + " holds all chips, so the body may have no other table of them");
    boolean[] seen = new boolean[Ids.MAX_CHIP + 1];
    for (Part part : parts) {
      int chip = part.chip().orElse(0);
      if (seen[chip]) {
        throw new BadInput("there are two parts for chip " + chip);
      }
      if (part.chip().isPresent() && missingChips.contains(chip)) {
        throw new BadInput("chip " + chip + " is in missingChips, so it can have no part");
      }
      seen[chip] = true;
    }
  }

  /** What was read of one piece before its end or its fault. */
  private record Reading(RowBatch batch, long lines, @Nullable BadInput fault) {}

  private List<Reading> readPart(Part part) {
    try {
      Table table = part.format().open(MemorySegment.ofBuffer(part.bytes()), budget);
      Binding binding = Binding.ofRequest(table, mapping);
      if (binding.declared().stream().anyMatch(DeclaredColumn::isScaled)) {
        onOwnConverted.run();
      }
      List<Table.Piece> pieces = table.pieces();
      int expected = (int) (part.bytes().remaining() / bytesARow / Math.max(1, pieces.size()));
      List<Row> cursors = pieces.stream().map(_ -> binding.newRow()).toList();
      List<Reading> readings =
          stream(IntStream.range(0, pieces.size()).boxed().toList())
              .map(at -> readPiece(part, binding, pieces.get(at), cursors.get(at), expected))
              .toList();
      if (readings.stream().allMatch(reading -> reading.fault == null)) {
        Defaults.requireSafe(cursors);
      }
      long rows = 0;
      long lines = 0;
      for (Reading reading : readings) {
        reading.batch.follow(rows, lines);
        rows += reading.batch.size();
        lines += reading.lines;
      }
      BadInput.require(
          !part.isOfSeveralChips() || rows == 0 || binding.has(Field.CHIP),
          "the path lists several chips, so the table needs a chip column");
      return readings;
    } catch (BadInput e) {
      return List.of(new Reading(new RowBatch(part.label(), 0), 0, located(part, e)));
    }
  }

  private Reading readPiece(
      Part part, Binding binding, Table.Piece piece, Row cursor, int expectedRows) {
    RowBatch batch = new RowBatch(part.label(), expectedRows);
    DetectionReader reader = new DetectionReader(binding, part.chip());
    try {
      piece.scan(cursor, row -> add(row, reader, batch));
      Assembly.checkSize(rowsRead.addAndGet(cursor.number() % ROWS_PER_COUNT), maxRows);
      countExtras(batch.extraBytes() % BYTES_PER_COUNT);
      return new Reading(batch, cursor.line(), null);
    } catch (BadInput e) {
      return new Reading(batch, cursor.line(), located(part, e));
    }
  }

  private void add(Row row, DetectionReader reader, RowBatch batch) {
    if (row.number() % ROWS_PER_COUNT == 0) {
      Assembly.checkSize(rowsRead.addAndGet(ROWS_PER_COUNT), maxRows);
    }
    int extraBytes = batch.extraBytes();
    try {
      batch.add(row.number(), row.line(), reader.read(row));
    } catch (BadInput e) {
      String problem = String.valueOf(e.getMessage());
      batch.reject(row.number(), row.line(), reader.failedChip(), reader.failedColumn(), problem);
      batch.doubt(reader.otherChip());
    }
    // They are counted in whole steps, so that threads seldom meet, and the rest at the end.
    if (batch.extraBytes() / BYTES_PER_COUNT > extraBytes / BYTES_PER_COUNT) {
      countExtras(BYTES_PER_COUNT);
    }
  }

  private void countExtras(int bytes) {
    Assembly.checkExtraBytes(extraBytesRead.addAndGet(bytes), maxRows);
  }

  private static BadInput located(Part part, BadInput fault) {
    return part.chip().isEmpty() || fault instanceof BadInput.TooLarge
        ? fault
        : new BadInput(part.label() + ": " + fault.getMessage());
  }

  private <T> Stream<T> stream(List<T> items) {
    return parallel ? items.parallelStream() : items.stream();
  }
}
