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
            "f89f6c8c-3221-45a7-88c8-4120516622c3",
            1048,
            "8428d54320bfc1e0acaad3b7548c074c0697c080eabec9d1a3f4c40d9b569d1d",
            true),
        Map.of(
            "alerts",
            "a1a00dcfaf914bc060d75427b069f5bc2cd10a45652fe4aef7d45577df14fc92",
            "hosted",
            "a27f38aa24066900caf8a170cc05da78f25efa77a53a5085be5ad798ede8d069",
            "risen",
            "ed8eb7c3fb6e5cd16e6a6f1690afc45b12fe50b48c3c2ddbf156df31210cf1e4"),
        "2402041e2dca5d6d-3b8bccc56000012.0000000000000000-0");
  }

  @Override
  void checkCommitsOfBackup(Client restored) throws Exception {
    assertThat(committed(anonymously(restored))).isEqualTo(1);
    assertThat(committed(asFink(restored))).isEqualTo(2);
  }
}
