package skytile.verify;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.client.Client.SavedExposure;

/** One line of a record. Times are milliseconds since 1970, by the clock of the client. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "note")
@JsonSubTypes({
  @JsonSubTypes.Type(Note.Request.class),
  @JsonSubTypes.Type(Note.Register.class),
  @JsonSubTypes.Type(Note.Subscribed.class),
  @JsonSubTypes.Type(Note.Heard.class),
  @JsonSubTypes.Type(Note.Left.class),
  @JsonSubTypes.Type(Note.LookedUp.class),
  @JsonSubTypes.Type(Note.Ordered.class),
  @JsonSubTypes.Type(Note.Listed.class),
  @JsonSubTypes.Type(Note.Outage.class)
})
sealed interface Note {
  /**
   * An upload, and its status or 0 for no answer.
   *
   * @param jump null in a record of release 1, which did not note it
   * @param body the name of its file
   */
  record Request(
      long exposureId,
      double mjd,
      String band,
      long previous,
      @Nullable Boolean jump,
      String contentType,
      String body,
      int status,
      long millis)
      implements Note {
    boolean isAcknowledged() {
      return status == 200 || status == 201;
    }

    boolean isRefused() {
      return status >= 400 && status < 500 && status != 408;
    }
  }

  /** All that the cluster said it had saved, once the sending was over. */
  record Register(List<SavedExposure> exposures, long millis) implements Note {}

  /** {@code narrowed} is whether it came with a watchlist or a region. */
  record Subscribed(String name, Map<String, String> parameters, boolean narrowed, long millis)
      implements Note {}

  /** By this time, a subscriber had so many alerts in all, and this progress mark or -1. */
  record Heard(String name, long alerts, long completeThrough, long millis) implements Note {}

  /** A subscriber chose to stop, and so is owed nothing past its last progress mark. */
  record Left(String name) implements Note {}

  /** An operator's order that was acknowledged, and the last saved exposure before and after it. */
  record Ordered(String label, long savedBefore, long savedAfter) implements Note {}

  /** The orders that the cluster said it had, once the sending was over. */
  record Listed(Orders orders, long millis) implements Note {}

  /**
   * What a look-up of an object gave, as of an exposure.
   *
   * @param withdrawn the detections that it marked. It is null in a record from before release 4
   */
  record LookedUp(long objectId, long asOf, List<Limit> limits, @Nullable List<Long> withdrawn)
      implements Note {
    record Limit(long exposureId, double mjd, String band, float limitFlux) {}
  }

  /** A time without a majority, which does not count towards any wait. */
  record Outage(long fromMillis, long untilMillis) implements Note {}
}
