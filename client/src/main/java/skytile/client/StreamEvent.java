package skytile.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;

/** What a subscriber gets. */
public sealed interface StreamEvent {
  static long alertBytes(List<StreamEvent> events) {
    return events.stream()
        .mapToLong(e -> e instanceof Alert alert ? alert.bytes().length : 0)
        .sum();
  }

  /** A cone of the watchlist that holds an alert, by its row from 0. */
  record Match(int row, Optional<String> name, double separationArcsec) {}

  /**
   * One alert, with its Avro bytes exactly as they were sent. With {@code matches=true}, the schema
   * and the bytes are those of the record around it.
   */
  record Alert(long alertId, Schema schema, byte[] bytes) implements StreamEvent {
    public boolean hasMatches() {
      return schema.getName().equals("MatchedAlert");
    }

    /** The schema of the alert itself, without any record around it. */
    public Schema bareSchema() {
      return hasMatches() ? schema.getField("alert").schema() : schema;
    }

    /** None unless they were asked for. */
    public List<Match> matches() {
      List<?> records = hasMatches() ? (List<?>) read(schema).get("matches") : List.of();
      return records.stream()
          .map(GenericRecord.class::cast)
          .map(
              match ->
                  new Match(
                      (int) match.get("row"),
                      Optional.ofNullable(match.get("name")).map(Object::toString),
                      (double) match.get("separationArcsec")))
          .toList();
    }

    /** With matches, the rows that the filter's {@code near} found, by their catalogues. */
    public Map<String, GenericRecord> catalogRows() {
      Map<String, GenericRecord> rows = new TreeMap<>();
      if (hasMatches() && schema.getField("catalogs") != null) {
        GenericRecord all = (GenericRecord) read(schema).get("catalogs");
        for (Schema.Field catalog : all.getSchema().getFields()) {
          if (all.get(catalog.pos()) instanceof GenericRecord row) {
            rows.put(catalog.name(), row);
          }
        }
      }
      return rows;
    }

    public long exposureId() {
      return alertId >>> 28;
    }

    /** The alert itself, with which the bytes start. */
    public GenericRecord decode() {
      return read(bareSchema());
    }

    private GenericRecord read(Schema as) {
      try {
        return new GenericDatumReader<GenericRecord>(as)
            .read(null, DecoderFactory.get().binaryDecoder(bytes, null));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * Every alert that the subscriber asked for, up to and including this exposure, has come.
   *
   * @param digest names the survey's history as far as the stream has got; empty if not known
   * @param isLast whether the stream ends here
   */
  record Progress(long completeThrough, String digest, boolean isLast) implements StreamEvent {
    public Progress(long completeThrough) {
      this(completeThrough, "", false);
    }
  }
}
