package skytile.archive;

import skytile.world.LongRun;

/**
 * What release 3 stored. Its node's shards have runs of their own, and sections in two flush files.
 */
@LongRun
class FormatThreeTest extends StoredSurveyChecks {
  FormatThreeTest() {
    super(
        new Fixture(
            "format-3.zip",
            "a25f4653-494e-42e1-96bd-d94cd07ce390",
            1047,
            "aba886913228a04cf978411bbc27f4b132e85e1c5d9a185fde03cbdfdfcb517c",
            true));
  }
}
