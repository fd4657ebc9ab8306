package skytile.telescope;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A cluster's line of descent, oldest first, by which a sender knows which of its receipts are of
 * this survey, and which of those the cluster knows to be lost.
 *
 * @param mayHaveLostItsName whether it may come from a mirror that was promoted without its
 *     timelines, and so has the id of a survey from before release 5 in place of its own
 */
record ClusterHistory(List<Timeline> all, boolean mayHaveLostItsName) {
  /** The id of every survey that a release before 5 founded. */
  static final String UNNAMED = "0".repeat(16);

  /** At any other fork, such as a lone node's reboot, nobody has accepted a loss. */
  private static final Set<String> ORDERED = Set.of("restore", "promotion", "go-on", "unheard");

  record Timeline(String id, long forkedAfter) {}

  /** A node of release 4 lists none. */
  static ClusterHistory in(JsonNode status) {
    List<Timeline> listed = new ArrayList<>();
    for (JsonNode each : status.path("timelines")) {
      if (listed.isEmpty() || ORDERED.contains(each.path("cause").asText())) {
        listed.add(new Timeline(each.required("id").asText(), each.path("forkedAfter").asLong()));
      }
    }
    return new ClusterHistory(
        listed.isEmpty() ? List.of(new Timeline(UNNAMED, 0)) : listed,
        status.at("/timelines/0/id").asText().equals(UNNAMED)
            && Set.of("promotion", "unheard").contains(status.at("/timelines/1/cause").asText()));
  }

  String survey() {
    return all.getFirst().id;
  }

  String current() {
    return all.getLast().id;
  }

  boolean includes(String timeline) {
    return all.stream().anyMatch(each -> each.id.equals(timeline));
  }

  /** The last id up to which the current timeline has that one's exposures. */
  long sharedThrough(String timeline) {
    return includes(timeline)
        ? all.stream()
            .dropWhile(each -> !each.id.equals(timeline))
            .skip(1)
            .mapToLong(Timeline::forkedAfter)
            .min()
            .orElse(Long.MAX_VALUE)
        : 0;
  }
}
