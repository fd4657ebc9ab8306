package skytile.archive;

/** What release 3.1 stored. Its log has been through breaks, and its watcher's log has hashes. */
class FormatFourTest extends StoredSurveyChecks {
  FormatFourTest() {
    super(
        new Fixture(
            "format-4.zip",
            "1bafe84d-feb1-408d-ad60-93ad96bce06c",
            1054,
            "f6f1be61ef00718d3ee9ab62f3f9d4ac6de67bc82a47286053fbe38ffe6e0ccc",
            true));
  }
}
