package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.serve.backup.BackupContents;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;
import skytile.world.SimulatedDisk;

class SurveyDeclarationsTest {
  private static final ClusterMap MAP =
      Placement.found(new Charter(10, 2, 4, 1), List.of(new Member(0, "a", 1, "", true)))
          .withFeatureLevel(FeatureLevel.TIMELINES);

  @Test
  void onlyWhatBearsOnAnUploadMakesItStartAgain() {
    Random random = new Random(2);
    SurveyDeclarations all = SurveyDeclarations.NONE;
    for (long number = 1; number <= 2000; number++) {
      String kind = List.of("camera", "units", "group", "topic", "topic").get(random.nextInt(5));
      boolean bears = kind.equals("camera") || kind.equals("units");
      Optional<String> document =
          Optional.of("x".repeat(random.nextInt(9000))).filter(_ -> bears || random.nextBoolean());
      Terms terms = Terms.NONE.under(all);
      all = all.plus(new LoggedDeclaration(number, 0, kind, "n" + random.nextInt(3), document));

      assertThat(terms.areOutdatedBy(all)).as("change %s, of a %s", number, kind).isEqualTo(bears);
    }
  }

  @Test
  void throughAnyChangesTheLastOfEachNameStandsAndAllStayBounded() {
    Random random = new Random(1);
    SurveyDeclarations all = SurveyDeclarations.NONE;
    Map<String, LoggedDeclaration> model = new HashMap<>();
    for (long number = 1; number <= 2000; number++) {
      String name = "n" + random.nextInt(30);
      Optional<String> document =
          Optional.of("x".repeat(random.nextInt(9000))).filter(_ -> random.nextInt(3) > 0);
      LoggedDeclaration next = new LoggedDeclaration(number, 0, "topic", name, document);
      all = all.plus(next);
      model.compute(name, (_, _) -> document.isPresent() ? next : null);

      assertThat(all.last()).isEqualTo(number);
      assertThat(all.of("topic")).containsExactlyInAnyOrderElementsOf(model.values());
      assertThat(all.find("topic", name)).isEqualTo(Optional.ofNullable(model.get(name)));
      assertThat(chars(all.changes()) - chars(all.of("topic")))
          .isLessThanOrEqualTo(SurveyDeclarations.MAX_PAST_CHARS);
    }
  }

  @Test
  void aLongDocumentAndOneTooManyAreRefusedButARemovalNever() {
    assertThat(
            SurveyDeclarations.NONE.objection(topic(1, "x".repeat(SurveyDeclarations.MAX_CHARS))))
        .isPresent();
    SurveyDeclarations all = SurveyDeclarations.NONE;
    String document = "x".repeat(120_000);
    while (all.objection(topic(all.last() + 1, document)).isEmpty()) {
      all = all.plus(topic(all.last() + 1, document));
    }
    assertThat(all.last()).isEqualTo(34);
    assertThat(all.objection(new LoggedDeclaration(35, 0, "topic", "n1", Optional.empty())))
        .isEmpty();
  }

  @Test
  void onlyTheNextNumberCountsAndSnapshotsAndRestoresKeepIt() {
    Ledger ledger = new Ledger();
    ledger.found(new Command.Found(MAP, Optional.empty()), List.of());
    List.of(topic(1, "a"), topic(1, "b"), topic(3, "c")).forEach(ledger::declare);
    assertThat(ledger.declarations().changes()).containsExactly(topic(1, "a"));

    byte[] snapshot = LogEntry.versioned(ledger.snapshot().orElseThrow());
    assertThat(new Ledger(LogEntry.read(Ledger.Snapshot.class, snapshot)).declarations())
        .isEqualTo(ledger.declarations());

    SimulatedDisk disk = new SimulatedDisk(1);
    BackupContents bare = BackupContents.empty(MAP.charter());
    bare.with(ledger.outlook().cutAfter(0, Stream.of(), _ -> true)).write(disk);
    byte[] stored = disk.read(BackupContents.FILE).orElseThrow();
    assertThat(Envelope.isInFormat(stored, StoredFormat.NOT_FOR_RELEASE_4)).isTrue();
    BackupContents read =
        BackupContents.read(disk)
            .orElseThrow()
            .forking(new PlannedFork(SurveyTimeline.Cause.RESTORE, false));
    assertThat(read.orderLackedBy(bare)).contains("a declaration of the topic n1");
    Ledger restored = new Ledger();
    restored.found(new Command.Found(MAP, read.base(), read.outlook()), List.of());
    assertThat(restored.declarations()).isEqualTo(ledger.declarations());
  }

  private static LoggedDeclaration topic(long number, String document) {
    return new LoggedDeclaration(number, 0, "topic", "n" + number, Optional.of(document));
  }

  private static int chars(List<LoggedDeclaration> some) {
    return some.stream().mapToInt(LoggedDeclaration::chars).sum();
  }
}
