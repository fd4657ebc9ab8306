package skytile.save.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.GivenUp;
import skytile.save.log.ReplicatedLog;
import skytile.save.rejoin.Verdict.Enter;
import skytile.save.rejoin.Verdict.Grounds;
import skytile.save.rejoin.VoterReport.Role;

class GuardTest {
  private static final String FOLDER = "folder";
  private static final List<Voter> THREE = voters(0, 1, 2);
  private static final LogPosition OLD = new LogPosition(4, 10);
  private static final LogPosition NEW = new LogPosition(5, 20);
  private static final LogStanding OWN = standing(0, OLD, THREE);
  private static final LogStanding EMPTY = standing(0, LogPosition.NONE, THREE);
  private static final HighWaterMark MARK = new HighWaterMark(FOLDER, 1, 6, OLD, OLD, 0, 0);

  private static List<Voter> voters(int... ids) {
    return IntStream.of(ids).mapToObj(id -> new Voter(id, "h" + id, 2)).toList();
  }

  private static LogStanding standing(int node, LogPosition log, List<Voter> voters) {
    return standing(node, log.term(), log, LogPosition.NONE, voters);
  }

  private static LogStanding standing(
      int node, long term, LogPosition log, LogPosition commitBound, List<Voter> voters) {
    return new LogStanding(
        node, term, log, commitBound, voters, 1, false, false, Optional.empty(), List.of());
  }

  private static VoterReport follower(int node, LogPosition log) {
    return new VoterReport(standing(node, log, THREE), Role.FOLLOWER, 1);
  }

  private static Guard guard(LogStanding own, HighWaterMark highWater, List<VoterReport> reports) {
    return new Guard(own, highWater, reports, List.of(), new Random(1));
  }

  private static Verdict decide(LogStanding own, HighWaterMark highWater, VoterReport... reports) {
    return guard(own, highWater, List.of(reports)).decide(FOLDER, Optional.empty());
  }

  private static void assertWaits(Verdict verdict, String words) {
    assertThat(verdict)
        .isInstanceOfSatisfying(Verdict.Wait.class, it -> assertThat(it.reason()).contains(words));
  }

  @Test
  void aMajorityCannotVouchButAllTheOthersCan() {
    assertWaits(decide(OWN, HighWaterMark.NONE, follower(1, OLD)), "node 2 (h2)");
    assertThat(decide(OWN, HighWaterMark.NONE, follower(1, OLD), follower(2, NEW)))
        .isEqualTo(new Enter(Grounds.ALL_VOUCHED, 5, NEW, 2, THREE, List.of(), false));
  }

  @Test
  void anEntryThatTheOthersCommittedIsTheCommitBound() {
    Guard guard =
        guard(
            EMPTY,
            HighWaterMark.NONE,
            List.of(new VoterReport(standing(1, OLD, THREE), Role.LEADER, 7)));
    assertThat(guard.leader()).hasValue(1);
    assertThat(guard.decide(FOLDER, Optional.of(NEW)))
        .isEqualTo(new Enter(Grounds.OTHERS_WENT_ON, 5, NEW, 8, THREE, List.of(), false));
  }

  @Test
  void aMarkLetsInOnlyTheVeryFolderThatItWasKeptFor() {
    assertThat(decide(OWN, MARK))
        .isEqualTo(
            new Enter(Grounds.ONLY_THE_PROCESS_RESTARTED, 6, OLD, 2, THREE, List.of(), false));
    assertWaits(decide(OWN, new HighWaterMark("a copy", 1, 6, OLD, OLD, 0, 0)), "cannot prove");
    assertWaits(decide(OWN, new HighWaterMark(FOLDER, 0, 6, OLD, OLD, 0, 0)), "cannot prove");
    assertWaits(decide(OWN, new HighWaterMark(FOLDER, 1, 6, NEW, OLD, 0, 0)), "cannot prove");
    assertWaits(
        decide(OWN, MARK, new VoterReport(standing(1, OLD, THREE), Role.FOLLOWER, 2)), "node 2");
  }

  @Test
  void aMarkThatIsAheadOfItsFolderStillBoundsThePromises() {
    assertThat(decide(OWN, new HighWaterMark(FOLDER, 2, 6, OLD, OLD, 0, 0)))
        .isEqualTo(
            new Enter(Grounds.ONLY_THE_PROCESS_RESTARTED, 6, OLD, 3, THREE, List.of(), false));
  }

  @Test
  void aLogThatReadsShortTakesItsMarkAsTheCommitBoundOnceAPeerCanRefillIt() {
    HighWaterMark highWater = new HighWaterMark(FOLDER, 1, 6, NEW, OLD, 0, 0);
    assertWaits(decide(OWN, highWater, follower(1, OLD)), "cannot prove");
    assertThat(decide(OWN, highWater, follower(1, NEW)))
        .isEqualTo(
            new Enter(Grounds.ONLY_THE_PROCESS_RESTARTED, 6, NEW, 2, THREE, List.of(), false));
  }

  private enum Return {
    RUNNING,
    REBOOTED,
    UNREADABLE,
    EMPTY,
    EMPTY_WITH_MARK,
    FOUNDED_AGAIN,
    OLDER_COPY;

    /** A voter that had acknowledged so much, as it reports itself on coming back this way. */
    LogStanding of(int node, LogPosition held) {
      LogPosition log =
          switch (this) {
            case RUNNING, REBOOTED -> held;
            case UNREADABLE, OLDER_COPY -> OLD;
            case EMPTY, EMPTY_WITH_MARK -> LogPosition.NONE;
            case FOUNDED_AGAIN -> LogPosition.FOUNDING;
          };
      boolean proved = this == RUNNING || this == EMPTY_WITH_MARK;
      return new LogStanding(
          node,
          log.term(),
          log,
          LogPosition.NONE,
          THREE,
          log.isBelow(OLD) ? 0 : 1,
          this == UNREADABLE,
          false,
          Optional.of(held).filter(_ -> proved),
          List.of());
    }
  }

  private static Verdict afterTwoAcknowledged(int asker, Return... how) {
    List<LogStanding> all = List.of(how[0].of(0, NEW), how[1].of(1, NEW), how[2].of(2, OLD));
    return decide(
        all.get(asker),
        HighWaterMark.NONE,
        all.stream()
            .filter(it -> it.node() != asker)
            .map(it -> new VoterReport(it, Role.OUTSIDE, 0))
            .toArray(VoterReport[]::new));
  }

  /** An old copy looks like a voter's own disk, so one beside another fault is the stated limit. */
  @Test
  void whatTwoVotersAcknowledgedIsNeverGivenUpWithoutAnOperator() {
    Set<Return> blank = EnumSet.of(Return.EMPTY, Return.FOUNDED_AGAIN);
    for (Return first : Return.values()) {
      for (Return second : EnumSet.complementOf(EnumSet.of(Return.OLDER_COPY))) {
        boolean detectable = first != Return.OLDER_COPY || blank.contains(second);
        for (Return third : List.of(Return.RUNNING, Return.REBOOTED)) {
          for (int asker = 0; asker < 3 && detectable; asker++) {
            if (afterTwoAcknowledged(asker, first, second, third) instanceof Enter in) {
              assertThat(in.commitBound()).as("%s, %s, %s", first, second, third).isEqualTo(NEW);
            }
          }
        }
      }
    }
  }

  @Test
  void oneFaultAmongVotersThatCanVouchNeedsNoOperator() {
    List<Return[]> mended =
        List.of(
            new Return[] {Return.REBOOTED, Return.REBOOTED, Return.REBOOTED},
            new Return[] {Return.UNREADABLE, Return.REBOOTED, Return.REBOOTED},
            new Return[] {Return.EMPTY, Return.RUNNING, Return.RUNNING},
            new Return[] {Return.EMPTY_WITH_MARK, Return.REBOOTED, Return.REBOOTED});
    for (Return[] how : mended) {
      assertThat(afterTwoAcknowledged(0, how))
          .isInstanceOfSatisfying(Enter.class, in -> assertThat(in.commitBound()).isEqualTo(NEW));
    }
  }

  @Test
  void aNewClusterSaysWhatItsFirstVotersStillNeed() {
    LogStanding founded = Return.FOUNDED_AGAIN.of(0, OLD);
    VoterReport second = new VoterReport(Return.FOUNDED_AGAIN.of(1, OLD), Role.OUTSIDE, 0);
    VoterReport unfounded = new VoterReport(Return.EMPTY.of(2, OLD), Role.OUTSIDE, 0);

    assertWaits(decide(founded, HighWaterMark.NONE, second), "all of its first voters");
    assertWaits(
        decide(founded, HighWaterMark.NONE, second, unfounded),
        "node 2 (h2) has no log. Stop it, run `skytile cluster found`");
  }

  @Test
  void emptyVotersNeverFoundACluster() {
    VoterReport[] empty = {follower(1, LogPosition.NONE), follower(2, LogPosition.NONE)};
    assertWaits(decide(EMPTY, HighWaterMark.NONE, empty), "no voter has a log");
    assertWaits(
        guard(EMPTY, HighWaterMark.NONE, List.of(empty)).overrule(GivenUp.NOBODY), "any log");
  }

  @Test
  void notEvenTheOperatorPassesOverAnUnreadLogThatMayHoldWhatTheOthersLack() {
    LogStanding unread =
        new LogStanding(
            0, 5, OLD, LogPosition.NONE, THREE, 1, true, true, Optional.empty(), List.of());
    VoterReport shortened = new VoterReport(standing(1, 5, OLD, NEW, THREE), Role.OUTSIDE, 0);
    assertWaits(
        guard(unread, HighWaterMark.NONE, List.of(shortened, follower(2, OLD)))
            .overrule(GivenUp.NOBODY),
        "reads of the log of node 0");
    assertThat(
            guard(unread, HighWaterMark.NONE, List.of(shortened, follower(2, NEW)))
                .overrule(GivenUp.NOBODY))
        .isInstanceOf(Enter.class);
  }

  @Test
  void theOperatorMustNameTheSilentVoter() {
    Guard guard = guard(OWN, HighWaterMark.NONE, List.of(follower(1, OLD)));
    assertWaits(guard.overrule(GivenUp.NOBODY), "add --without 2");
    assertWaits(guard.overrule(GivenUp.of(1, 7)), "node 2 did not answer");
    assertThat(guard.overrule(GivenUp.of(2))).isInstanceOf(Enter.class);
  }

  @Test
  void aCommitBoundThatNoLogReachesStopsAllButTheOperator() {
    VoterReport knows = new VoterReport(standing(1, 5, OLD, NEW, THREE), Role.OUTSIDE, 0);
    Guard guard = guard(OWN, HighWaterMark.NONE, List.of(knows, follower(2, OLD)));
    assertWaits(guard.decide(FOLDER, Optional.empty()), "once reached " + NEW);
    Enter order = (Enter) guard.overrule(GivenUp.NOBODY);
    assertThat(order)
        .isEqualTo(new Enter(Grounds.OPERATOR, order.term(), OLD, 2, THREE, order.breaks(), false));
    assertThat(ReplicatedLog.goOns(order.term())).isOne();
    assertThat(order.breaks()).singleElement().matches(Descent.Break::ordered);
    assertThat(((Enter) guard.overrule(GivenUp.NOBODY)).term()).isNotEqualTo(order.term());
    assertThat(guard.obey(order)).hasValue(order);
    assertThat(
            guard(
                    OWN,
                    HighWaterMark.NONE,
                    List.of(follower(1, new LogPosition(order.term() + 1, 30))))
                .obey(order))
        .isEmpty();
  }

  /** The voter that gave the order answers nobody while it starts Raft. */
  @Test
  void anEmptyVoterThatHearsNobodyTakesTheVotersFromTheOrder() {
    Enter order = new Enter(Grounds.OPERATOR, 99, NEW, 2, voters(0, 3, 4), List.of(), false);
    assertThat(guard(EMPTY, HighWaterMark.NONE, List.of()).obey(order)).hasValue(order);
  }

  @Test
  void theVotersAreThoseOfTheBestLog() {
    VoterReport grown = new VoterReport(standing(1, NEW, voters(0, 1, 3)), Role.FOLLOWER, 0);
    assertWaits(decide(OWN, HighWaterMark.NONE, grown, follower(2, OLD)), "node 3");
    LogStanding without = standing(1, NEW, voters(1, 2, 3));
    assertThat(decide(OWN, MARK, new VoterReport(without, Role.FOLLOWER, 0)))
        .isEqualTo(new Verdict.Idle(false, false));
    assertThat(decide(OWN, MARK, new VoterReport(without, Role.LEADER_WITHOUT_ASKER, 0)))
        .isEqualTo(new Verdict.Idle(true, false));
  }

  /** Some other voter was promised a term and an entry. Who answers, and with what, is chance. */
  @Test
  void whoeverIsLetInKeepsItsOldPromises() {
    int entered = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      List<Voter> voters = random.nextBoolean() ? THREE : voters(0, 1, 2, 3, 4);
      LogPosition promised = position(random);
      long term = promised.term() + random.nextInt(3);
      int witness = 1 + random.nextInt(voters.size() - 1);
      List<VoterReport> reports = new ArrayList<>();
      for (int node = 1; node < voters.size(); node++) {
        LogStanding standing =
            node != witness
                ? standing(node, position(random), voters)
                : random.nextBoolean()
                    ? standing(node, term, promised, LogPosition.NONE, voters)
                    : standing(node, term, position(random), promised, voters);
        if (random.nextInt(4) > 0) {
          reports.add(new VoterReport(standing, Role.FOLLOWER, 0));
        }
      }
      LogStanding own =
          standing(0, random.nextBoolean() ? LogPosition.NONE : position(random), voters);
      HighWaterMark highWater =
          random.nextBoolean()
              ? HighWaterMark.NONE
              : new HighWaterMark(FOLDER, 1, term, promised, LogPosition.NONE, 0, 0);
      Guard guard = guard(own, highWater, reports);
      if (guard.decide(FOLDER, Optional.empty()) instanceof Enter in) {
        entered++;
        assertThat(in.term()).as("seed " + seed).isGreaterThanOrEqualTo(term);
        assertThat(in.commitBound().max(own.log()))
            .as("seed " + seed)
            .isGreaterThanOrEqualTo(promised);
      }
    }
    assertThat(entered).isBetween(5000, 15_000);
  }

  private static LogPosition position(Random random) {
    return new LogPosition(1 + random.nextInt(4), random.nextInt(20));
  }
}
