package skytile.publish.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.filter.Screen;
import skytile.filter.Where;
import skytile.publish.range.StreamRange;

class ScreensTest {
  private static final long PUBLISHED = 10_000;
  private static final long OPEN = Long.MAX_VALUE;

  private final Screens screens = new Screens();

  @ParameterizedTest
  @ValueSource(longs = {100, 130, 1000})
  void aCrowdThatReturnsFromOneBreakSharesTheHeadsHoweverLongThatWas(long back) {
    Screens.Use elsewhere = use(5, OPEN);
    List<Screens.Use> first =
        LongStream.range(0, 16).mapToObj(it -> use(PUBLISHED - back + it, OPEN)).toList();
    assertThat(first).allMatch(it -> it.name().isPresent());

    assertThat(use(PUBLISHED - back + 50, OPEN).name()).isEmpty();
    assertThat(first).allMatch(it -> it.name().isEmpty());
    assertThat(elsewhere.name()).isPresent();

    first.forEach(Screens.Use::end);
    assertThat(use(PUBLISHED - back, OPEN).name()).isPresent();
  }

  @Test
  void aReplayHasItsScreenAgainOnceTheCrowdHasLeftOrIsFarBehind() {
    Screens.Use replay = use(1, OPEN);
    List<Screens.Use> crowd = LongStream.range(0, 16).mapToObj(_ -> use(1, OPEN)).toList();
    assertThat(replay.name()).isEmpty();
    crowd.forEach(Screens.Use::end);
    assertThat(replay.name()).isPresent();

    replay.reach(200);
    LongStream.range(0, 40).forEach(_ -> use(1, OPEN));
    assertThat(replay.name()).isPresent();
  }

  @Test
  void replaysThatEndInThePastKeepTheirScreens() {
    assertThat(LongStream.range(1, 40).mapToObj(from -> use(from, PUBLISHED)).toList())
        .allMatch(it -> it.name().isPresent());
  }

  private Screens.Use use(long from, long until) {
    List<Long> ahead =
        LongStream.rangeClosed(from, PUBLISHED).limit(StreamRange.AHEAD).boxed().toList();
    var range =
        new StreamRange(
            from, 0, Optional.empty(), null, until, 1e6, null, null, PUBLISHED, PUBLISHED, ahead);
    var screen = new Screens.Named(Screen.of(Where.parse("flux > " + from)).orElseThrow());
    return screens.use(screen, range, ahead.size() == StreamRange.AHEAD).orElseThrow();
  }
}
