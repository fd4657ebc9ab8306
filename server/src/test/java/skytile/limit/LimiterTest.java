package skytile.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skytile.limit.Holder.State;
import skytile.world.Await;
import skytile.world.Unavailable;

@Timeout(60)
class LimiterTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  private static final class Client implements Holder {
    final Origin origin;
    volatile State state;
    volatile Limiter.Permit permit;
    volatile boolean isEvicted;
    long waitedNanos;

    Client(String address, State state) {
      String[] both = (address + "/").split("/", -1);
      this.origin = new Origin(both[0], both[1]);
      this.state = state;
    }

    @Override
    public Origin origin() {
      return origin;
    }

    @Override
    public State state() {
      return state;
    }

    @Override
    public long waitedNanos() {
      return waitedNanos;
    }

    @Override
    public void evict() {
      isEvicted = true;
      permit.close();
    }
  }

  private Limiter limiter = new Limiter("things", 1024);

  @Test
  void aFloodGivesWayToOthersAndCutsNobodyBehindAProxy() {
    List<Client> proxied = many(300, "proxy", State.ACTIVE);
    proxied.getFirst().state = State.STALLED;
    List<Client> flood = many(724, "flood", State.ACTIVE);
    assertRefused("flood", 1);
    assertThat(proxied).noneMatch(client -> client.isEvicted);
    proxied.getFirst().state = State.ACTIVE;

    take("proxy", 1);
    take("other", 1);
    assertThat(flood).filteredOn(client -> client.isEvicted).isEqualTo(flood.subList(722, 724));
    assertThat(proxied).noneMatch(client -> client.isEvicted);
  }

  /** Their watchlists do not all fit, and each comes back whenever it is cut or refused. */
  @Test
  void clientsThatKeepComingBackSoonStopEvictingEachOther() {
    for (int seed = 0; seed < 1500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      limiter = new Limiter("things", 1024);
      int addresses = random.nextInt(1, 6);
      int proxied = random.nextInt(1, 4);
      Map<Client, Integer> wanted = new LinkedHashMap<>();
      for (int left = random.nextInt(4, 30); left > 0; left--) {
        Client client =
            new Client(random.nextInt(addresses) + "/" + random.nextInt(proxied), State.ACTIVE);
        client.isEvicted = true;
        wanted.put(client, 1 + random.nextInt(1 << random.nextInt(4, 11)));
      }
      int admitted = 1;
      for (int round = 0; round < 12 && admitted > 0; round++) {
        admitted = 0;
        for (Client client : wanted.keySet().stream().filter(it -> it.isEvicted).toList()) {
          try {
            client.permit = limiter.take(client, wanted.get(client));
            client.isEvicted = false;
            admitted++;
          } catch (Unavailable _) {
            // It asks again in the next round.
          }
        }
      }
      assertThat(admitted).as("seed %s", seed).isZero();
    }
  }

  /** A client that asks again each second while it is out, and stalls until its pause is over. */
  private final class Returner {
    final Client client;
    final int pauseSeconds;
    int seconds;
    int admissions;

    Returner(String address, int pauseSeconds) {
      client = new Client(address, State.ACTIVE);
      client.isEvicted = true;
      this.pauseSeconds = pauseSeconds;
    }

    void tick() {
      seconds = client.isEvicted ? 0 : seconds + 1;
      int waited = seconds < pauseSeconds ? seconds : 0;
      client.waitedNanos = Duration.ofSeconds(waited).toNanos();
      client.state = waited >= 3 ? State.STALLED : State.ACTIVE;
      try {
        if (client.isEvicted) {
          client.permit = limiter.take(client, 1);
          client.isEvicted = false;
          admissions++;
        }
      } catch (Unavailable _) {
        // It asks again.
      }
    }
  }

  /** The crowd never reads, from few addresses or many, or is one broker that reads promptly. */
  @Test
  void aSlowReaderGetsThroughItsFirstPauseAmongClientsThatKeepComingBack() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      limiter = new Limiter("things", 20);
      int addresses = List.of(1, 7, 30).get(seed % 3);
      List<Returner> all = new ArrayList<>();
      for (int each = random.nextInt(21, 31); each > 0; each--) {
        all.add(new Returner("crowd" + each % addresses, seed % 6 == 0 ? 0 : Integer.MAX_VALUE));
      }
      Returner reader = new Returner("reader", random.nextInt(5, 45));
      int arrival = random.nextInt(10, 200);
      for (int second = 0; second < 500; second++) {
        if (second == arrival) {
          all.add(reader);
        }
        Collections.shuffle(all, random);
        all.forEach(Returner::tick);
      }
      assertThat(reader.client.isEvicted).as("seed %s", seed).isFalse();
      assertThat(reader.admissions).as("seed %s", seed).isBetween(1, 3);
    }
  }

  /** The reader comes at any time, even with the crowd, and pauses for up to 55 s. */
  @Test
  void withSparePlacesItIsNeverCutAndNoNewcomerWaitsForThoseThatNeverRead() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      limiter = Limiter.ofReaders("things", 20, 20);
      int addresses = List.of(1, 7, 38).get(seed % 3);
      List<Returner> all = new ArrayList<>();
      for (int each = random.nextInt(21, 39); each > 0; each--) {
        all.add(new Returner("crowd" + each % addresses, Integer.MAX_VALUE));
      }
      Returner reader = new Returner("reader", random.nextInt(5, 55));
      int arrival = seed % 2 == 0 ? 0 : random.nextInt(200);
      for (int second = 0; second < 500; second++) {
        if (second == arrival) {
          all.add(reader);
        }
        Collections.shuffle(all, random);
        all.forEach(Returner::tick);
        if (second % 100 == 99) {
          take("prompt" + second, 1).permit.close();
        }
      }
      assertThat(reader.client.isEvicted).as("seed %s", seed).isFalse();
      assertThat(reader.admissions).as("seed %s", seed).isOne();
    }
  }

  @Test
  void sparePlacesAreBoundedAndNeverLeak() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      limiter = Limiter.ofReaders("things", 10, 12);
      List<Client> open = new ArrayList<>();
      int most = 0;
      for (int step = 0; step < 400; step++) {
        try {
          open.add(take(seed % 2 == 0 ? "proxy/" + step : "host" + step, 1));
        } catch (Unavailable _) {
          assertThat(limiter.used()).isEqualTo(10);
        }
        Client one = open.get(random.nextInt(open.size()));
        switch (random.nextInt(12)) {
          case 0 -> one.evict();
          case 1 -> one.state = State.ACTIVE;
          default -> stall(one, random.nextInt(3, 62));
        }
        open.removeIf(it -> it.isEvicted);
        most = Math.max(most, open.size());
        assertThat(limiter.used()).isLessThanOrEqualTo(Math.min(10, open.size()));
      }
      assertThat(most).as("seed %s", seed).isEqualTo(seed % 2 == 0 ? 18 : 22);
      open.forEach(Client::evict);
      assertThat(limiter.used()).isZero();
    }
  }

  @Test
  void whenTheyAreFullTheLongestStalledGoesAndAReaderGetsAnOrdinaryPlaceBack() {
    limiter = Limiter.ofReaders("things", 1, 2);
    List<Client> all = new ArrayList<>();
    for (int seconds : new int[] {5, 9, 4}) {
      all.add(take("host" + seconds, 1));
      stall(all.getLast(), seconds);
    }
    Client last = take("new", 1);
    assertThat(all).map(it -> it.isEvicted).containsExactly(false, true, false);

    all.getFirst().state = State.ACTIVE;
    last.permit.close();
    assertRefused("another", 1);
  }

  @Test
  void aTruceDelaysNoNewClientAndEndsWithTheCrowding() {
    limiter = new Limiter("things", 4);
    List<Returner> flood =
        IntStream.range(0, 6).mapToObj(it -> new Returner("host" + it, Integer.MAX_VALUE)).toList();
    IntStream.range(0, 100).forEach(_ -> flood.forEach(Returner::tick));
    take("new", 1).permit.close();

    flood.forEach(it -> it.client.permit.close());
    IntStream.range(0, 4).forEach(it -> take("other" + it, 1).state = State.STALLED);
    take("host0", 1);
  }

  @Test
  void aTruceAlsoLapsesOnANodeThatStaysFull() {
    AtomicLong nowNanos = new AtomicLong();
    limiter = new Limiter("things", 4, nowNanos::get);
    List<Client> others = IntStream.range(0, 3).mapToObj(it -> take("host" + it, 1)).toList();
    stall(take("paused once", 1), 20);
    take("new", 1);
    stall(others.getFirst(), 4);

    nowNanos.set(Duration.ofMinutes(4).toNanos());
    assertRefused("paused once", 1);
    nowNanos.set(Duration.ofMinutes(6).toNanos());
    take("paused once", 1);
    assertThat(others.getFirst().isEvicted).isTrue();
  }

  private static void stall(Client client, int seconds) {
    client.state = State.STALLED;
    client.waitedNanos = Duration.ofSeconds(seconds).toNanos();
  }

  @Test
  void theStalledGoFirstEvenIfEachHasAnAddressOfItsOwn() {
    List<Client> proxied = many(300, "proxy", State.ACTIVE);
    List<Client> stalled = IntStream.range(0, 724).mapToObj(i -> take("host" + i, 1)).toList();
    stalled.forEach(client -> client.state = State.STALLED);
    many(100, "proxy", State.ACTIVE);
    many(100, "other", State.ACTIVE);
    assertThat(stalled).filteredOn(client -> client.isEvicted).hasSize(200);
    assertThat(proxied).noneMatch(client -> client.isEvicted);
  }

  @Test
  void atOneAddressTheLongestStalledGivesWay() {
    List<Client> all = many(1024, "proxy", State.ACTIVE);
    assertRefused("proxy", 1);
    for (int at : new int[] {3, 500, 900}) {
      all.get(at).state = State.STALLED;
      all.get(at).waitedNanos = at == 500 ? 9 : 5;
    }
    take("proxy", 1);
    assertThat(all).filteredOn(client -> client.isEvicted).containsExactly(all.get(500));
  }

  @Test
  void aForwardedAddressDividesOnlyItsProxysShare() {
    List<Client> careless = many(1024, "proxy/careless", State.ACTIVE);
    List<Client> good = many(300, "proxy/good", State.ACTIVE);
    assertRefused("proxy/careless", 1);
    assertThat(careless).filteredOn(client -> client.isEvicted).hasSize(300);
    assertThat(good).noneMatch(client -> client.isEvicted);

    limiter = new Limiter("things", 10);
    List<Client> honest = many(5, "honest", State.ACTIVE);
    IntStream.range(0, 5).forEach(i -> take("forger/" + i, 1));
    assertRefused("forger/new", 1);
    assertThat(honest).noneMatch(client -> client.isEvicted);
  }

  @Test
  void aLargeClaimGivesWayToASmallOneAndNotTheOtherWayRound() {
    for (String small : List.of("a", "d")) {
      limiter = new Limiter("bytes", 240);
      List<Client> large = List.of(take("a", 80), take("a", 81), take("a", 79));
      Client little = take(small, 1);
      assertThat(large).filteredOn(client -> client.isEvicted).containsExactly(large.get(1));
      assertRefused("a", 81);
      assertThat(little.isEvicted).isFalse();
    }
  }

  @Test
  void theNodesOwnWorkAlwaysGetsInAndStays() {
    limiter = new Limiter("things", 2);
    List<Client> two = List.of(take("a", 1), take("b", 1));
    limiter.take(Holder.NODE, 1);
    limiter.take(Holder.NODE, 1);
    assertThat(two).allMatch(client -> client.isEvicted);
    assertRefused("c", 1);
  }

  @Test
  void shrinkingEvictsFromTheHeaviest() {
    List<Client> light = many(10, "light", State.ACTIVE);
    many(100, "heavy", State.ACTIVE);
    limiter.resize(40);
    assertThat(limiter.used()).isEqualTo(40);
    assertThat(light).noneMatch(client -> client.isEvicted);
  }

  /** Clients that all come straight back when they are cut stop evicting each other. */
  @Test
  void anyMixSettlesWithinTheCapacity() {
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      int capacity = random.nextInt(5, 60);
      limiter = new Limiter("things", capacity);
      int[] amounts = random.ints(40, 1, random.nextInt(2, 6)).toArray();
      int[] hosts = random.ints(40, 0, 12).toArray();
      Client[] clients = new Client[40];
      int admitted = 1;
      for (int round = 0; admitted > 0; round++) {
        assertThat(round).as("trial %d", trial).isLessThan(50);
        admitted = 0;
        for (int i = 0; i < clients.length; i++) {
          try {
            if (clients[i] == null || clients[i].isEvicted) {
              clients[i] = take(hosts[i] / 3 + "/" + hosts[i] % 3, amounts[i]);
              admitted++;
            }
          } catch (Unavailable refused) {
            clients[i] = null;
          }
          assertThat(limiter.used()).isLessThanOrEqualTo(capacity);
        }
      }
    }
  }

  @Test
  void waitersGoByTheLightestClientThenByRank() throws InterruptedException {
    limiter = new Limiter("bytes", 10);
    Limiter.Permit first = limiter.take(Holder.NODE, 10);
    assertThatThrownBy(() -> limiter.await(Holder.NODE, 1, 0, Duration.ZERO))
        .hasMessageContaining("limit of 10 bytes");
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> waiters = new ArrayList<>();
    for (String who : List.of("heavy 3", "heavy 1", "heavy 2", "light 9")) {
      Holder holder = Holder.pinned(new Origin(who.substring(0, 5), ""));
      Runnable turn =
          () -> {
            try (var _ = limiter.await(holder, 10, Long.parseLong(who.substring(6)), LONG)) {
              order.add(who);
            }
          };
      waiters.add(Thread.ofPlatform().start(turn));
      Await.until(
          "the waiter to queue", () -> waiters.getLast().getState() == Thread.State.TIMED_WAITING);
    }
    assertThat(order).isEmpty();
    first.close();
    for (Thread waiter : waiters) {
      waiter.join();
    }
    assertThat(order).containsExactly("light 9", "heavy 1", "heavy 2", "heavy 3");
  }

  @Test
  void aWaiterEvictsAHolderThatStallsMeanwhile() {
    Client holder = take("a", 1024);
    holder.state = State.PINNED;
    CompletableFuture<Limiter.Permit> waiter =
        CompletableFuture.supplyAsync(
            () -> limiter.await(new Client("a", State.PINNED), 5, 0, LONG));
    assertThat(waiter).isNotDone();
    holder.state = State.STALLED;
    waiter.join();
    assertThat(holder.isEvicted).isTrue();
  }

  @Test
  void jobsStartInOrderAndALargeOneRunsAlone() {
    limiter = new Limiter("jobs", 2);
    List<CompletableFuture<Integer>> started = new ArrayList<>();
    List<CompletableFuture<Integer>> results = new ArrayList<>();
    for (long size : new long[] {0, 1, 99, 1}) {
      results.add(
          limiter.run(
              size,
              0,
              Runnable::run,
              () -> {
                started.add(new CompletableFuture<>());
                return started.getLast();
              }));
    }
    assertThat(started).hasSize(2);
    started.get(0).completeExceptionally(new IllegalStateException());
    assertThat(started).hasSize(2);
    started.get(1).complete(1);
    assertThat(started).hasSize(3);
    started.get(2).complete(2);
    assertThat(started).hasSize(4);
    assertThat(results.get(0)).isCompletedExceptionally();
    assertThat(results.get(2)).isCompletedWithValue(2);
  }

  private void assertRefused(String address, long amount) {
    assertThatThrownBy(() -> take(address, amount)).isInstanceOf(Unavailable.class);
  }

  private List<Client> many(int count, String address, State state) {
    List<Client> clients = IntStream.range(0, count).mapToObj(_ -> take(address, 1)).toList();
    clients.forEach(client -> client.state = state);
    return clients;
  }

  private Client take(String address, long amount) {
    Client client = new Client(address, State.ACTIVE);
    client.permit = limiter.take(client, amount);
    return client;
  }
}
