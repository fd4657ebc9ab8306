package skytile.archive;

import java.util.Map;

/** What release 5.0 stored. */
class FormatSevenTest extends DeclaredSurveyChecks {
  FormatSevenTest() {
    super(
        new Fixture(
            "format-7.zip",
            "b75ea741-5fb9-4a4f-bfa8-ef54840774da",
            1047,
            "da97fc7f9b3ff58063061a0fd7410843919fa17eb82af00d56a8319b31965c32",
            true),
        Map.of(
            "alerts",
            "cdaf5924efc58c412db8a25a0db81b6092ee9dbc0deeae5f399cdfa6e71256bd",
            "hosted",
            "daff9c80487b72baf7694fec4b89bdbb50be72d6a23d5fb7ef9063b9f88dccde",
            "risen",
            "b7aec3d8e0590ff159a9849c933185972324c8c58fc42ea4b0c3a17daf142c5a"),
        "28eb08d50ef7d97a-3b7fc7cb8000012.0000000000000000-0");
  }
}
