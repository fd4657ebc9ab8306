package skytile.exposure;

import java.io.ByteArrayOutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryData;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;
import skytile.wire.ByteSink;

/**
 * The Avro record of a detection on its way out: the {@linkplain DetectionCodec core record}, and
 * then some of the survey's own columns, each as a union of null and its type. Safe on any thread.
 */
public final class DetectionLayout {
  /** A column, with its number in the survey. */
  public record Field(int number, Column column) {}

  /** Writes the columns of some rows. */
  public interface Cells {
    /** Gives the offset after them. It may overwrite a word more. */
    int write(int row, byte[] out, int offset);
  }

  public static final DetectionLayout CORE = new DetectionLayout(List.of());

  /** Enough for {@link #widen} to work in, and small enough to stay in a core's first cache. */
  public static final int ROOM_BYTES = 12 << 10;

  static final byte NULL = 0;
  private static final byte PRESENT = 2;

  /** JSON takes about so many times the bytes of Avro, and this many beside a name. */
  private static final int TEXT_FACTOR = 4;

  private static final int TEXT_A_FIELD = 8;

  private final List<Field> fields;
  private final int[] numbers;
  private final Column.Type[] types;
  private final boolean[] isOfHistories;
  private final int maxAddedBytes;
  private final int namesWeight;

  /** Makes one, of fields whose numbers rise among those of histories, and among the others. */
  public DetectionLayout(List<Field> fields) {
    this.fields = List.copyOf(fields);
    numbers = new int[fields.size()];
    types = new Column.Type[fields.size()];
    isOfHistories = new boolean[fields.size()];
    int bytes = 0;
    int text = 0;
    for (int at = 0; at < numbers.length; at++) {
      Column column = fields.get(at).column();
      numbers[at] = fields.get(at).number();
      types[at] = column.type();
      isOfHistories[at] = column.history();
      bytes += 1 + maxBytes(column.type());
      text += column.name().length() + TEXT_A_FIELD;
    }
    maxAddedBytes = bytes;
    namesWeight = text / TEXT_FACTOR;
  }

  private static int maxBytes(Column.Type type) {
    return isVarint(type) ? Math.ceilDiv(type.bytes() * Byte.SIZE, 7) : type.bytes();
  }

  private static boolean isVarint(Column.Type type) {
    return type == Column.Type.INT || type == Column.Type.LONG;
  }

  /** With all of a survey's columns. */
  public static DetectionLayout of(List<Column> declared) {
    return new DetectionLayout(
        IntStream.range(0, declared.size())
            .mapToObj(it -> new Field(it, declared.get(it)))
            .toList());
  }

  /** With only those that the entries of a history have. */
  public DetectionLayout ofHistories() {
    return new DetectionLayout(fields.stream().filter(it -> it.column().history()).toList());
  }

  /** With only some of its columns, as a row's extras have them: those of histories first. */
  public DetectionLayout inRowOrder(Predicate<Column> isWanted) {
    return new DetectionLayout(
        fields.stream()
            .filter(it -> isWanted.test(it.column()))
            .sorted(Comparator.comparing(it -> !it.column().history()))
            .toList());
  }

  /** With only the column at this index. */
  public DetectionLayout only(int index) {
    return new DetectionLayout(List.of(fields.get(index)));
  }

  public List<Field> fields() {
    return fields;
  }

  /** How many columns follow the core record. */
  public int size() {
    return numbers.length;
  }

  public boolean isCore() {
    return numbers.length == 0;
  }

  public Column column(int index) {
    return fields.get(index).column();
  }

  /** New fields for its columns, since one belongs to a single schema. */
  public List<Schema.Field> avroFields() {
    return fields.stream().map(it -> avroField(it.column())).toList();
  }

  private static Schema.Field avroField(Column column) {
    Schema value = Schema.create(Schema.Type.valueOf(column.type().name()));
    Schema union = Schema.createUnion(Schema.create(Schema.Type.NULL), value);
    return new Schema.Field(column.name(), union, null, JsonProperties.NULL_VALUE);
  }

  /** What a read must bring, for records of this layout. */
  public ExtrasWanted wanted() {
    if (isCore()) {
      return ExtrasWanted.NONE;
    }
    return ArrayUtils.contains(isOfHistories, false) ? ExtrasWanted.ALL : ExtrasWanted.OF_HISTORIES;
  }

  /**
   * The same for a page of a long history. Arrow reads that once for each column, so to unpack them
   * all each time would cost the square of their count.
   */
  public ExtrasWanted wantedOfPage() {
    ExtrasWanted all = wanted();
    return size() == 1 ? new ExtrasWanted(all.wholeFrom(), all.ofHistories(), numbers[0]) : all;
  }

  /** The most that the columns add to a record. */
  public int maxAddedBytes() {
    return maxAddedBytes;
  }

  public int maxBytes() {
    return DetectionCodec.MAX_BYTES + maxAddedBytes;
  }

  /** At least the length of the records whose cores are so long, as far as an int can hold it. */
  public int mostBytes(long coreBytes) {
    long most = coreBytes + coreBytes / DetectionCodec.MIN_BYTES * maxAddedBytes;
    return Math.clamp(most, 0, Integer.MAX_VALUE);
  }

  /** What a record counts for where it may become text, in which even a null has its name. */
  public int weight() {
    return maxBytes() + namesWeight;
  }

  /** Writes the columns of a row, as {@link Cells#write} does. */
  public int write(ExtraRows extras, int row, byte[] out, int offset) {
    if (isCore()) {
      return offset;
    }
    int middle = extras.historyEnd(row);
    ExtraCells first = new ExtraCells(extras.bytes(), extras.start(row), middle);
    ExtraCells others = new ExtraCells(extras.bytes(), middle, extras.end(row));
    int at = offset;
    for (int index = 0; index < numbers.length; index++) {
      if (isOfHistories[index] ? first.skipTo(numbers[index]) : others.skipTo(numbers[index])) {
        at = write(index, isOfHistories[index] ? first.bits() : others.bits(), out, at);
      } else {
        out[at++] = NULL;
      }
    }
    return at;
  }

  /** Writes a value of the column at an index, given as {@link ExtraCells#bits} has it. */
  int write(int index, long bits, byte[] out, int offset) {
    Column.Type type = types[index];
    out[offset] = PRESENT;
    if (isVarint(type)) {
      return offset + 1 + BinaryData.encodeLong(bits, out, offset + 1);
    }
    ExtraCells.write(bits, out, offset + 1);
    return offset + 1 + type.bytes();
  }

  public Cells cellsOf(ExtraRows extras) {
    return (row, out, offset) -> write(extras, row, out, offset);
  }

  /** The offset after the columns that start at this one. */
  public int skip(byte[] bytes, int offset) {
    int at = offset;
    for (int index = 0; index < types.length; index++) {
      at = skip(index, bytes, at);
    }
    return at;
  }

  /** The offset after the column with this index, which starts at this one. */
  public int skip(int index, byte[] bytes, int offset) {
    if (isNull(bytes, offset)) {
      return offset + 1;
    }
    Column.Type type = types[index];
    return isVarint(type) ? BinaryData.skipLong(bytes, offset + 1) : offset + 1 + type.bytes();
  }

  public static boolean isNull(byte[] bytes, int offset) {
    return bytes[offset] == NULL;
  }

  /** The value of a column that is not null, as {@link ExtraCells#bits} has it. */
  public long bits(int index, byte[] bytes, int offset) {
    Column.Type type = types[index];
    return isVarint(type)
        ? DetectionCodec.Reader.varint(bytes, offset + 1)
        : ExtraCells.read(bytes, offset + 1, type.bytes());
  }

  /**
   * Passes core records on as whole records of this layout.
   *
   * @param firstRow of the cells, for the first record
   * @param room for at least one record and a word
   */
  public void widen(
      byte[] records, int from, int to, Cells cells, int firstRow, byte[] room, ByteSink out) {
    if (isCore()) {
      out.append(records, from, to);
      return;
    }
    int full = room.length - maxBytes() - Long.BYTES;
    int at = 0;
    var record = new DetectionCodec.Reader(records, from, to);
    for (int row = firstRow; record.next(); row++) {
      if (at > full) {
        out.append(room, 0, at);
        at = 0;
      }
      at = cells.write(row, room, record.copyTo(room, at));
    }
    out.append(room, 0, at);
  }

  /** One object's records. The read must have brought what is {@link #wanted}. */
  public byte[] records(LightCurves curves, int object) {
    int start = curves.start(object);
    int end = curves.ends()[object];
    ByteArrayOutputStream out = new ByteArrayOutputStream(end - start);
    int roomBytes = Math.min(ROOM_BYTES, mostBytes(end - start)) + maxBytes() + Long.BYTES;
    widen(
        curves.bytes(),
        start,
        end,
        cellsOf(curves.extras()),
        curves.firstRow(object),
        new byte[isCore() ? 0 : roomBytes],
        (bytes, from, to) -> out.write(bytes, from, to - from));
    return out.toByteArray();
  }

  /** A cursor over the same. */
  public Reader reader(LightCurves curves, int object) {
    return isCore()
        ? reader(curves.bytes(), curves.start(object), curves.ends()[object])
        : reader(records(curves, object));
  }

  public Reader reader(byte[] records) {
    return reader(records, 0, records.length);
  }

  public Reader reader(byte[] records, int from, int to) {
    return new Reader(records, from, to);
  }

  public int count(byte[] records) {
    int count = 0;
    for (Reader record = reader(records); record.next(); ) {
      count++;
    }
    return count;
  }

  /** Where those of some records end that are of this exposure or of earlier ones. */
  public int endOf(long exposureId, byte[] records, int from, int to) {
    int end = from;
    Reader record = reader(records, from, to);
    while (record.next() && Ids.exposureOf(record.id()) <= exposureId) {
      end = record.end();
    }
    return end;
  }

  /** A cursor over records of this layout. A column is named by its index in that. */
  public final class Reader extends DetectionCodec.Reader {
    private final int[] starts = new int[types.length];

    private Reader(byte[] bytes, int from, int to) {
      super(bytes, from, to);
    }

    @Override
    public boolean next() {
      if (!super.next()) {
        return false;
      }
      for (int index = 0; index < starts.length; index++) {
        starts[index] = end;
        end = skip(index, bytes, end);
      }
      return true;
    }

    /** Whether it is neither null nor NaN, which tables and text do not tell apart. */
    public boolean isMeasured(int index) {
      return !isNull(bytes, starts[index]) && !Double.isNaN(types[index].toDouble(bits(index)));
    }

    /** As {@link ExtraCells#bits} has it, of a column that is not null. */
    public long bits(int index) {
      return DetectionLayout.this.bits(index, bytes, starts[index]);
    }

    /** The offset after the core record. */
    public int columnsStart() {
      return starts.length == 0 ? end : starts[0];
    }

    /** Copies the columns to an offset, and returns the offset after them. */
    public int copyColumnsTo(byte[] out, int offset) {
      int from = columnsStart();
      System.arraycopy(bytes, from, out, offset, end - from);
      return offset + end - from;
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DetectionLayout layout && fields.equals(layout.fields);
  }

  @Override
  public int hashCode() {
    return 31 * weight() + (isCore() ? 0 : numbers[0]);
  }
}
