package skytile.serve.topics;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.Locale;
import skytile.save.ledger.Notice;
import skytile.save.ledger.Skips;
import skytile.save.ledger.SurveyTimeline;
import skytile.serve.http.Json;

/** A notice as users see it, over HTTP and in its topic. */
final class NoticeJson {
  private NoticeJson() {}

  static ObjectNode of(Notice notice, String cursor) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("cursor", cursor)
            .put("timeline", SurveyTimeline.text(notice.timeline()))
            .put("number", notice.number())
            .put("afterExposure", notice.afterExposure());
    return switch (notice.subject()) {
      case Notice.Withdrawn it ->
          json.put("kind", "withdrawal")
              .put("exposureId", it.exposureId())
              .putPOJO("chips", it.chips().isEmpty() ? null : it.chips())
              .put("reason", it.reason());
      case Notice.ColumnAdded it ->
          json.put("kind", "declaration").put("of", "column").put("value", it.column().toString());
      case Notice.Declared it when it.kind().equals(Skips.KIND) ->
          json.put("kind", "skip")
              .put("exposureId", Long.parseLong(it.name()))
              .put("cancelled", it.document().isEmpty());
      case Notice.Declared it ->
          json.put("kind", "declaration")
              .put("of", (it.kind() + " " + it.name()).strip())
              .putRawValue("value", new RawValue(it.document().orElse("null")));
      case Notice.Forked it ->
          json.put("kind", "fork")
              .put("cause", it.begun().cause().name().toLowerCase(Locale.ROOT).replace('_', '-'));
    };
  }
}
