package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.MatchedAlert;
import skytile.alert.Recipe;
import skytile.client.StreamEvent;

/** Prints alerts as JSON lines, in order, and renders them on several cores. For one thread. */
final class JsonPrinter implements AutoCloseable {
  private static final int BATCH_BYTES = 64 << 10;

  /** More only slow each other down until the code is compiled, and one pipe takes no more. */
  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int MAX_BATCHES = 4 * THREADS;

  private final PrintWriter out;
  private final ExecutorService renderers = Executors.newFixedThreadPool(THREADS);
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final Deque<CompletableFuture<Void>> unwritten = new ArrayDeque<>();
  private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
  private @Nullable Schema schema;
  private AlertSchema bare = Recipe.of(Recipe.NEWEST).schema();
  private boolean hasMatches;
  private Optional<Schema> catalogRows = Optional.empty();

  JsonPrinter(PrintWriter out) {
    this.out = out;
  }

  @SuppressWarnings("ReferenceEquality") // Each connection's alerts share one schema.
  void print(StreamEvent.Alert alert) {
    if (alert.schema() != schema) {
      flush();
      schema = alert.schema();
      bare = AlertSchema.of(alert.bareSchema());
      hasMatches = alert.hasMatches();
      catalogRows =
          Optional.ofNullable(schema.getField(MatchedAlert.CATALOGS))
              .filter(_ -> hasMatches)
              .map(Schema.Field::schema);
    }
    batch.writeBytes(alert.bytes());
    if (batch.size() >= BATCH_BYTES) {
      flush();
    }
  }

  /** Sends on what it holds. It waits only while the output is far behind. */
  void flush() {
    if (batch.size() == 0) {
      return;
    }
    byte[] alerts = batch.toByteArray();
    batch.reset();
    AlertSchema theirs = bare;
    boolean matched = hasMatches;
    Optional<Schema> rows = catalogRows;
    CompletableFuture<byte[]> lines =
        CompletableFuture.supplyAsync(
            () -> AlertJson.lines(theirs, matched, rows, alerts, alerts.length), renderers);
    // After a failure nothing more is written, so the output has no hole.
    CompletableFuture<Void> before =
        unwritten.isEmpty() ? CompletableFuture.completedFuture(null) : unwritten.getLast();
    unwritten.add(lines.thenAcceptBothAsync(before, (bytes, _) -> write(bytes), writer));
    if (unwritten.size() > MAX_BATCHES) {
      unwritten.remove().join();
    }
  }

  private void write(byte[] lines) {
    if (out instanceof StandardOutput.Printer printer) {
      printer.write(lines);
    } else {
      out.print(new String(lines, UTF_8));
      out.flush();
    }
  }

  /** Returns once all is written. */
  @Override
  public void close() {
    try (writer;
        renderers) {
      flush();
      unwritten.forEach(CompletableFuture::join);
    }
  }
}
