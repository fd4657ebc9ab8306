package skytile.save.raft;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.save.raft.Voters.Node;
import skytile.world.Folders;

/** Entries flow while voters fail. The seed picks the faults; threads pick the timing. */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsTest {
  private static final int ROUNDS = 6;

  @TempDir Path root;

  static LongStream seeds() {
    long first = Long.getLong("skytile.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("skytile.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingAcknowledgedIsLostAndNoTwoVotersDiffer(long seed) throws IOException {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    int[] all = IntStream.range(0, seed % 2 == 0 ? 3 : 5).toArray();
    try (Voters voters = new Voters(root, all.length)) {
      voters.assertNothingLost(all);
      AtomicBoolean running = new AtomicBoolean(true);
      var load =
          CompletableFuture.runAsync(() -> load(voters, running), Thread::startVirtualThread);
      try {
        for (int round = 0; round < ROUNDS; round++) {
          strike(voters, all, random);
          voters.heal();
          goOnIfAsked(voters, all);
          voters.assertNothingLost(all);
        }
      } finally {
        running.set(false);
      }
      load.join();
      voters.assertNothingLost(all);
    }
  }

  /** The copies are of any age, so some are from when the first node was the only voter. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aClusterGrowsAndChangesItsVotersWhileOldCopiesReturn(long seed) throws IOException {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    int[] all = IntStream.range(0, 5).toArray();
    List<Path> copies = new ArrayList<>();
    try (Voters voters = new Voters(root, 1)) {
      voters.assertNothingLost(0);
      voters.list(all);
      voters.stop(0);
      copies.add(copyOf(voters, 0, copies.size()));
      IntStream.of(all).forEach(voters::start);
      for (int round = 0; round < ROUNDS / 2; round++) {
        int[] present = shuffled(all, random).limit(3 + random.nextInt(3)).sorted().toArray();
        voters.changeTo(present);
        voters.assertNothingLost(present);

        voters.stop(all);
        Path older = copies.get(random.nextInt(copies.size()));
        int victim = Integer.parseInt(older.getFileName().toString());
        copies.add(copyOf(voters, random.nextInt(all.length), copies.size()));
        Folders.copy(older, voters.folder(victim));
        IntStream.of(all).filter(_ -> random.nextInt(3) > 0).forEach(voters::reboot);
        for (int id :
            shuffled(all, random).boxed().sorted(comparing(it -> it != victim)).toList()) {
          voters.start(id);
          Voters.rest(Duration.ofMillis(id == victim ? 1500 : random.nextInt(300)));
          String name = "early " + round + " " + id;
          var _ = voters.leading().map(leader -> voters.append(leader, name, 100));
        }
        goOnIfAsked(voters, present);
        voters.assertNothingLost(present);
      }
    }
  }

  /** A voter that missed a go-on may stay away for the next, or come back in between. */
  @ParameterizedTest
  @MethodSource("seeds")
  void nothingAcknowledgedSinceTheLastGoOnIsLost(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    int[] all = {0, 1, 2};
    try (Voters voters = new Voters(root, all.length)) {
      voters.assertNothingLost(all);
      for (int round = 0; round < ROUNDS / 2; round++) {
        int[] order = all;
        for (int outage = 0, outages = 2 + random.nextInt(2); outage < outages; outage++) {
          order = shuffled(all, random).toArray();
          voters.stop(voters.others(-1));
          IntStream.of(all).forEach(voters::reboot);
          if (outage > 0) {
            voters.wipe(order[1]);
          }
          voters.forgive();
          voters.start(order[0]);
          voters.start(order[1]);
          voters.awaitGoOn(order[random.nextInt(2)]);
          for (int left = random.nextInt(4); left > 0; left--) {
            voters.save("after " + round + " " + outage + " " + left, 100);
          }
          voters.assertNothingLost(order[0], order[1]);
        }
        voters.start(order[2]);
        voters.assertNothingLost(all);
      }
    }
  }

  private Path copyOf(Voters voters, int id, int number) throws IOException {
    Path copy = root.resolve("copy-" + number, Integer.toString(id));
    Folders.copy(voters.folder(id), copy);
    return copy;
  }

  private static IntStream shuffled(int[] ids, Random random) {
    List<Integer> list = new ArrayList<>(IntStream.of(ids).boxed().toList());
    Collections.shuffle(list, random);
    return list.stream().mapToInt(it -> it);
  }

  /**
   * An empty voter beside rebooted ones waits for an operator. Only one folder was spoilt, so even
   * then nothing may be lost.
   */
  private static void goOnIfAsked(Voters voters, int[] all) {
    voters.await(
        "every voter to be let in",
        () -> {
          IntStream.of(all)
              .filter(id -> voters.node(id).log().waitingFor().contains("came back without a log"))
              .findAny()
              .ifPresent(id -> voters.goOn(id).exceptionally(_ -> null).join());
          return IntStream.of(all).allMatch(id -> voters.node(id).log().session().isPresent());
        });
  }

  private static void load(Voters voters, AtomicBoolean running) {
    for (int i = 0; running.get(); i++) {
      String name = "e" + i;
      int bytes = i % 20 == 0 ? 500_000 : 100;
      var _ = voters.leading().map(leader -> voters.append(leader, name, bytes));
      Voters.rest(Duration.ofMillis(5));
    }
  }

  /** Cuts links, stops any number of voters, and spoils the folder of one. */
  private void strike(Voters voters, int[] all, Random random) throws IOException {
    int victim = random.nextBoolean() ? voters.leader().id() : random.nextInt(all.length);
    for (int i = random.nextInt(4); i > 0; i--) {
      voters.cut(random.nextInt(all.length), random.nextInt(all.length));
    }
    Voters.rest(Duration.ofMillis(random.nextInt(1200)));
    for (int id : all) {
      Node node = voters.node(id);
      long index = node.copy().lastIndex() - random.nextInt(50);
      if (random.nextInt(3) == 0) {
        node.log().trim(index, node.copy().snapshot(index));
      }
    }
    int[] down = IntStream.of(all).filter(id -> id == victim || random.nextInt(3) == 0).toArray();
    voters.stop(down);
    spoil(voters, victim, random);
    for (int id : down) {
      if (random.nextBoolean()) {
        voters.reboot(id);
      }
      Voters.rest(Duration.ofMillis(random.nextInt(500)));
      voters.start(id);
    }
  }

  private void spoil(Voters voters, int victim, Random random) throws IOException {
    Path older = root.resolve("older-" + victim);
    List<Path> files = Voters.files(voters.folder(victim));
    Path file = files.get(random.nextInt(files.size()));
    switch (random.nextInt(5)) {
      case 0 -> voters.wipe(victim);
      case 1 -> Voters.flip(file, random.nextLong(Files.size(file) + 1));
      case 2 -> Files.delete(file);
      default -> {
        if (Files.exists(older)) {
          Folders.copy(older, voters.folder(victim));
        } else {
          Folders.copy(voters.folder(victim), older);
        }
      }
    }
  }
}
