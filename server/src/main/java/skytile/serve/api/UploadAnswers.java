package skytile.serve.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.UploadReceipt;
import skytile.save.chips.ChipService;
import skytile.save.ledger.Admission;
import skytile.serve.http.HttpError;
import skytile.serve.http.Json;
import skytile.serve.http.Response;
import skytile.world.Unavailable;

/** The HTTP answer for what the ledger says to a whole exposure, or to some of its chips. */
final class UploadAnswers {
  /** What one request held. */
  record Counts(int detections, int coveredChips, int badRowCount, List<BadRow> badRows) {
    static final Counts UNREAD = new Counts(0, 0, 0, List.of());

    static Counts of(Exposure exposure, CheckedExposure checked) {
      return new Counts(
          exposure.size(), exposure.coverage().size(), checked.badRowCount(), checked.badRows());
    }
  }

  private UploadAnswers() {}

  static Response.Whole of(
      Admission admission, IngestParameters parameters, Counts counts, List<Integer> missingChips) {
    long id = parameters.heading().id();
    return switch (admission) {
      case Admission.Saved(var receipt) -> saved(201, id, receipt, counts, missingChips);
      case Admission.AlreadySaved(var receipt, _) -> saved(200, id, receipt, counts, missingChips);
      case Admission.OtherColumns _ ->
          throw new HttpError(
              409,
              "columns= does not name those that count for exposure %s; see /v1/columns, and read it again"
                  .formatted(id));
      case Admission.OtherDeclarations _ ->
          throw new Unavailable("the survey's declarations have just changed; send it again");
      case Admission.Conflict conflict -> throw new HttpError(409, conflict.reason());
      case Admission.AwaitsReopen(long forkedAfter) -> {
        String error =
            ("the survey forked after exposure %s, so exposure %s might take the place of a lost"
                    + " one. Send lost exposures again with their receipts. All others wait until"
                    + " an operator runs 'skytile reopen'")
                .formatted(forkedAfter, id);
        yield Response.json(409, Map.of("error", error, "awaits", "reopen"));
      }
      case Admission.TooEarly early -> {
        String error =
            "exposure %s must be saved before %s, and the last saved is %s; send it first, name another with previous=, or give it up with 'skytile skip'"
                .formatted(parameters.previous(), id, early.lastSaved());
        yield Response.json(425, Map.of("error", error, "lastSaved", early.lastSaved()))
            .withHeader("Retry-After", seconds(ChipService.RETRY_AFTER));
      }
      case Admission.Backlogged full -> {
        String error =
            "%s exposures wait to be published, and the bound is %s; send this one again later"
                .formatted(full.backlog(), full.max());
        yield Response.json(429, Map.of("error", error, "backlog", full.backlog()))
            .withHeader("Retry-After", seconds(Admission.Backlogged.RETRY_AFTER));
      }
    };
  }

  private static String seconds(Duration wait) {
    return Long.toString(wait.toSeconds());
  }

  private static Response.Whole saved(
      int status,
      long id,
      Optional<UploadReceipt> receipt,
      Counts counts,
      List<Integer> missingChips) {
    ObjectNode answer = Json.MAPPER.createObjectNode();
    answer.put("exposureId", id);
    receipt.ifPresent(it -> answer.put("receipt", it.toString()));
    answer.put("detections", counts.detections());
    answer.put("coveredChips", counts.coveredChips());
    answer.putPOJO("missingChips", missingChips);
    answer.put("badRowCount", counts.badRowCount());
    answer.putPOJO("badRows", counts.badRows());
    return Response.json(status, answer);
  }
}
