package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.stream;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.client.Client;

/**
 * What release 4.0 stored. It has recipe 3, an exposure with a missing chip, and columns of every
 * type, with nulls and extreme values. Columns and withdrawals took effect in the register's page,
 * in its tail and in the last three exposures, and one of each still waits.
 */
class FormatFiveTest extends StoredSurveyChecks {
  FormatFiveTest() {
    super(
        new Fixture(
            "format-5.zip",
            "48273c5b-5433-47ee-a498-db31118e649f",
            1047,
            "82a882ac86dc81f70b7081344600236d4b1aec68a9bf56f949d0e4b566bf15ea",
            true));
  }

  @Override
  void checkRiders(Client client) throws Exception {
    assertThat(client.json("/v1/columns").path("columns"))
        .map(it -> words(it, "name", "type", "history", "firstExposureId"))
        .containsExactly(
            "booleanKept boolean true 901",
            "intKept int true 901",
            "longKept long true 901",
            "longPlain long false 961",
            "floatPlain float false 961",
            "doublePlain double false 961",
            "floatKept float true 1034",
            "doubleKept double true 1034",
            "booleanPlain boolean false 1034",
            "intPlain int false 1045",
            "waiting float true -");
    List<String> orders = new ArrayList<>();
    for (int id : List.of(902, 1029, 1033, 1044, 1047)) {
      for (JsonNode order : client.json("/v1/exposures/" + id).at("/withdrawn/orders")) {
        orders.add(id + " " + words(order, "chips", "since", "reason"));
      }
    }
    assertThat(orders)
        .containsExactly(
            "902 - 931 clouds",
            "1029 - 1034 dew on the café's side",
            "1033 [1] 1034 frost",
            "1044 [0] 1045 glint",
            "1047 [1] - wind");
  }

  @Override
  void checkNextExposure(Client client) throws Exception {
    assertThat(client.json("/v1/exposures/1048").path("recipe").asInt()).isEqualTo(4);
    assertThat(stream(client, 1048))
        .isEqualTo("02a6918b3c3bcec63b3637148cd7a155212ecbbe80a76ab3a1ac74438c6a62ae");
  }

  private static String words(JsonNode object, String... keys) {
    return Stream.of(keys)
        .map(key -> object.hasNonNull(key) ? object.get(key).toString().replace("\"", "") : "-")
        .collect(Collectors.joining(" "));
  }
}
