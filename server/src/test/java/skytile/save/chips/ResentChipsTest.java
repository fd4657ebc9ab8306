package skytile.save.chips;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Assembly;
import skytile.exposure.Band;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.EarlierReading;
import skytile.save.ledger.Terms;
import skytile.sky.Position;

/** Chips that come with a receipt are saved as they were, whatever cameras the survey has had. */
class ResentChipsTest {
  private static final Heading HEADING = new Heading(8, 61_409, Band.R);

  private final Gathering gathering = new Gathering(sent(0, Optional.empty()), 0);
  private long nowNanos;

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAreSavedOnceAllHaveComeAndItsCameraIsAmongThoseDeclared(int seed) {
    Random random = new Random(seed);
    BitSet own = someChips(random);
    List<Integer> chips = new ArrayList<>(own.stream().boxed().toList());
    Collections.shuffle(chips, random);
    chips.subList(0, random.nextInt(chips.size())).clear();
    Optional<UploadReceipt> receipt = receiptOf(own, chips);
    List<DeclaredCamera> cameras = new ArrayList<>(List.of(camera(own), camera(someChips(random))));
    Collections.shuffle(cameras, random);
    boolean hasOtherUnits = random.nextBoolean();
    if (!chips.contains(own.nextSetBit(0)) && random.nextBoolean()) {
      add(own.nextSetBit(0), Optional.empty(), body(own.nextSetBit(0), 1));
    }

    for (int chip : chips) {
      assertThat(after(Duration.ofSeconds(2), cameras)).isEmpty();
      EarlierReading right = new EarlierReading("flux=uJy", body(chip, 1));
      add(chip, receipt, hasOtherUnits ? body(chip, 1000).with(List.of(right)) : right.body());
    }

    assertThat(after(Duration.ofSeconds(2), cameras))
        .isEqualTo(receipt.map(UploadReceipt::content));
  }

  @ParameterizedTest
  @MethodSource("lostCameras")
  void aLostCameraIsFoundIfItHadNoGapOrFewMissing(String lost) {
    Optional<UploadReceipt> receipt = receiptOf(Chips.parse(lost), List.of(5, 6));
    List.of(5, 6).forEach(chip -> add(chip, receipt, body(chip, 1)));
    assertThat(after(Duration.ofSeconds(2), List.of()))
        .isEqualTo(receipt.map(UploadReceipt::content));
  }

  static List<String> lostCameras() {
    return List.of("5-6", "2-199", "0,5-6,255");
  }

  @Test
  void coveragesThatCameApartAreAllReadUnderTheEarlierUnits() {
    List<ChipRows> rows = List.of(body(0, 1).rows().getFirst(), body(1, 1).rows().getFirst());
    GivenCoverage both = coverage(0, 1).coverage().plus(coverage(1, 1).coverage(), List.of());
    Exposure saved = Assembly.join(HEADING, rows, both, Exposure.MAX_DETECTIONS).exposure();
    var receipt =
        Optional.of(UploadReceipt.of(ExposureRecord.of(saved, 2), HistoryDigest.origin(2)));
    Terms terms = new Terms(List.of(), receipt, Optional.empty());
    var alone =
        new ChipHeading(HEADING, 7, false, terms, List.of(), Optional.empty(), Optional.empty());
    for (int chip : List.of(0, 1)) {
      gathering.add(
          alone, coverage(chip, 1000).with(List.of(new EarlierReading("", coverage(chip, 1)))), 0);
      add(chip, receipt, body(chip, 1000).with(List.of(new EarlierReading("", body(chip, 1)))));
    }
    assertThat(after(Duration.ofSeconds(2), List.of())).contains(ContentHash.of(saved));
  }

  @Test
  void anyOtherIsTriedWhenItIsDeclaredAgain() {
    BitSet lost = Chips.parse("0-1,5-6,9-11");
    Optional<UploadReceipt> receipt = receiptOf(lost, List.of(5, 6));
    List.of(5, 6).forEach(chip -> add(chip, receipt, body(chip, 1)));
    DeclaredCamera older = camera(Chips.parse("5-7"));
    assertThat(after(Duration.ofHours(1), List.of(older))).isEmpty();
    assertThat(after(Duration.ZERO, List.of(older, camera(lost))))
        .isEqualTo(receipt.map(UploadReceipt::content));
  }

  @Test
  void otherRowsGoToTheLedgerForItsRefusalOnlyWhenNoCameraCouldBringMore() {
    List<DeclaredCamera> cameras = List.of(camera(Chips.parse("0-1")), camera(Chips.parse("0")));
    Optional<UploadReceipt> receipt = receiptOf(Chips.parse("0-1"), List.of(0, 1));
    add(0, receipt, body(0, 1));
    assertThat(after(Duration.ofHours(1), cameras)).isEmpty();
    add(1, receipt, body(1, 2));
    assertThat(after(Duration.ofSeconds(2), cameras)).isEmpty();
    assertThat(after(ResentChips.BEFORE_REFUSAL, cameras))
        .isPresent()
        .isNotEqualTo(receipt.map(UploadReceipt::content));
  }

  private void add(int chip, Optional<UploadReceipt> receipt, ChipBody body) {
    gathering.add(sent(chip, receipt), body, nowNanos);
  }

  private Optional<ContentHash> after(Duration quiet, List<DeclaredCamera> cameras) {
    nowNanos += quiet.toNanos();
    return gathering
        .dueAsResend(cameras, nowNanos)
        .flatMap(it -> it.assemble(Exposure.MAX_DETECTIONS))
        .map(ContentHash::of);
  }

  private static BitSet someChips(Random random) {
    return Chips.setOf(random.ints(1 + random.nextInt(8), 0, 12).boxed().toList());
  }

  private static DeclaredCamera camera(BitSet chips) {
    return DeclaredCamera.of(chips, false, Optional.empty(), Optional.empty(), false);
  }

  private static Optional<UploadReceipt> receiptOf(BitSet camera, List<Integer> chips) {
    List<Integer> missing = camera.stream().boxed().filter(it -> !chips.contains(it)).toList();
    Exposure saved =
        Assembly.join(
                new Heading(HEADING.id(), HEADING.mjd(), HEADING.band(), missing),
                chips.stream().sorted().map(chip -> body(chip, 1).rows().getFirst()).toList(),
                GivenCoverage.NONE,
                Exposure.MAX_DETECTIONS)
            .exposure();
    return Optional.of(UploadReceipt.of(ExposureRecord.of(saved, 2), HistoryDigest.origin(2)));
  }

  private static ChipBody body(int chip, float flux) {
    Exposure one = Exposure.blank(HEADING.id(), HEADING.mjd(), HEADING.band(), 1);
    one.keys()[0] = Ids.key(chip, 0);
    one.ra()[0] = chip;
    one.flux()[0] = flux;
    return new ChipBody(
        ChipRows.of(one, Chips.setOf(List.of(chip))), GivenCoverage.NONE, List.of(), false);
  }

  private static ChipBody coverage(int chip, float depth) {
    List<Position> corners =
        List.of(new Position(0, 0), new Position(1, 0), new Position(1, 1), new Position(0, 1));
    Coverage outline = Coverage.of(List.of(new Coverage.Chip(chip, depth, corners)));
    return new ChipBody(
        List.of(),
        new GivenCoverage(outline, List.of(), List.of()),
        Chips.all().stream().boxed().toList(),
        true);
  }

  private static ChipHeading sent(int chip, Optional<UploadReceipt> receipt) {
    Terms terms = new Terms(List.of(), receipt, Optional.empty());
    return new ChipHeading(
        HEADING, 7, false, terms, List.of(chip), Optional.empty(), Optional.empty());
  }
}
