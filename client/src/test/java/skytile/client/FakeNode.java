package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/** A node that does as a test tells it, and remembers what it was asked. */
public final class FakeNode implements AutoCloseable {
  public static final Schema ALERT =
      SchemaBuilder.record("Alert")
          .fields()
          .requiredLong("alertId")
          .requiredString("rest")
          .endRecord();
  private static final Schema PROGRESS =
      SchemaBuilder.record("Progress")
          .fields()
          .requiredLong("completeThrough")
          .requiredBytes("padding")
          .requiredString("digest")
          .requiredBoolean("isLast")
          .endRecord();
  public static final Schema EITHER = Schema.createUnion(ALERT, PROGRESS);

  public final List<String> queries = new CopyOnWriteArrayList<>();

  /** Says whether it is fit to stream. By default it never answers that. */
  volatile HttpHandler fitness = _ -> {};

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;

  public FakeNode(HttpHandler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/",
        exchange -> {
          queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
          handler.handle(exchange);
        });
    server.createContext("/readyz/streams", exchange -> fitness.handle(exchange));
    server.start();
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  public static GenericRecord alert(long alertId) {
    return new GenericRecordBuilder(ALERT)
        .set("alertId", alertId)
        .set("rest", "about " + alertId)
        .build();
  }

  public static GenericRecord progress(long through) {
    return progress(through, "", false);
  }

  public static GenericRecord last(long through) {
    return progress(through, "", true);
  }

  static GenericRecord progress(long through, String digest, boolean isLast) {
    return new GenericRecordBuilder(PROGRESS)
        .set("completeThrough", through)
        .set("padding", ByteBuffer.allocate(8192))
        .set("digest", digest)
        .set("isLast", isLast)
        .build();
  }

  public static byte[] container(Schema schema, List<GenericRecord> records, int perBlock)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var file =
        new DataFileWriter<GenericRecord>(new GenericDatumWriter<>()).create(schema, bytes)) {
      for (int i = 0; i < records.size(); i++) {
        file.append(records.get(i));
        if ((i + 1) % perBlock == 0) {
          file.sync();
        }
      }
    }
    return bytes.toByteArray();
  }

  /**
   * Sends the start of a chunked body. A handler that then throws cuts it; one that closes ends it.
   */
  public static void begin(
      HttpExchange exchange, int status, Map<String, String> headers, byte[] body)
      throws IOException {
    exchange.getRequestBody().readAllBytes();
    headers.forEach(exchange.getResponseHeaders()::set);
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body);
    exchange.getResponseBody().flush();
  }

  /** Acknowledges the upload, as a node does. */
  public static void acknowledge(HttpExchange exchange) throws IOException {
    String id = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
    answering(201, Map.of(), ("{\"detections\": 0, \"exposureId\": " + id + "}").getBytes(UTF_8))
        .handle(exchange);
  }

  public static HttpHandler answering(int status, Map<String, String> headers, byte[] body) {
    return exchange -> {
      begin(exchange, status, headers, body);
      exchange.close();
    };
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
