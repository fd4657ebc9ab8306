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
            "6b4150d7-0325-425d-a18d-19025b038bbe",
            1049,
            "21e1e92c5db85e96d6a98e961368df9698b6f4fa5274b85c08d7be5ffa40147e",
            true),
        Map.of(
            "alerts",
            "b7a33282d336d4086aa8ef598e7af6ad5f1b26d4cd8d786aa86c32d4e39d8cc3",
            "hosted",
            "a8a2aba0b134c484585e6feaf1bef781d1fe28dbd743ff6e7cc49777fa5bf4e6",
            "risen",
            "ea6847bd190735e2f4d7cd0d83b67eed9f1f3f30558c3725c531ca1b359ad254"),
        "564cf0b504f068c9-3b8a2bb16000012.0000000000000000-0");
  }

  @Override
  void checkCommitsOfBackup(Client restored) throws Exception {
    assertThat(committed(anonymously(restored))).isEqualTo(1);
    assertThat(committed(asFink(restored))).isEqualTo(2);
  }
}
