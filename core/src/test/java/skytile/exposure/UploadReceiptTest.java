package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.world.BadInput;

/** Senders keep receipts for ever. The hashes here were worked out with Python's hashlib. */
class UploadReceiptTest {
  private static final HistoryDigest ORIGIN = HistoryDigest.origin(2);
  private static final List<Rider> RIDERS =
      List.of(
          new Rider.NewColumn(new Column("width", Column.Type.FLOAT, true)),
          new Rider.Withdrawal(
              5, new ContentHash(1, 1), new Footprint(0, 0, 1), List.of(0, 1, 2, 7), "any words"));
  private static final ExposureRecord SAVED =
      new ExposureRecord(7, 61_000, Band.R, 1, new ContentHash(-1, 5), new Footprint(0, 0, 0), 2)
          .under(3, new Premises(ORIGIN, RIDERS, 4, 0));
  private static final String TEXT =
      "r3.7.ffffffffffffffff0000000000000005.a06f129fc52abf6085679d7cd71dc41e"
          + ".column~width~float~history.withdrawal~5~0-2_7";

  @Test
  void theTextAndTheLinksNeverChange() {
    ExposureRecord decided = SAVED.decided(3, new DecisionHash(8, 9), OptionalInt.of(1));
    for (ExposureRecord row : List.of(SAVED, decided)) {
      assertThat(UploadReceipt.of(row)).contains(UploadReceipt.parse("receipt", TEXT));
      assertThat(UploadReceipt.of(row).orElseThrow()).hasToString(TEXT);
      assertThat(Premises.pastAfter(row).orElseThrow())
          .hasToString("2dabc679a347705e29e75b7fe6204597");
    }
    assertThat(ORIGIN.then(decided)).hasToString("8393477ef2fa43426bf1449be3a1e700");
  }

  @Test
  void noSlipInAReceiptWithAChecksumNamesOtherAlertsOfTheSameUpload() {
    UploadReceipt whole =
        UploadReceipt.of(
                SAVED.under(3, new Premises(ORIGIN, RIDERS, 4, 0, true)).withMayReplace(true))
            .orElseThrow();
    String text = whole.toString();
    assertThat(text)
        .isEqualTo(TEXT.replace("r3", "r3-ab4b9c47").replace(".column", ".replacing.column"));
    assertThat(UploadReceipt.parse("receipt", text)).isEqualTo(whole);
    assertThat(whole.agreesWith(UploadReceipt.parse("receipt", TEXT))).isTrue();

    List<String> slips = new ArrayList<>();
    for (int at = 0; at < text.length(); at++) {
      slips.add(text.substring(0, at));
      for (String other : List.of("", "2", "4", "a", ".")) {
        slips.add(text.substring(0, at) + other + text.substring(at + 1));
      }
    }
    slips.removeIf(text::equals);
    slips.removeIf(
        slip -> catchThrowable(() -> UploadReceipt.parse("it", slip)) instanceof BadInput);
    assertThat(slips)
        .map(slip -> UploadReceipt.parse("it", slip))
        .noneMatch(
            it ->
                it.exposureId() == 7
                    && it.content().equals(whole.content())
                    && it.past().equals(ORIGIN));
  }

  @Test
  void theLabelOfABundleNeverChanges() {
    List<Rider> many =
        LongStream.range(1000, 2000)
            .<Rider>mapToObj(
                id ->
                    new Rider.Withdrawal(id, SAVED.hash(), SAVED.footprint(), List.of(), "clouds"))
            .toList();
    assertThat(RiderLabels.of(many))
        .hasSize(801)
        .startsWith(
            "withdrawals~200~65dec3b10d20ee725354cff3e7e21ed4c6~"
                + "0bbebc8b0e0ec381794d01463641caf00959b4534c74d51e207198606ec6ab7d69cbcc274bec7d77"
                + "17f61e715f354cee5c58a63610efe4134e1087a61d6e1ec77e5a6dc910f073b01ee3e82a04b2b1c1"
                + "3680ffcf63fa05e84feafbbb104cf5d50a9aa40d37b7d7105a173604027b79596294399e6a365e0b"
                + "315adc4233df18696a9728f362c95b1c2a9bc24c0059b5ff011ec3822f4edcf4750124cf0dac72d8"
                + "13d8181711f8bf91347065a23a42d66f3099572a2ffa4943601e499d466cb142219f7109719f6f49"
                + "2ab08995519ae5f50292fdd85ee060293d6888a0322f08412928bcb00dbee8aa091d8ea22c974ddb"
                + "72dd15b057d0107b07b02b9846416301",
            "withdrawal~1200");
  }

  @Test
  void whatIsNoReceiptIsRefusedByName() {
    for (String text :
        List.of(
            "",
            TEXT.substring(1),
            TEXT.substring(0, 60),
            TEXT + ".",
            TEXT + " ",
            TEXT + ".withdrawal~5~0-2_7")) {
      assertThatThrownBy(() -> UploadReceipt.parse("previousReceipt", text))
          .isInstanceOf(BadInput.class)
          .hasMessageStartingWith("previousReceipt is not");
    }
  }
}
