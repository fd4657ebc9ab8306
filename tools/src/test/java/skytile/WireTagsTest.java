package skytile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Request;
import skytile.wire.Tag;
import skytile.wire.Wire;

/**
 * A tag is the name in the source unless {@link Tag} gives another, and a reader skips one that it
 * does not know. So a careless rename would compile, and then read stored values as missing.
 */
class WireTagsTest {
  private static final Path LIST = Path.of("tools/src/test/resources/skytile/wire-tags.txt");

  /** What is encoded by itself, and is not a request or a reply. */
  private static final List<String> ROOTS =
      List.of(
          """
          exposure.ExposureFile$PackedRows exposure.ExposureFile$PackedDecision save.raft.LogSnapshot
          save.raft.LogFolder$Owner save.raft.Roster$Stored save.rejoin.HighWaterMark save.ledger.LogEntry
          save.ledger.Ledger$Snapshot save.ledger.Register$Rows save.ledger.FoundingBulk store.manifest.Manifest store.manifest.FlushList
          store.layer.PackedRun$Footer save.register.PageFile$Index save.register.PageFile$Heads save.register.PageFile$Details serve.backup.BackupContents serve.backup.RunRoutes$RunsOnOffer
          heads.HeadFile$Directory store.objects.StretchFile$Footer archive.CopyGoal archive.Increment$IncrementRows
          serve.coordinator.CommitCopy save.consumers.GroupDoubt
          serve.backup.BackupRoutes$Head serve.backup.BackupRoutes$Curves serve.backup.BackupRoutes$Visits
          serve.backup.BackupRoutes$RegisterRows serve.topics.CountBackups$CountPages serve.topics.MirrorTopics$Kept
          exposure.DecisionOffsets$CodedDecision publish.feed.FeedNews publish.feed.FileHead serve.feed.HttpUpstream$KnownNodes\
          """
              .split("\\s"));

  private final Set<Type> seen = new HashSet<>();
  private final Set<String> lines = new TreeSet<>();

  @Test
  void everyTagThatIsStoredOrSentIsOnTheList() throws IOException, ClassNotFoundException {
    for (String root : ROOTS) {
      visit(Class.forName("skytile." + root));
    }
    for (JavaClass type : PackageOrderTest.SOURCE) {
      if (type.isRecord() && type.isAssignableTo(Request.class)) {
        visit(type.reflect());
        Arrays.stream(type.reflect().getGenericInterfaces()).forEach(this::visit);
      }
    }
    Path found = Files.write(Path.of("tools/target/wire-tags.txt"), lines);
    assertThat(found)
        .as("keep a released tag with @Tag. For an addition, copy %s to %s", found, LIST)
        .hasSameTextualContentAs(LIST);
  }

  private void visit(Type type) {
    if (!seen.add(type)) {
      return;
    }
    switch (type) {
      case ParameterizedType generic ->
          Arrays.stream(generic.getActualTypeArguments()).forEach(this::visit);
      case Class<?> c when c.isRecord() -> {
        add(c, Arrays.stream(c.getRecordComponents()).map(WireTagsTest::tagOf));
        Arrays.stream(c.getRecordComponents()).forEach(each -> visit(each.getGenericType()));
      }
      case Class<?> c when c.isEnum() ->
          add(c, Arrays.stream(c.getEnumConstants()).map(each -> ((Enum<?>) each).name()));
      case Class<?> c when c.isSealed() -> {
        add(c, Arrays.stream(c.getPermittedSubclasses()).map(Wire::tagOf));
        Arrays.stream(c.getPermittedSubclasses()).forEach(this::visit);
      }
      default -> {}
    }
  }

  private void add(Class<?> type, Stream<String> tags) {
    lines.add(Wire.tagOf(type) + tags.sorted().collect(joining(" ", "(", ")")));
  }

  private static String tagOf(RecordComponent component) {
    Tag tag = component.getAccessor().getAnnotation(Tag.class);
    return tag == null ? component.getName() : tag.value();
  }
}
