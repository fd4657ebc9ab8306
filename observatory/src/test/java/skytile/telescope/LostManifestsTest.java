package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.write;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.exposure.Chips;
import skytile.table.SurveyUnits;
import skytile.table.UnitsHistory;
import skytile.telescope.Delivery.Destination;

/** How a watcher offers chips again where its log does not say just how they were saved. */
class LostManifestsTest extends WatchedInbox {
  private static final UnitsHistory UNITS = UnitsHistory.NONE.then(SurveyUnits.parse("flux=uJy"));

  @Test
  void aChipThatWasNeverAcknowledgedIsLeftOutIfTheOthersAreTheWhole() throws Exception {
    List<ExposureManifest> both = List.of(chip(0), chip(1));
    String hash;
    try (Staged saved =
        Staged.read(Parcel.of(List.of(), both.subList(0, 1)), IngestSettings.DEFAULT)) {
      hash = Sent.hashOf(saved.exposure(saved.groups().getFirst(), 1));
    }
    assertThat(offers(both, logOfRelease50(hash, both.getFirst())))
        .allMatch(it -> it.startsWith("whole 0 "));
  }

  @Test
  void somebodyElsesPartGoesWithAndWithoutItUnderEachStatementInTurn() throws Exception {
    List<ExposureManifest> both = List.of(chip(0), chip(1));
    assertThat(offers(both, logOfRelease50("0".repeat(32), both.getFirst())))
        .containsExactlyInAnyOrder(
            "guess 0 flux=uJy (5.0)",
            "guess 0  (5.0)",
            "guess 0-1 flux=uJy (5.0)",
            "guess 0-1  (5.0)");
  }

  private ExposureManifest chip(int chip) throws Exception {
    String name = "e1-" + chip;
    write(inbox, name + ".csv", WatchRig.table(1, 1, chip));
    Path file = manifest(inbox, name, "exposure 1\\nchip " + chip, name + ".csv");
    return ManifestText.of(file).manifestIfSound().orElseThrow();
  }

  private Receipts logOfRelease50(String hash, ExposureManifest acknowledged) throws Exception {
    Path log =
        write(
            dir,
            "log",
            LogFile.line("e1", 1, 60_001.0, hash, "content")
                + LogFile.line("e1", 1, "r3.1." + hash, "receipt")
                + LogFile.line(
                    "e1", 1, HexFormat.of().toHexDigits(acknowledged.digest()), "manifests"));
    return Receipts.in(log, rig.status());
  }

  private static List<String> offers(List<ExposureManifest> all, Receipts receipts)
      throws Exception {
    List<String> offers = new ArrayList<>();
    for (int turn = 0; turn < 4; turn++) {
      Destination to =
          new Destination(
              Optional.empty(),
              0,
              new SurveyColumns(List.of(), List.of(), UNITS),
              SurveyCamera.NONE,
              receipts,
              turn);
      LostManifests.Reader reader =
          some ->
              Resends.read(
                  1,
                  IngestSettings.DEFAULT,
                  to,
                  (rules, _) -> {
                    Stager stager = new Stager(Parcel.of(List.of(), some), rules);
                    return Delivery.of(stager.guess(List.of()), stager, to);
                  });
      try (Delivery delivery = LostManifests.read(all, to, reader)) {
        SpooledExposure group = delivery.staged().groups().getFirst();
        offers.add(
            "%s %s %s"
                .formatted(
                    group.isAGuess ? "guess" : "whole",
                    Chips.format(group.present),
                    delivery.staged().unitsOf(group)));
      }
    }
    return offers;
  }
}
