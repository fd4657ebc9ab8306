package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;

import skytile.client.Client;

/**
 * What release 4.1 stored. Beside all that {@link FormatFiveTest} has, it has a stated loss with
 * its replacements, receipts with checksums, uploads' own ids in the log, and a mirror's two copies
 * of the orders that wait.
 */
class FormatSixTest extends StoredSurveyChecks {
  FormatSixTest() {
    super(
        new Fixture(
            "format-6.zip",
            "3e0a36e9-9bf7-4911-abbd-b26dd1d426f2",
            1044,
            "72ad7b1fa0ed3beb6e2d78147ec5a5f372f82c4f9dcb91032e81ef1577779fc9",
            true));
  }

  /** Those that have taken effect are in the alerts' bytes. */
  @Override
  void checkRiders(Client client) throws Exception {
    assertThat(client.json("/v1/columns").at("/columns/10/name").asText()).isEqualTo("waiting");
    assertThat(client.json("/v1/exposures/1044").at("/withdrawn/reason").asText())
        .isEqualTo("wind");
  }

  /**
   * As release 4.1 answered: all after its backup were taken before the restore, and so in doubt.
   */
  @Override
  void checkResumes(Client client) throws Exception {
    for (long id : new long[] {3, 5, 1044}) {
      String range = "/v1/alerts?history=false&until=" + id;
      String first =
          client
              .get(range + "&from=" + id, "application/x-ndjson", PATIENCE)
              .json()
              .path("alertId")
              .asText();
      assertThat(client.get(range + "&after=" + first, "*/*", PATIENCE).status())
          .as("exposure %s", id)
          .isEqualTo(id == 3 ? 200 : 409);
      String next = range + "&timeline=0000000000000000&from=" + (id + 1);
      assertThat(client.get(next, "*/*", PATIENCE).status()).isEqualTo(id == 3 ? 200 : 409);
    }
  }
}
