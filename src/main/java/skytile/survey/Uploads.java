package skytile.survey;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import skytile.client.Upload;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;

/** Exposures as a telescope would send them. */
public final class Uploads {
  private static final Schema ROW =
      SchemaBuilder.record("Row")
          .fields()
          .requiredInt("chip")
          .requiredInt("source")
          .requiredDouble("ra")
          .requiredDouble("dec")
          .requiredFloat("flux")
          .requiredFloat("fluxErr")
          .requiredInt("flags")
          .endRecord();

  private Uploads() {}

  public static Upload avro(Exposure exposure) {
    ByteArrayOutputStream body = new ByteArrayOutputStream(1024 + 32 * exposure.size());
    try (DataFileWriter<Integer> rows = new DataFileWriter<>(new RowWriter(exposure))) {
      rows.create(ROW, body);
      for (int row = 0; row < exposure.size(); row++) {
        rows.append(row);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Upload(
        exposure.id(), exposure.mjd(), exposure.band().letter(), Upload.AVRO, body.toByteArray());
  }

  private record RowWriter(Exposure exposure) implements DatumWriter<Integer> {
    @Override
    public void setSchema(Schema schema) {}

    @Override
    public void write(Integer row, Encoder out) throws IOException {
      out.writeInt(Ids.chipOf(exposure.keys()[row]));
      out.writeInt(Ids.sourceOf(exposure.keys()[row]));
      out.writeDouble(exposure.ra()[row]);
      out.writeDouble(exposure.dec()[row]);
      out.writeFloat(exposure.flux()[row]);
      out.writeFloat(exposure.fluxErr()[row]);
      out.writeInt(exposure.flags()[row]);
    }
  }
}
