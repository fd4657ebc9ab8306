package skytile.serve.http;

import java.util.Map;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** A refusal with a status of its own, such as 404 or 415. */
public final class HttpError extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(HttpError.class);

  private final int status;
  private final transient Map<String, String> headers;

  public HttpError(int status, String message) {
    this(status, message, Map.of());
  }

  public HttpError(int status, String message, Map<String, String> headers) {
    super(message, null, false, false);
    this.status = status;
    this.headers = headers;
  }

  public int status() {
    return status;
  }

  /** What a client is told of a failure. Only a bug is logged. */
  public static HttpError of(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
      case HttpError error -> error;
      case BadInput.TooLarge _ -> new HttpError(413, message);
      case BadInput _ -> new HttpError(400, message);
      case Unavailable _ -> new HttpError(503, message, Map.of("Retry-After", "1"));
      default -> {
        LOG.error("a request failed", failure);
        yield new HttpError(500, "the node failed to answer; its log has the cause");
      }
    };
  }

  /** With another protocol's body. */
  public Response.Whole response(String contentType, byte[] body) {
    return new Response.Whole(status, contentType, headers, body);
  }

  Response.Whole response() {
    byte[] body = Json.bytes(Map.of("error", String.valueOf(getMessage())));
    return response(Response.JSON, body);
  }
}
