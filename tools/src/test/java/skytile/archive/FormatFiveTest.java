package skytile.archive;

/** What release 4.0 stored. It has recipe 3, and an exposure with a missing chip. */
class FormatFiveTest extends StoredSurveyChecks {
  FormatFiveTest() {
    super(
        new Fixture(
            "format-5.zip",
            "51e2ed98-a6c2-435d-a864-48aadbbb1d26",
            1048,
            "3a3b51071f761ec501c0c5d03c3cfa34b7642b0008511f70cb5f7ef0a304639e",
            true));
  }
}
