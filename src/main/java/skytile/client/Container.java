package skytile.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Cuts an Avro container of alerts, with or without progress marks, into its records. */
public final class Container implements Closeable {
  private final DataFileStream<Object> blocks;
  private final IdentityHashMap<Schema, Skip> rests = new IdentityHashMap<>();

  public Container(InputStream bytes) throws IOException {
    this.blocks = new DataFileStream<>(bytes, new GenericDatumReader<>());
  }

  public Schema alertSchema() {
    Schema schema = blocks.getSchema();
    return schema.isUnion() ? schema.getTypes().getFirst() : schema;
  }

  /** The events of the next block, or none at the end. */
  public List<StreamEvent> nextBlock() throws IOException {
    try {
      return blocks.hasNext() ? split(blocks.getBlockCount(), blocks.nextBlock()) : List.of();
    } catch (AvroRuntimeException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getMessage(), e);
    }
  }

  private List<StreamEvent> split(long count, ByteBuffer block) throws IOException {
    Schema schema = blocks.getSchema();
    byte[] bytes = block.array();
    int end = block.arrayOffset() + block.limit();
    BinaryDecoder in =
        DecoderFactory.get().binaryDecoder(bytes, end - block.remaining(), block.remaining(), null);
    List<StreamEvent> events = new ArrayList<>();
    for (long i = 0; i < count; i++) {
      Schema type = schema.isUnion() ? schema.getTypes().get(in.readIndex()) : schema;
      int start = end - in.inputStream().available();
      // Both kinds of record begin with the number that is wanted here.
      long id = in.readLong();
      rests
          .computeIfAbsent(
              type, _ -> Skip.fields(type.getFields().subList(1, type.getFields().size())))
          .over(in);
      events.add(
          type.getName().equals("Progress")
              ? new StreamEvent.Progress(id)
              : new StreamEvent.Alert(
                  id, type, Arrays.copyOfRange(bytes, start, end - in.inputStream().available())));
    }
    return events;
  }

  @Override
  public void close() throws IOException {
    blocks.close();
  }
}
