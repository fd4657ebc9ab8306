package skytile.archive;

/** What release 4.0 stored. It has recipe 3, and an exposure with a missing chip. */
class FormatFiveTest extends StoredSurveyChecks {
  FormatFiveTest() {
    super(
        new Fixture(
            "format-5.zip",
            "acf2e995-fe13-4ab4-b726-63dea8778fbb",
            1051,
            "500f2c5e93078b05379b26992c8a5b3d3fd1b4496687cbc43eba3a5e06770356",
            true));
  }
}
