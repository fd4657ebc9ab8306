package skytile.verify;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import skytile.client.Client;
import skytile.client.Reply;

/** The columns and withdrawals that a cluster says it has. */
public record Orders(List<Declared> columns, List<Withdrawn> withdrawals) {
  static final Orders NONE = new Orders(List.of(), List.of());

  /** The {@code since} of an order that awaits its exposure. */
  static final long WAITING = Long.MAX_VALUE;

  /** A column, and the first exposure that has it. */
  public record Declared(String name, String type, boolean history, long since) {
    String label() {
      return name + ":" + type + (history ? ":history" : "");
    }
  }

  /** Some chips of an exposure, or none for all, and the first exposure that leaves them out. */
  public record Withdrawn(long exposureId, List<Integer> chips, long since) {
    String label() {
      return "the withdrawal of exposure "
          + exposureId
          + (chips.isEmpty() ? "" : ", chips " + chips);
    }
  }

  /** Releases before 4 have neither the route nor the field. */
  static Orders of(Client client) throws InterruptedException {
    Reply reply = client.get("/v1/columns", "application/json", Duration.ofMinutes(1));
    List<Declared> columns =
        reply.status() == 404
            ? List.of()
            : reply
                .succeeded()
                .json()
                .required("columns")
                .valueStream()
                .map(
                    it ->
                        new Declared(
                            it.required("name").asText(),
                            it.required("type").asText(),
                            it.required("history").asBoolean(),
                            it.path("firstExposureId").asLong(WAITING)))
                .toList();
    List<Withdrawn> withdrawals = new ArrayList<>();
    for (String next = "1"; !next.isEmpty(); ) {
      JsonNode page = client.json("/v1/exposures?next=" + next, "exposures");
      for (JsonNode exposure : page.required("exposures")) {
        for (JsonNode order : exposure.path("withdrawn").path("orders")) {
          withdrawals.add(
              new Withdrawn(
                  exposure.required("exposureId").asLong(),
                  order.path("chips").valueStream().map(JsonNode::asInt).toList(),
                  order.path("since").asLong(WAITING)));
        }
      }
      next = page.path("next").asText("");
    }
    return new Orders(columns, withdrawals);
  }

  List<Declared> columnsOf(long exposureId) {
    return columns.stream().filter(it -> it.since() <= exposureId).toList();
  }

  /** Checks that an acknowledged order is kept, and holds from the next exposure that was saved. */
  void check(Note.Ordered given, List<Client.SavedExposure> saved, Findings findings) {
    OptionalLong since =
        LongStream.concat(
                columns.stream()
                    .filter(it -> it.label().equals(given.label()))
                    .mapToLong(Declared::since),
                withdrawals.stream()
                    .filter(it -> it.label().equals(given.label()))
                    .mapToLong(Withdrawn::since))
            .findFirst();
    long latest =
        saved.stream()
            .mapToLong(Client.SavedExposure::exposureId)
            .filter(id -> id > given.savedAfter())
            .findFirst()
            .orElse(WAITING);
    findings.check(
        Promise.SAVED,
        since.stream().anyMatch(id -> id > given.savedBefore() && id <= latest),
        () ->
            "%s was acknowledged, but %s"
                .formatted(
                    given,
                    since.isEmpty() ? "is lost" : "holds from exposure " + since.getAsLong()));
  }
}
