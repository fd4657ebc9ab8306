package skytile.alert;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.apache.avro.io.BinaryData;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import skytile.exposure.DetectionLayout;

/** Part of what is sent for alerts that are too large to hold. Safe on any thread. */
public sealed interface Section {
  /** A way to write a page of detections. Equal ones give equal bytes. */
  interface PageFormat {
    PageFormat AVRO = (records, _) -> records;

    /** Renders Avro records, which are the section's from this row on. */
    byte[] render(byte[] records, int firstRow);
  }

  /** One that takes no reading of the store. It writes the same bytes each time. */
  sealed interface Ready extends Section {
    /** Its length, or for a page of another format than Avro, that of the same in Avro. */
    int weight();

    void writeTo(OutputStream out) throws IOException;

    default byte[] bytes() {
      ByteArrayOutputStream out = new ByteArrayOutputStream(weight());
      Uncheck.run(() -> writeTo(out));
      return out.toByteArray();
    }
  }

  record Bytes(byte[] bytes) implements Ready {
    @Override
    public int weight() {
      return bytes.length;
    }

    @Override
    public void writeTo(OutputStream out) throws IOException {
      out.write(bytes);
    }
  }

  /** Bytes that are made only when they can be sent. */
  record Made(int weight, IOConsumer<OutputStream> writer) implements Ready {
    @Override
    public void writeTo(OutputStream out) throws IOException {
      writer.accept(out);
    }
  }

  /**
   * A whole history or its withdrawn part, as records that have the columns which the format reads.
   */
  record Pages(DetectionLayout layout, PageFormat format, boolean onlyWithdrawn)
      implements Section {
    public static Pages ofHistory(DetectionLayout layout, PageFormat format) {
      return new Pages(layout, format, false);
    }

    public static Pages ofWithdrawn(PageFormat format) {
      return new Pages(DetectionLayout.CORE, format, true);
    }
  }

  /** The count that opens a block of an Avro array, or with 0 ends the array. */
  static Bytes avroCount(int count) {
    byte[] varint = new byte[5];
    return new Bytes(Arrays.copyOf(varint, BinaryData.encodeInt(count, varint, 0)));
  }
}
