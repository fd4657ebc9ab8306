package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import skytile.adql.AdqlQuery;
import skytile.adql.TableRows;
import skytile.adql.TapColumn;
import skytile.alert.ObjectRows;
import skytile.arrow.CsvTableWriter;
import skytile.serve.api.ObjectAnswers.Answer;
import skytile.serve.api.VoTable.Rows;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.StreamConnection;
import skytile.world.BadInput;

/**
 * A query's table, in the format that was asked for. Only the user's own TOP or MAXREC cuts it.
 * Stock clients pass over a VOTable's mark of an overflow, so any other cut is a refusal.
 */
record TapResult(TapRequest request, AdqlQuery query, long asOf) {
  static final long MAX_ROWS = 1_000_000;

  /** A table of no more cells is made before it is sent, so that a failure is named, and no cut. */
  private static final int WHOLE_CELLS = 50_000;

  private static final int CHUNK_BYTES = 64 << 10;

  long limit() {
    return Math.min(query.top(), Math.min(MAX_ROWS, request.maxRows().orElse(MAX_ROWS)));
  }

  /** Whether the limit is lower than any that the user gave. */
  boolean mayCutUnasked() {
    long top = request.hasClientsTop() ? Long.MAX_VALUE : query.top();
    return limit() < Math.min(top, request.maxRows().orElse(Long.MAX_VALUE));
  }

  /** Refuses an answer of so many rows, if they are more than the limit. */
  void requireRoom(long rows) {
    String remedy =
        request.hasClientsTop()
            ? "astroquery's launch_job has added TOP %s. Use launch_job_async, or write your own"
                + " TOP"
            : "the limit is %s. Narrow the query, cut it with TOP, or ask /v1/objects";
    BadInput.require(
        rows <= limit(), "the answer has " + rows + " rows, and " + remedy.formatted(limit()));
  }

  Response ofAggregates(TableRows table) {
    List<String> cells = query.aggregated(table).stream().map(TapResult::textOf).toList();
    return whole(
        taker -> {
          taker.accept(cells);
          return false;
        });
  }

  Response ofMetadata(TableRows table) {
    return whole(
        taker -> {
          table.forEach(query.where(), query.orderBy(), limit(), rows -> give(rows, taker));
          return table.count(query.where()) > limit();
        });
  }

  /** Closes the answer once it is sent. */
  Response ofObjects(Call call, Answer answer) {
    boolean mayHaveMore = answer.first().last().length > 0;
    if (mayHaveMore && mayCutUnasked()) {
      requireRoom(answer.count());
    }
    Rows rows = taker -> answer.forEach(query.readsValues(), batch -> give(batch, taker));
    if ((mayHaveMore ? limit() : answer.first().ids().length) * query.columns().size()
        <= WHOLE_CELLS) {
      try (answer) {
        return whole(rows);
      }
    }
    Consumer<StreamConnection> send =
        body -> {
          write(rows, new BufferedOutputStream(new LongAnswer(body), CHUNK_BYTES));
          body.end();
        };
    return new Response.Streamed(
        contentType(),
        headers(),
        false,
        isCsv() ? DeclaredLength.ofCsv(call, send) : OptionalLong.empty(),
        body -> {
          try (answer) {
            send.accept(body);
          }
        });
  }

  Response whole(Rows rows) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(rows, out);
    return new Response.Whole(200, contentType(), headers(), out.toByteArray());
  }

  /** What TOP leaves out is no overflow. */
  private void write(Rows rows, OutputStream out) {
    List<TapColumn> columns = query.columns();
    if (isCsv()) {
      CsvWriter csv = CsvTableWriter.builder(columns.size()).build(out, UTF_8);
      csv.writeRecord(columns.stream().map(TapColumn::name).toList());
      var _ = rows.forEach(csv::writeRecord);
      Uncheck.run(csv::flush);
    } else {
      VoTable.write(
          out,
          VoTable.Version.V1_4,
          "result",
          columns.stream()
              .map(it -> new VoTable.Column(it.name(), it.datatype(), it.unit(), it.ucd()))
              .toList(),
          taker -> rows.forEach(taker) && limit() < query.top(),
          "");
    }
  }

  private void give(ObjectRows rows, Consumer<List<String>> taker) {
    List<IntFunction<@Nullable Object>> columns = query.values(rows);
    for (int row = 0; row < rows.size(); row++) {
      List<String> cells = new ArrayList<>(columns.size());
      for (IntFunction<@Nullable Object> column : columns) {
        cells.add(textOf(column.apply(row)));
      }
      taker.accept(cells);
    }
  }

  private static String textOf(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Number number when Double.isInfinite(number.doubleValue()) ->
          number.doubleValue() > 0 ? "+Inf" : "-Inf";
      default -> value.toString();
    };
  }

  private boolean isCsv() {
    return request.mediaType().equals(TapRequest.CSV);
  }

  private String contentType() {
    return request.mediaType() + (isCsv() ? ";header=present;charset=utf-8" : "");
  }

  private Map<String, String> headers() {
    return Map.of(FixedExposure.HEADER, Long.toString(asOf));
  }
}
