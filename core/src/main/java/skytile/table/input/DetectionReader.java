package skytile.table.input;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Detection;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.Heading;
import skytile.exposure.RowBatch;
import skytile.table.Binding;
import skytile.table.DeclaredColumn;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.table.Table;
import skytile.world.BadInput;

/** Reads rows as detections, and remembers where it was when one failed. For one thread. */
public final class DetectionReader {
  private final Binding binding;
  private final OptionalInt tableChip;
  private final ExtrasBuffer extras = new ExtrasBuffer();

  /** By identity, so that a row does not pay for hashing its columns. */
  private final IdentityHashMap<List<Column>, List<DeclaredColumn>> narrowed =
      new IdentityHashMap<>();

  private @Nullable Field reading;
  private @Nullable DeclaredColumn readingOwn;
  private int chip;
  private int otherChip = RowBatch.NO_CHIP;

  /** The chip is given for a table that holds one chip's rows. */
  public DetectionReader(Binding binding, OptionalInt tableChip) {
    this.binding = binding;
    this.tableChip = tableChip;
  }

  /** Whether a table is meant as one of detections, whatever else is wrong with it. */
  public static boolean hasPositions(Table table, Mapping mapping) {
    return KnownColumns.hasPositions(table, mapping);
  }

  /** Reads which exposure a file's row belongs to. */
  public ExposureStamp stamp(Row row) {
    long id = exposureId(row);
    double mjd = Heading.checkMjd(real(row, Field.MJD));
    reading = Field.BAND;
    return new ExposureStamp(id, mjd, Band.parse(Row.shortened(binding.text(row, reading))));
  }

  /** Or {@link ExposureStamp#NO_ID}, if nothing gives one. */
  public long exposureId(Row row) {
    readingOwn = null;
    reading = null;
    row.checkShape();
    reading = Field.EXPOSURE_ID;
    long id = binding.has(reading) ? binding.integer(row, reading) : ExposureStamp.NO_ID;
    if (binding.has(reading) && id < 1) {
      throw new BadInput("exposure ids start at 1, and this is " + id);
    }
    return id;
  }

  public Detection read(Row row) {
    return readWith(row, binding.declared());
  }

  /** The same where only these of the declared columns count, numbered by this list. */
  public Detection read(Row row, List<Column> counted) {
    return binding.declared().isEmpty()
        ? read(row)
        : readWith(
            row,
            narrowed.computeIfAbsent(counted, it -> DeclaredColumn.among(binding.declared(), it)));
  }

  private Detection readWith(Row row, List<DeclaredColumn> own) {
    readingOwn = null;
    reading = null;
    otherChip = RowBatch.NO_CHIP;
    chip = tableChip.orElse(binding.has(Field.CHIP) ? RowBatch.NO_CHIP : RowBatch.UNSTATED_CHIP);
    row.checkShape();
    chip = readChip(row);
    return new Detection(
        chip,
        isEmpty(row, Field.SOURCE)
            ? RowBatch.NO_SOURCE
            : Detection.checkSource(binding.integer(row, Field.SOURCE)),
        Detection.checkRa(real(row, Field.RA)),
        Detection.checkDec(real(row, Field.DEC)),
        Detection.checkFlux(real(row, Field.FLUX)),
        Detection.checkFlux(real(row, Field.FLUX_ERR)),
        readFlags(row),
        own.isEmpty() ? Extras.NONE : readExtras(row, own));
  }

  private Extras readExtras(Row row, List<DeclaredColumn> own) {
    extras.clear();
    for (DeclaredColumn column : own) {
      readingOwn = column;
      column.read(row, extras);
    }
    return Extras.ofRow(Arrays.copyOf(extras.bytes(), extras.length()));
  }

  /** The chip that is given for all rows of a file's table, unless that is no chip's number. */
  public OptionalInt tableChip(Row row) {
    try {
      return OptionalInt.of(Detection.checkChip(binding.integer(row, Field.CHIP)));
    } catch (BadInput reportedWithEachRow) {
      return OptionalInt.empty();
    }
  }

  /** The column at which reading failed, or empty if the fault was the whole row's. */
  public String failedColumn() {
    if (readingOwn != null) {
      return readingOwn.name();
    }
    return reading == null ? "" : binding.nameOf(reading);
  }

  /** The chip of the row at which {@link #read} failed. */
  public int failedChip() {
    return chip;
  }

  /** The chip that such a row names against its table's, or {@link RowBatch#NO_CHIP}. */
  int otherChip() {
    return otherChip;
  }

  private int readChip(Row row) {
    if (isEmpty(row, Field.CHIP)) {
      return tableChip.orElse(RowBatch.UNSTATED_CHIP);
    }
    int named = Detection.checkChip(binding.integer(row, Field.CHIP));
    if (named != tableChip.orElse(named)) {
      otherChip = named;
      throw new BadInput(named + " is not the chip that this table is named for, " + chip);
    }
    return named;
  }

  private int readFlags(Row row) {
    return isEmpty(row, Field.FLAGS) ? 0 : Detection.checkFlags(binding.integer(row, Field.FLAGS));
  }

  private boolean isEmpty(Row row, Field field) {
    reading = field;
    return binding.isEmpty(row, field);
  }

  private double real(Row row, Field field) {
    reading = field;
    return binding.real(row, field);
  }
}
