package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.stream;

import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.node.TestMirror;
import skytile.world.Folders;
import skytile.world.LongRun;

/** What release 2 stored. */
@LongRun
class FormatTwoTest extends StoredSurveyChecks {
  FormatTwoTest() {
    super(
        new Fixture(
            "format-2.zip",
            "b8e197db-f5c6-4107-8aca-0c18d4501f6b",
            1037,
            "7f5a74fa11b6911ab95342fc37af8040877f5ce9e95c83e9576f04037008e3d9",
            false));
  }

  /** Release 2.0.0 copied its shards, patched them after an absence, and was killed. */
  @Test
  void aMirrorThatCopiedPagesOpensWhole() throws Exception {
    Folders.unzip(FormatTwoTest.class.getResourceAsStream("../node/mirror-2.0.zip"), dir);
    String expected = "f20a95ca0c4ae9b7476ba4f07115b6ec057bb4c4010caef38fd1d441bf545982";
    try (TestMirror mirror = new TestMirror(dir.resolve("copied"))) {
      mirror.start(List.of());
      assertThat(stream(mirror.client(), 10)).isEqualTo(expected);
    }
    assertThat(alertsPromotedFrom(dir.resolve("copied"), 10)).isEqualTo(expected);
  }
}
