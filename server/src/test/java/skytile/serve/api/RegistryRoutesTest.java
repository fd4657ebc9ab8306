package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.Recipe;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.Json;
import skytile.serve.http.ProbeServer;
import skytile.serve.http.RawClient;
import skytile.serve.http.Route;

@Timeout(120)
class RegistryRoutesTest {
  private ProbeServer server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    List<Route> routes =
        new RegistryRoutes(
                () -> List.of("alerts"),
                () -> CompletableFuture.completedFuture(Recipe.of(Recipe.NEWEST)))
            .routes();
    server = new ProbeServer(folder, HttpLimits.DEFAULT, routes.toArray(Route[]::new));
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void eachRecipeIsFoundHoweverItIsLaidOut() throws IOException {
    for (int recipe = 1; recipe <= Recipe.NEWEST; recipe++) {
      for (String schema :
          List.of(
              Recipe.of(recipe).schema().avro().toString(),
              Json.MAPPER
                  .readTree(Recipe.of(recipe).schema().avro().toString())
                  .toPrettyString())) {
        JsonNode found = lookUp(schema).json();
        assertThat(found.path("version").asInt()).isEqualTo(Math.min(recipe, 3));
        assertThat(found.path("id").asInt()).isEqualTo(Recipe.of(recipe).schema().id());
        RawClient.Answer byId =
            RawClient.send(server.port, "GET /schemas/ids/" + found.path("id"), new byte[0]);
        assertThat(byId.json().path("schema")).isEqualTo(found.path("schema"));
      }
    }
    assertRefused(lookUp("{"), 422, "Avro schema");
  }

  @Test
  void defaultsThatDoubleAtEachLevelAreNotChecked() throws IOException {
    String schema =
        IntStream.range(1, 50)
            .mapToObj(
                at ->
                    """
                    {"type":"record","name":"L%1$s","fields":[{"name":"a","type":"L%2$s","default":{}},
                      {"name":"b","type":"L%2$s","default":{}}]}\
                    """
                        .formatted(at, at - 1))
            .collect(
                Collectors.joining(
                    ",", "[{\"type\":\"record\",\"name\":\"L0\",\"fields\":[]},", "]"));
    assertRefused(lookUp(schema), 404, "no alert has that schema");
  }

  /** Neither is a schema, so a 422 would show that Avro's parser had been given it. */
  @Test
  void whatIsTooLargeToBeOursIsNotParsed() throws IOException {
    assertRefused(lookUp("{\"namespace\":\"" + "n".repeat(1000) + "\"}"), 404, "no alert has");
    assertRefused(lookUp("{\"aliases\":[" + "\"a\",".repeat(9000) + "1]}"), 404, "no alert has");
  }

  private RawClient.Answer lookUp(String schema) throws IOException {
    return RawClient.send(
        server.port, "POST /subjects/alerts-value", Json.bytes(Map.of("schema", schema)));
  }
}
