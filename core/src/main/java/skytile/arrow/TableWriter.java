package skytile.arrow;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.avro.Schema;

/** Turns flat Avro records into one table: a header, any number of batches, and an end. */
public interface TableWriter extends AutoCloseable {
  static TableWriter arrow(Schema record) {
    ArrowEncoder encoder = new ArrowEncoder(record, false);
    return new TableWriter() {
      @Override
      public byte[] header() {
        return encoder.header();
      }

      @Override
      public Supplier<byte[]> batch(byte[] records, int length) {
        byte[] batch = encoder.batch(records, length, Map.of());
        return () -> batch;
      }

      @Override
      public void end(OutputStream out) throws IOException {
        out.write(ArrowEncoder.end());
      }
    };
  }

  byte[] header();

  /**
   * Encodes the records that lie end to end in the first bytes of an array, with NaN as null. Any
   * number of threads may do so at once. One thread then takes each batch's bytes once, in the
   * table's order.
   */
  Supplier<byte[]> batch(byte[] records, int length);

  default void end(OutputStream out) throws IOException {}

  @Override
  default void close() {}
}
