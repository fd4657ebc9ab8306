package skytile.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.world.DirectLinks;
import skytile.world.Futures;
import skytile.world.ManualClock;

class WarmLinksTest {
  private static final List<Member> MEMBERS =
      List.of(new Member(0, "0", 7400, "a", true), new Member(1, "1", 7400, "b", true));
  private static final long WHOLE_BYTES = 127 * (64L << 10);

  private final ManualClock clock = new ManualClock();
  private Duration trip = Duration.ofMillis(150);
  private long nanosAByte = 8;
  private long freeNanos = clock.nanoTime();
  private long ballastBytes;
  private boolean isCut;

  WarmLinksTest() {
    DirectLinks network = new DirectLinks();
    Peers own = new Peers(0, MEMBERS, clock, network.of(0));
    Peers other = new Peers(1, MEMBERS, clock, network.of(1));
    other.handle(Peers.Ping.class, _ -> isCut ? Futures.unavailable("cut") : carry(0));
    other.handle(WarmLinks.Ballast.class, piece -> carry(piece.bytes().length));
    own.distances().start();
    WarmLinks links = new WarmLinks(clock, own);
    clock.every(Timeouts.LATE, () -> links.keep(List.of(0, 1)));
  }

  @Test
  void eachConnectionToAnotherSiteCarriesBallastOnce() {
    clock.advance(Duration.ofMinutes(1));
    assertThat(ballastBytes).isEqualTo(WHOLE_BYTES);

    isCut = true;
    clock.advance(Duration.ofMinutes(1));
    isCut = false;
    clock.advance(Duration.ofMinutes(1));
    assertThat(ballastBytes).isEqualTo(2 * WHOLE_BYTES);
  }

  @Test
  void aNarrowLinkIsBusyWithItForUnderThreeSeconds() {
    nanosAByte = 4000;
    clock.advance(Duration.ofMinutes(1));
    assertThat(Duration.ofNanos(ballastBytes * nanosAByte)).isBetween(trip, Duration.ofSeconds(3));
  }

  @Test
  void noneIsSentWithinASite() {
    trip = Duration.ofMillis(1);
    clock.advance(Duration.ofMinutes(1));
    assertThat(ballastBytes).isZero();
  }

  private CompletableFuture<Boolean> carry(int bytes) {
    ballastBytes += bytes;
    freeNanos = Math.max(freeNanos, clock.nanoTime()) + bytes * nanosAByte;
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    clock.schedule(trip.plusNanos(freeNanos - clock.nanoTime()), () -> reply.complete(true));
    return reply;
  }
}
