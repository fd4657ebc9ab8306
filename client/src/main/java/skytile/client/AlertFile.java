package skytile.client;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.jspecify.annotations.Nullable;
import skytile.alert.Recipe;
import skytile.exposure.Column;

/**
 * Saves alerts, byte for byte, in a new Avro container. A container has one schema, so when that
 * changes they go on in {@code FILE.1}, {@code FILE.2} and so on.
 */
public final class AlertFile implements Closeable {
  /** Only a new recipe or a new column changes the schema. */
  private static final int MOST_VOLUMES = Recipe.NEWEST + Column.MAX_COUNT;

  private final Path first;
  private int volumes;
  private @Nullable Schema schema;
  private @Nullable DataFileWriter<Object> writer;

  public AlertFile(Path file) {
    this.first = file;
  }

  public static Path volume(Path file, int index) {
    return index == 0 ? file : file.resolveSibling(file.getFileName() + "." + index);
  }

  /** One that exists, and so would stop a new file of this name, now or at a new schema. */
  public static Optional<Path> anyVolume(Path file) {
    return IntStream.range(0, MOST_VOLUMES)
        .mapToObj(index -> volume(file, index))
        .filter(Files::exists)
        .findFirst();
  }

  /** Makes sure that there is a container for this schema, even if no alert follows. */
  public DataFileWriter<Object> begin(Schema next) throws IOException {
    if (writer == null || !next.equals(schema)) {
      close();
      OutputStream out =
          Files.newOutputStream(volume(first, volumes), StandardOpenOption.CREATE_NEW);
      writer =
          new DataFileWriter<>(new GenericDatumWriter<>())
              .create(next, new BufferedOutputStream(out));
      volumes++;
    }
    // Later comparisons with the same instance cost nothing.
    schema = next;
    return writer;
  }

  public void write(StreamEvent.Alert alert) throws IOException {
    begin(alert.schema()).appendEncoded(ByteBuffer.wrap(alert.bytes()));
  }

  public void flush() throws IOException {
    if (writer != null) {
      writer.flush();
    }
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }
}
