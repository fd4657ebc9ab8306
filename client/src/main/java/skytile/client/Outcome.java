package skytile.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What became of an upload. A refusal speaks for its own request, not for earlier ones. */
public sealed interface Outcome {
  /** On the disks of a majority: just now (201), or before, if this was a {@code repeat} (200). */
  record Saved(boolean repeat, JsonNode answer) implements Outcome {
    /** For {@link Upload#withReceipts}. */
    public Optional<String> receipt() {
      return Optional.ofNullable(answer.path(Upload.RECEIPT).textValue());
    }

    /** The chips that the exposure is saved without. */
    public List<Integer> missingChips() {
      return answer.path("missingChips").valueStream().map(JsonNode::asInt).toList();
    }
  }

  /**
   * Not saved, and sending the same again will not help: 400, 401, 409, 413 or 415.
   *
   * @param awaitsReopen that it will help after all, once an operator has reopened a cluster that
   *     may have lost exposures
   */
  record Refused(int status, String message, boolean awaitsReopen) implements Outcome {
    public Refused(int status, String message) {
      this(status, message, false);
    }
  }

  /** Not saved, because the previous exposure is not saved yet (425). */
  record TooEarly(long lastSaved) implements Outcome {}

  /** Not saved, because the backlog is at its bound (429). */
  record Backlogged(Duration retryAfter) implements Outcome {}

  /** It may or may not be saved (503, or no answer). */
  record Unknown(String cause) implements Outcome {}

  static Outcome of(Reply reply) {
    return switch (reply.status()) {
      case 200, 201 -> new Saved(reply.status() == 200, reply.json());
      case 425 -> new TooEarly(reply.json().path("lastSaved").asLong());
      case 429 -> new Backlogged(retryAfter(reply));
      default ->
          reply.isFinal()
              ? new Refused(
                  reply.status(),
                  reply.message(),
                  reply.json().path("awaits").asText().equals("reopen"))
              : new Unknown(reply.toString());
    };
  }

  /** A proxy may give a date instead, by a clock that need not agree with ours. */
  private static Duration retryAfter(Reply reply) {
    return Duration.ofSeconds(
        reply
            .headers()
            .firstValue("Retry-After")
            .filter(value -> value.matches("[0-9]{1,9}"))
            .map(Long::valueOf)
            .orElse(1L));
  }
}
