package skytile.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** What a route answers. */
public sealed interface Response {
  String JSON = "application/json";

  record Whole(int status, String contentType, Map<String, String> headers, byte[] body)
      implements Response {
    public Whole withHeader(String name, String value) {
      Map<String, String> more = new HashMap<>(headers);
      more.put(name, value);
      return new Whole(status, contentType, more, body);
    }
  }

  /**
   * A 200 whose body is written as it is made.
   *
   * @param isLive whether it begins as a live stream, and not as a replay or a look-up
   * @param length empty for a chunked body
   * @param source is called exactly once, on the handler's thread, even if the client has gone
   */
  record Streamed(
      String contentType,
      Map<String, String> headers,
      boolean isLive,
      OptionalLong length,
      Consumer<ChunkedBody> source)
      implements Response {
    public Streamed(
        String contentType,
        Map<String, String> headers,
        boolean isLive,
        Consumer<ChunkedBody> source) {
      this(contentType, headers, isLive, OptionalLong.empty(), source);
    }

    public Streamed(String contentType, Map<String, String> headers, Consumer<ChunkedBody> source) {
      this(contentType, headers, false, source);
    }

    /** The same answer, whose body goes to a listener before it goes to the source. */
    public Streamed alsoTelling(Consumer<ChunkedBody> listener) {
      return new Streamed(contentType, headers, isLive, length, listener.andThen(source));
    }
  }

  /**
   * A 200 of a known length, which is written a piece at a time, so that a slow client holds one
   * piece and not the whole body. The connection stays open for the next request.
   *
   * @param pieceAt gives some of the bytes from an offset on. It is called on an event loop, and if
   *     it fails the connection is cut
   */
  record Pieces(
      String contentType,
      Map<String, String> headers,
      int length,
      IntFunction<CompletableFuture<ByteBuffer>> pieceAt)
      implements Response {}

  /**
   * An answer that is not known yet. Its request holds no thread and no permit meanwhile, so only
   * the limit on connections bounds such requests.
   */
  record Later(CompletableFuture<Whole> answer) implements Response {}

  static Whole json(int status, Object value) {
    return new Whole(status, JSON, Map.of(), Json.bytes(value));
  }

  static Whole of(String contentType, byte[] body) {
    return new Whole(200, contentType, Map.of(), body);
  }

  static Whole text(String mediaType, String body) {
    return of(mediaType + "; charset=utf-8", body.getBytes(UTF_8));
  }
}
