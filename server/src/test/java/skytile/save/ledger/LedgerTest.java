package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.DecisionHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;

/**
 * At the feature level of release 3, whose entries must apply as they did, and where the rule is
 * the same also at the newest. See {@link EditionsTest}.
 */
class LedgerTest {
  private static final DecisionHash DECIDED = new DecisionHash(11, 12);
  private static final Stored ONE_OBJECT = Stored.inline(new byte[Long.BYTES]);

  private Ledger ledger = founded(1);

  private static Ledger founded(int level) {
    Ledger ledger = new Ledger();
    ledger.found(
        new Command.Found(
            Placement.found(new Charter(10, 2, 4, 1), List.of(new Member(0, "a", 1, "", true)))
                .withFeatureLevel(level),
            Optional.empty()),
        List.of());
    return ledger;
  }

  private static Command.Save save(long id, long previous, double mjd, boolean jump) {
    ContentHash hash = new ContentHash(id, (long) mjd);
    return new Command.Save(
        new ExposureRecord(id, mjd, Band.R, 1, hash, new Footprint(0, 0, 0), 1), previous, jump, 2);
  }

  private static Command.Decide decide(long after, long through) {
    return new Command.Decide(
        after,
        through,
        0,
        2,
        Optional.empty(),
        new int[] {Long.BYTES},
        List.of(DECIDED),
        new int[] {1},
        Optional.empty());
  }

  private Admission apply(Command.Save save) {
    Admission admission = ledger.refusal(save).orElse(new Admission.Saved(Optional.empty()));
    ledger.save(save, ONE_OBJECT);
    return admission;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FeatureLevel.OWN})
  void refusalsComeInTheDocumentedOrder(int level) {
    ledger = founded(level);
    assertThat(apply(save(5_000_000, 0, 61_000, false))).isInstanceOf(Admission.Saved.class);
    assertThat(apply(save(5_000_002, 5_000_000, 61_000, false)))
        .isInstanceOf(Admission.Saved.class);

    assertThat(apply(save(5_000_000, 7, 61_000, false))).isInstanceOf(Admission.AlreadySaved.class);
    assertThat(apply(save(5_000_000, 0, 61_001, false))).isInstanceOf(Admission.Conflict.class);
    assertThat(apply(save(5_000_001, 5_000_000, 61_000, false)))
        .isInstanceOf(Admission.Conflict.class);
    assertThat(apply(save(7_000_000, 5_000_009, 61_000, false)))
        .isInstanceOf(Admission.Conflict.class);
    assertThat(apply(save(5_000_003, 5_000_002, 60_999, false)))
        .isInstanceOf(Admission.Conflict.class);
    assertThat(apply(save(5_000_004, 5_000_003, 61_000, false)))
        .isEqualTo(new Admission.TooEarly(5_000_002));
    assertThat(apply(save(7_000_000, 5_000_002, 60_999, true)))
        .isEqualTo(new Admission.Backlogged(2, 2));

    ledger.decide(decide(0, 5_000_000), ONE_OBJECT);
    ledger.publish(new Command.Publish(5_000_000, List.of()));
    assertThat(apply(save(7_000_000, 5_000_002, 60_999, true))).isInstanceOf(Admission.Saved.class);
    assertThat(ledger.watermarks()).isEqualTo(new Watermarks(7_000_000, 5_000_000, 5_000_000, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FeatureLevel.OWN})
  void onlyTheFirstDecisionCountsAndOnlyInOrder(int level) {
    ledger = founded(level);
    apply(save(1, 0, 61_000, false));
    apply(save(2, 1, 61_000, false));
    Stored late = Stored.inline(new byte[2 * Long.BYTES]);

    ledger.decide(decide(1, 2), ONE_OBJECT);
    ledger.decide(decide(0, 1), ONE_OBJECT);
    ledger.decide(decide(0, 2), late);

    assertThat(ledger.held(0, 2, 9, 9))
        .extracting(HeldExposure::decision)
        .containsExactly(
            Optional.of(new HeldExposure.Part(ONE_OBJECT.payload(), 0, Long.BYTES)),
            Optional.empty());
  }

  @Test
  void aDecisionFixesTheRecipeUnlessItIsOfFormat1() {
    apply(save(1, 0, 61_000, false));
    apply(save(2, 1, 61_000, false));

    ledger.decide(
        new Command.Decide(
            0, 1, 0, 0, Optional.empty(), new int[0], List.of(), new int[0], Optional.empty()),
        new Stored(new Payload.InLog(new long[] {1}, Long.BYTES), List.of()));
    ledger.decide(
        new Command.Decide(
            1,
            2,
            0,
            7,
            Optional.empty(),
            new int[] {Long.BYTES},
            List.of(DECIDED),
            new int[0],
            Optional.empty()),
        ONE_OBJECT);

    List<ExposureRecord> rows = ledger.register().between(0, 2, 9);
    assertThat(rows).extracting(ExposureRecord::recipe).containsExactly(1, 7);
    assertThat(rows)
        .extracting(ExposureRecord::decision)
        .containsExactly(Optional.empty(), Optional.of(DECIDED));
    assertThat(ledger.held(0, 2, 9, 9)).extracting(HeldExposure::exposure).isEqualTo(rows);
    assertThat(ledger.register().digestAsOf(2))
        .contains(HistoryDigest.origin(2).then(rows.get(0)).then(rows.get(1)));
  }

  @Test
  void onlyDecidedExposuresHaveDigestsAndASnapshotGivesTheSame() {
    Command.Save first = save(3, 0, 61_000, false);
    apply(first);
    apply(save(7, 3, 61_001, false));
    ledger.decide(decide(0, 3), ONE_OBJECT);
    HistoryDigest digest =
        HistoryDigest.origin(2).then(first.exposure().decided(2, DECIDED, OptionalInt.of(1)));
    Ledger restarted = new Ledger(ledger.snapshot().orElseThrow());

    for (Register register : List.of(ledger.register(), restarted.register())) {
      assertThat(register.digestAsOf(2)).contains(HistoryDigest.origin(2));
      assertThat(register.digestAsOf(3)).contains(digest);
      assertThat(register.digestAsOf(4)).isEmpty();
      assertThat(register.decided(RowQuery.between(0, 9, 9)))
          .containsExactly(
              new DecidedExposure(first.exposure().decided(2, DECIDED, OptionalInt.of(1)), digest));
    }
  }

  @Test
  void aSealCountsOnlyAfterExactlyItsOwnChunks() {
    byte[] payload = new byte[3 * LogEntry.CHUNK_BYTES - 5];
    new SplittableRandom(1).nextBytes(payload);
    List<byte[]> one = LogEntry.cut(1, new Command.Trim(1), payload);
    List<byte[]> other = LogEntry.cut(2, new Command.Trim(2), payload);

    assertThat(assemble(one.get(0), one.get(2))).isEmpty();
    assertThat(assemble(one.get(1), one.get(0), one.get(2))).isEmpty();
    assertThat(assemble(one.get(0), one.get(1), other.get(2), one.get(2))).isEmpty();
    assertThat(assemble(one.get(0), other.get(0), other.get(1), other.get(2)))
        .singleElement()
        .satisfies(
            whole -> {
              assertThat(whole.command()).isEqualTo(new Command.Trim(2));
              assertThat(whole.bytes()).isEqualTo(payload);
            });
  }

  private static List<ChunkAssembler.Sealed> assemble(byte[]... entries) {
    ChunkAssembler assembler = new ChunkAssembler();
    List<ChunkAssembler.Sealed> commands = new ArrayList<>();
    for (int index = 0; index < entries.length; index++) {
      assembler.add(index, LogEntry.read(LogEntry.class, entries[index])).ifPresent(commands::add);
    }
    return commands;
  }
}
