package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import skytile.client.Client;

/**
 * What release 5.1 stored. Its timeline drew its offsets, and its backup and mirror hold the
 * cluster's commits.
 */
class FormatEightTest extends DeclaredSurveyChecks {
  FormatEightTest() {
    super(
        new Fixture(
            "format-8.zip",
            "47c7b45b-e6fc-4f28-840f-cf07d9077830",
            1050,
            "a72a3185e1cb5444e6ea6f42018f8a51c3bb1954ca0eae78f770b01b56b96128",
            true),
        Map.of(
            "alerts",
            "3e9b763dafa96500183f369e011f9a687a940e2448e14a603a25a78e43699aea",
            "hosted",
            "accaf24c55c2bc4dba4a9c7b1e30231ddc8b1d7807bf2515deac83461858c694",
            "risen",
            "52055e08be7439c1e3575954ad659013ed463a76a3fbdbdbae8fb8a385913976"),
        "f6140e443827d335-3b8b22f6f800012.0000000000000000-0");
  }

  @Override
  void checkCommitsOfBackup(Client restored) throws Exception {
    assertThat(committed(anonymously(restored))).isEqualTo(1);
    assertThat(committed(asFink(restored))).isEqualTo(2);
  }
}
