package skytile.telescope;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import skytile.client.Client;
import skytile.exposure.Column;

/** A survey's own columns, as a cluster lists them. */
public final class SurveyColumns {
  private SurveyColumns() {}

  public static List<Column> of(Client client) throws InterruptedException {
    return in(client.json("/v1/columns", "columns"));
  }

  public static List<Column> in(JsonNode answer) {
    return answer
        .required("columns")
        .valueStream()
        .map(
            it ->
                new Column(
                    it.required("name").asText(),
                    Column.Type.parse(it.required("type").asText()),
                    it.required("history").asBoolean()))
        .toList();
  }
}
