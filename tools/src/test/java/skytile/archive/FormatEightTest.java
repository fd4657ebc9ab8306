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
            "b5c1974c-4a0f-432f-8105-3c43b468ea6e",
            1047,
            "da97fc7f9b3ff58063061a0fd7410843919fa17eb82af00d56a8319b31965c32",
            true),
        Map.of(
            "alerts",
            "5de657c89c7f3ce7aac31c15bd792614c98372153a26e818545e487098157476",
            "hosted",
            "72092d032c03611a23dcf140c840a800203e1e6dfdd7f84b48c89d868acde878",
            "risen",
            "de995b17ab1a1186fc457cccb5d7cfe7495470b93ac9a9ad4f42b11ca28d0ab9"),
        "539366e841a873d8-3b8b8308e800012.0000000000000000-0");
  }

  @Override
  void checkCommitsOfBackup(Client restored) throws Exception {
    assertThat(committed(anonymously(restored))).isEqualTo(1);
    assertThat(committed(asFink(restored))).isEqualTo(2);
  }
}
