package skytile.serve.api;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import skytile.arrow.CsvTableWriter;
import skytile.arrow.ParquetTableWriter;
import skytile.arrow.TableWriter;
import skytile.limit.SpillFiles;
import skytile.publish.send.ArrowStream;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.StreamConnection;

/** The formats of a table that is sent as it is made. */
enum TableFormat {
  PARQUET("application/vnd.apache.parquet"),
  ARROW(ArrowStream.MEDIA_TYPE),
  CSV("text/csv");

  final String mediaType;

  TableFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  static Optional<TableFormat> named(String name) {
    return Arrays.stream(values()).filter(it -> it.name().equalsIgnoreCase(name)).findAny();
  }

  /** The one that Accept prefers, or else the route's usual type, if that is a table's. */
  static Optional<TableFormat> accepted(Call call, String usualType) {
    String type = call.preferred(usualType, PARQUET.mediaType, ARROW.mediaType, CSV.mediaType);
    return Arrays.stream(values()).filter(it -> it.mediaType.equals(type)).findAny();
  }

  TableWriter writer(Schema schema) {
    return switch (this) {
      case PARQUET -> new ParquetTableWriter(schema, SpillFiles::open);
      case ARROW -> TableWriter.arrow(schema);
      case CSV -> new CsvTableWriter(schema);
    };
  }

  /**
   * The answer that sends a table.
   *
   * @param send writes all of it, with the same bytes each time
   * @param afterwards runs when the answer has ended in any way
   */
  Response respond(
      Call call,
      Map<String, String> headers,
      Consumer<StreamConnection> send,
      Runnable afterwards) {
    return new Response.Streamed(
        this == CSV ? mediaType + "; charset=utf-8" : mediaType,
        headers,
        false,
        this == CSV ? DeclaredLength.ofCsv(call, send) : OptionalLong.empty(),
        body -> {
          try {
            send.accept(body);
          } finally {
            afterwards.run();
          }
        });
  }
}
