package skytile.serve.api;

import java.io.OutputStream;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOConsumer;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.StreamConnection;

/** Gives answers that are sent as they are made their share of memory, or refuses them. */
final class LongAnswers {
  /** A page as text, and its copy on the way out. */
  private static final int ANSWER_BYTES = 1 << 20;

  private final Limiter slots;

  LongAnswers(String name) {
    slots = new Limiter(name, MemoryShare.UNSENT_ANSWERS.bytes() / ANSWER_BYTES);
  }

  /** Called within the route's own turn. */
  Response streamed(
      Call call, String type, Map<String, String> headers, IOConsumer<OutputStream> content) {
    Consumer<StreamConnection> send = LongAnswer.sender(content);
    // It is counted before there is a slot to give back.
    OptionalLong length =
        type.equals(TableFormat.CSV.mediaType)
            ? DeclaredLength.ofCsv(call, send)
            : OptionalLong.empty();
    Limiter.Permit slot = slots.take(Call.holder(), 1);
    return new Response.Streamed(
        type,
        headers,
        false,
        length,
        body -> {
          try (slot) {
            send.accept(body);
          }
        });
  }
}
