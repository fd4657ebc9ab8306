package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;

class StoredHitsTest {
  private static final Span.Key SPAN =
      new Span.Key(1, 1, Recipe.of(Recipe.NEWEST), ListScope.ALL, "");

  /** It has room for forty sheets. */
  private final StoredHits hits = new StoredHits(() -> true, () -> 0, 1_010_000, 1 << 20);

  @Test
  void aReplayPushesOutNoneOfTheLatestLiveSheets() {
    IntStream.range(0, 100).forEach(sheet -> add(sheet, true));
    assertThat(IntStream.range(0, 100).filter(this::has)).hasSize(40);

    IntStream.range(100, 1000).forEach(sheet -> add(sheet, false));

    assertThat(IntStream.range(80, 100)).allMatch(this::has);
    assertThat(IntStream.range(0, 1000).filter(this::has)).hasSize(40);
  }

  private void add(int sheet, boolean isLive) {
    long[] ids = LongStream.range(0, 1000).toArray();
    hits.of(key(sheet), new Sheet(new AlertKeys(ids, ids, new int[1000]), null, false), isLive);
  }

  private boolean has(int sheet) {
    return hits.find(key(sheet)) != null;
  }

  private static Sheet.Key key(int sheet) {
    return new Sheet.Key(SPAN, sheet, 0);
  }
}
