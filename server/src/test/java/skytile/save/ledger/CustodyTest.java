package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.exposure.Band;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.save.files.FileName;
import skytile.save.files.Receipt;

/** Five nodes, of which 0 to 2 vote and hold the one shard. */
class CustodyTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 5).mapToObj(id -> new Member(id, "a", id, "", true)).toList();
  private static final List<Integer> FIRST = List.of(0, 1, 2);
  private static final FileName MISNAMED = new FileName(FileName.Kind.GROUP, 2, 0, 0);

  private Ledger ledger = new Ledger();

  @BeforeEach
  void found() {
    ledger.found(
        new Command.Found(
            new ClusterMap(1, new Charter(10, 2, 1, 3), MEMBERS, FIRST, List.of(FIRST), 1),
            Optional.empty()),
        List.of());
  }

  @Test
  void aFileNeedsValidReceiptsFromMostVoters() {
    List<Receipt> beforeRejoin = receipts(0, 1);
    ledger.custody().rejoin(1);

    assertThat(List.of(receipts(0), receipts(0, 0), receipts(0, 3, 4), beforeRejoin))
        .noneMatch(few -> save(1, few));
    assertThat(save(1, receipts(0, 1))).isTrue();
    assertThat(decide(1, receipts(2))).isFalse();
    assertThat(decide(1, receipts(1, 2))).isTrue();
  }

  @Test
  void newVotersMustVouchForEveryFileAboveTheMark() {
    save(1, receipts(0, 1));
    List<Receipt> keepers = receipts(3, 4);

    assertThat(allowsVoters(List.of(0, 1, 3), 0, List.of())).isTrue();
    assertThat(allowsVoters(List.of(0, 2, 3), 0, List.of())).isFalse();
    assertThat(allowsVoters(List.of(2, 3, 4), 1, keepers)).isTrue();

    save(2, receipts(1, 2));
    assertThat(allowsVoters(List.of(2, 3, 4), 1, keepers)).as("a file came since").isFalse();
    assertThat(allowsVoters(List.of(2, 3, 4), 2, keepers)).isTrue();

    ledger.custody().rejoin(3);
    assertThat(allowsVoters(List.of(2, 3, 4), 2, keepers)).isFalse();
  }

  @Test
  void aFileWithAHomeNeedsValidReceiptsFromAllItsReplicas() {
    ledger.move(replicas(List.of(2, 3, 4), TileReceipts.NONE));
    List<Receipt> beforeRejoin = receipts(2, 3, 4);
    ledger.custody().rejoin(4);

    assertThat(List.of(receipts(2, 3), receipts(0, 1, 2), beforeRejoin))
        .noneMatch(few -> saveAtHome(1, few));
    assertThat(saveAtHome(1, receipts(2, 3, 4))).isTrue();
    assertThat(allowsVoters(List.of(0, 1), 0, List.of())).as("the voters do not keep it").isTrue();
  }

  @Test
  void aHomeDropsAReplicaOnlyOnceAllThatStayVouchForItsFiles() {
    saveAtHome(1, receipts(0, 1, 2));
    ledger.move(replicas(List.of(0, 1, 2, 3), TileReceipts.NONE));
    List<HomeReceipt> ofNewcomer = List.copyOf(ledger.custody().unvouched(map(), List.of()));
    Receipt newcomer = receipts(3).getFirst();

    assertThat(ofNewcomer).containsExactly(new HomeReceipt(newcomer, 0, 1));
    assertThat(allowsDrop(List.of())).isFalse();
    assertThat(allowsDrop(List.of(new HomeReceipt(newcomer, 0, 0)))).as("too early").isFalse();
    assertThat(allowsDrop(List.of(new HomeReceipt(newcomer, 1, 1)))).as("of shard 1").isFalse();
    assertThat(allowsDrop(ofNewcomer)).isTrue();
    ledger.custody().rejoin(0);
    assertThat(allowsDrop(ofNewcomer)).as("the one that leaves needs none").isTrue();
    ledger.custody().rejoin(1);
    assertThat(allowsDrop(ofNewcomer)).isFalse();
  }

  private boolean saveAtHome(long id, List<Receipt> receipts) {
    FileName name = new FileName(FileName.Kind.ROWS, id, 0, 0);
    ledger.save(command(id), new Stored(new Payload.InFile(name, 10, OptionalInt.of(0)), receipts));
    return ledger.lastSaved() == id;
  }

  private boolean allowsDrop(List<HomeReceipt> homes) {
    ClusterMap next = map().withPlacement(FIRST, List.of(List.of(1, 2, 3)));
    return ledger.allows(new Command.Move(next, TileReceipts.NONE, 0, List.of(), homes));
  }

  @Test
  void theWatermarkNeedsAllReplicasUnlessItSaysThatMostWillDo() {
    publish(1);
    TileReceipts all = tiles(1, 0, 1, 2);

    assertThat(ledger.allows(new Command.RaiseWatermark(all, false, List.of()))).isTrue();
    assertThat(ledger.allows(new Command.RaiseWatermark(tiles(1, 0, 1), false, List.of())))
        .isFalse();
    assertThat(ledger.allows(new Command.RaiseWatermark(tiles(1, 0, 1), true, List.of()))).isTrue();
    assertThat(ledger.allows(new Command.RaiseWatermark(tiles(1, 0, 3, 4), true, List.of())))
        .isFalse();
    assertThat(ledger.allows(new Command.RaiseWatermark(tiles(2, 0, 1, 2), false, List.of())))
        .as("unpublished")
        .isFalse();

    ledger.custody().rejoin(2);
    assertThat(ledger.allows(new Command.RaiseWatermark(all, false, List.of()))).isFalse();

    all = tiles(1, 0, 1, 2);
    ledger.remap(map().withFeatureLevel(1));
    assertThat(ledger.allows(new Command.RaiseWatermark(all, false, List.of())))
        .as("under another map")
        .isFalse();
  }

  @Test
  void aReplicaIsDroppedOnlyIfMostThatStayHaveSyncedUpToTheMark() {
    publish(1);
    publish(2);
    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(2, 0, 1, 2), false, List.of()));
    ledger.move(replicas(List.of(0, 1, 2, 3, 4), TileReceipts.NONE));
    List<Integer> staying = List.of(2, 3, 4);

    assertThat(ledger.custody().files()).isEmpty();
    assertThat(ledger.allows(replicas(staying, tiles(2, 0, 1, 2)))).isFalse();
    assertThat(ledger.allows(replicas(staying, tiles(1, 2, 3, 4)))).isFalse();
    assertThat(ledger.allows(replicas(staying, tiles(2, 2, 3)))).isTrue();
  }

  @Test
  void fromLevel2TwoReplicasOfThreeWillNotDoAmongFiveVoters() {
    publish(1);
    voteWithAllFive();
    assertThat(allowsShortRaise(List.of(), 0, 1)).as("as earlier releases applied it").isTrue();

    ledger.remap(map().withFeatureLevel(FeatureLevel.EDITIONS));
    assertThat(allowsShortRaise(List.of(), 0, 1)).isFalse();
    assertThat(allowsShortRaise(List.of(), 0, 1, 3, 4)).as("voters without the shard").isFalse();
    assertThat(allowsShortRaise(List.of(), 0, 1, 2)).isTrue();
    assertThat(allowsShortRaise(List.of(2), 0, 1)).isTrue();
    assertThat(allowsShortRaise(List.of(1, 2), 0)).isFalse();

    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(1, 0, 1, 2), false, List.of()));
    ledger.move(
        new Command.Move(
            map().withPlacement(map().voters(), List.of(List.of(0, 1, 2, 3))),
            TileReceipts.NONE,
            0,
            List.of()));
    ClusterMap dropped = map().withPlacement(map().voters(), List.of(List.of(0, 1, 3)));
    assertThat(ledger.allows(new Command.Move(dropped, tiles(1, 0, 1, 2), 0, List.of()))).isFalse();
    assertThat(ledger.allows(new Command.Move(dropped, tiles(1, 0, 1, 3), 0, List.of()))).isTrue();
  }

  @Test
  void theNewcomerForANodeThatIsGivenUpHoldsNoFilesBack() {
    publish(1);
    ledger.remap(map().withFeatureLevel(FeatureLevel.EDITIONS));
    ledger.move(replicas(List.of(0, 1, 2, 3), TileReceipts.NONE));

    assertThat(allowsShortRaise(List.of(), 0, 1)).isFalse();
    assertThat(allowsShortRaise(List.of(2), 0, 1)).isTrue();
    assertThat(allowsShortRaise(List.of(2), 0, 3)).isFalse();
  }

  private void voteWithAllFive() {
    ledger.remap(map().withPlacement(List.of(0, 1, 2, 3, 4), map().replicas()));
  }

  private boolean allowsShortRaise(List<Integer> givenUp, Integer... synced) {
    return ledger.allows(new Command.RaiseWatermark(tiles(1, synced), true, givenUp));
  }

  @Test
  void aSnapshotHoldsTheRowsOfEverySavedExposureAndCountsAsTheLedgerDid() {
    publish(1);
    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(1, 0, 1, 2), false, List.of()));
    save(2, receipts(0, 1));
    ledger.save(command(3), Stored.inline(new byte[] {7}));
    List<Receipt> beforeRejoin = receipts(1, 2);
    ledger.custody().rejoin(2);
    Custody.State state = ledger.custody().state();

    ledger =
        new Ledger(
            LogEntry.read(
                Ledger.Snapshot.class, LogEntry.versioned(ledger.snapshot().orElseThrow())));

    assertThat(ledger.custody().state()).isEqualTo(state);
    assertThat(ledger.held(0, 9, 9, 9))
        .extracting(held -> held.detections().bytes())
        .containsExactly(10, 1);
    assertThat(save(4, beforeRejoin)).isFalse();
  }

  @Test
  void rowsOfFormat1KeepTheLogFromBeingCompacted() {
    ledger.save(command(1), new Stored(new Payload.InLog(new long[] {1}, 10), List.of()));

    assertThat(ledger.snapshot()).isEmpty();
  }

  @Test
  void aCutVoidsTheWorkThatWasUnderWay() {
    publish(1);
    publish(2);
    List<Receipt> beforeCut = receipts(0, 1);

    ledger.cut(new Command.Cut(0, 0, 1));
    ledger.publish(new Command.Publish(2, List.of()));

    assertThat(ledger.watermarks()).isEqualTo(new Watermarks(1, 1, 1, 0));
    assertThat(ledger.register().digestAsOf(2)).isEmpty();
    assertThat(ledger.custody().files()).hasSize(2);
    assertThat(save(2, beforeCut)).isFalse();
    assertThat(save(2, receipts(0, 1))).isTrue();
    assertThat(decide(2, receipts(0, 1))).as("a decision from before the cut").isFalse();
  }

  @Test
  void theWatermarkKeepsClearOfAGroupThatRelease5Misnamed() {
    publishWithMisnamedGroup();

    assertThat(LongStream.rangeClosed(1, 6).map(id -> ledger.dueWatermark(id, 0).orElse(0)))
        .containsExactly(1L, 1L, 1L, 1L, 5L, 6L);
    assertThat(ledger.watermarkFrom(2)).hasValue(5);
    assertThat(ledger.hasStranded()).isFalse();
    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(5, 0, 1, 2), false, List.of()));
    assertThat(ledger.deletableThrough()).isEqualTo(5);
    assertThat(ledger.lastStranded()).isEmpty();
  }

  @Test
  void oneThatItsWatermarkHasPassedIsNotDeletedUntilItsExposuresAreSynced() {
    publishWithMisnamedGroup();
    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(3, 0, 1, 2), false, List.of()));
    ledger = new Ledger(ledger.snapshot().orElseThrow());

    assertThat(ledger.deletableThrough()).isEqualTo(1);
    assertThat(ledger.lastStranded()).hasValue(5);
    assertThat(ledger.hasStranded()).isTrue();
    assertThat(ledger.neededFiles().map(Payload.InFile::name)).contains(MISNAMED);
    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(4, 0, 1, 2), false, List.of()));
    assertThat(ledger.deletableThrough()).isEqualTo(1);
    ledger.raiseWatermark(new Command.RaiseWatermark(tiles(5, 0, 1, 2), false, List.of()));
    assertThat(ledger.deletableThrough()).isEqualTo(5);
  }

  @Test
  void theWatermarkDoesNotSplitABatchOfDecisions() {
    publish(1);
    LongStream.of(2, 3).forEach(id -> save(id, receipts(0, 1)));
    decide(3, receipts(0, 1));
    ledger.publish(new Command.Publish(3, List.of()));

    assertThat(ledger.dueWatermark(2, 0)).hasValue(1);
    assertThat(ledger.dueWatermark(3, 0)).hasValue(3);
  }

  /** Exposures 1 to 6, of which 4 and 5 lie in a file that is named for 2. */
  private void publishWithMisnamedGroup() {
    LongStream.of(1, 2, 3).forEach(this::publish);
    for (long id : List.of(4L, 5L)) {
      Payload rows = new Payload.InGroup(new Payload.InFile(MISNAMED, 20), 0, 10);
      ledger.save(command(id), new Stored(rows, receipts(0, 1)));
      decide(id, receipts(0, 1));
    }
    publish(6);
  }

  private void publish(long id) {
    save(id, receipts(0, 1));
    decide(id, receipts(0, 1));
    ledger.publish(new Command.Publish(id, List.of()));
  }

  private static Command.Save command(long id) {
    return new Command.Save(
        ExposureRecord.of(Exposure.blank(id, 61_000, Band.R, 1), 1), id - 1, false, 9);
  }

  private boolean save(long id, List<Receipt> receipts) {
    ledger.save(
        command(id), Stored.inFile(new FileName(FileName.Kind.ROWS, id, 0, 0), 10, receipts));
    return ledger.lastSaved() == id;
  }

  private boolean decide(long id, List<Receipt> receipts) {
    int count = (int) (id - ledger.lastDecided());
    Stored file =
        Stored.inFile(new FileName(FileName.Kind.DECISIONS, id, 0, 0), 10 * count, receipts);
    ledger.decide(
        new Command.Decide(
            id - count,
            id,
            0,
            2,
            Optional.of(file),
            IntStream.range(0, count).map(_ -> 10).toArray(),
            Collections.nCopies(count, new DecisionHash(1, 2)),
            IntStream.range(0, count).map(_ -> 1).toArray(),
            Optional.empty()),
        file);
    return ledger.lastDecided() == id;
  }

  private boolean allowsVoters(List<Integer> voters, long filesKept, List<Receipt> keepers) {
    return ledger.allows(
        new Command.Move(
            map().withPlacement(voters, map().replicas()), TileReceipts.NONE, filesKept, keepers));
  }

  private Command.Move replicas(List<Integer> nodes, TileReceipts tiles) {
    return new Command.Move(map().withPlacement(FIRST, List.of(nodes)), tiles, 0, List.of());
  }

  private TileReceipts tiles(long through, Integer... nodes) {
    return new TileReceipts(
        map().version(),
        through,
        receipts(nodes).stream().map(it -> new TileReceipts.Holder(it, List.of(0))).toList());
  }

  private List<Receipt> receipts(Integer... nodes) {
    return ledger.custody().receiptsOf(List.of(nodes));
  }

  private ClusterMap map() {
    return ledger.map().orElseThrow();
  }
}
