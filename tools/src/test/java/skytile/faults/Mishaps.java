package skytile.faults;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.world.Await;
import skytile.world.Folders;

/** Deals a fault to a cluster of three under load, mends it, and waits until all are well again. */
final class Mishaps {
  enum Kind {
    KILL,
    PAUSE,
    EMPTY_DISK,
    OLDER_DISK,
    ROT_WHILE_RUNNING,
    ROT_WHILE_DOWN,
    /** The others die first, and go on without it: it must have acknowledged nothing alone. */
    LEFT_ALONE
  }

  private static final int NODES = 3;
  private static final int IN_FIRST_ENTRY = 16;
  private static final int HEAD_BYTES = 32;
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final List<String> dealt = new ArrayList<>();
  private final TestCluster cluster;
  private final Observatory observatory;
  private final Path older;
  private final SplittableRandom random;

  /** Takes the copies that later come back as older disks. */
  Mishaps(TestCluster cluster, Observatory observatory, Path older, SplittableRandom random)
      throws Exception {
    this.cluster = cluster;
    this.observatory = observatory;
    this.older = Files.createDirectories(older);
    this.random = random;
    awaitExposures(3);
    for (int node = 0; node < NODES; node++) {
      cluster.pause(node);
      Folders.copy(cluster.dataDir(node), older.resolve("node-" + node));
      cluster.resume(node);
    }
  }

  void deal(Kind kind, boolean toLeader) throws Exception {
    int node = (leader() + (toLeader ? 0 : random.nextInt(1, NODES))) % NODES;
    dealt.add(kind + " of node " + node);
    Thread.sleep(random.nextInt(300));
    switch (kind) {
      case KILL -> cluster.kill(node);
      case PAUSE -> {
        cluster.pause(node);
        awaitExposures(4);
        cluster.resume(node);
      }
      case EMPTY_DISK -> {
        cluster.wipe(node);
        cluster.reboot(node);
      }
      case OLDER_DISK -> {
        cluster.wipe(node);
        Folders.copy(older.resolve("node-" + node), cluster.dataDir(node));
      }
      case ROT_WHILE_RUNNING -> rotWhileRunning(node);
      case ROT_WHILE_DOWN -> {
        cluster.kill(node);
        flipBits(node);
      }
      case LEFT_ALONE -> leaveAlone(node);
    }
    awaitExposures(3);
    cluster.local().startNode(node);
    for (int each = 0; each < NODES; each++) {
      cluster.local().awaitReady(each);
    }
  }

  private void leaveAlone(int node) throws Exception {
    Instant from = Instant.now();
    List<Integer> others = List.of((node + 1) % NODES, (node + 2) % NODES);
    for (int other : others) {
      cluster.kill(other);
    }
    Thread.sleep(1500);
    cluster.kill(node);
    for (int other : others) {
      cluster.restart(other);
    }
    observatory.outage(from, Instant.now());
  }

  /**
   * The node must find the rot in its log by itself. Until then it is a fault that still stands, so
   * one more bit is flipped where it is sure to matter, and watched until it is gone.
   */
  private void rotWhileRunning(int node) throws Exception {
    flipBits(node);
    Path log = cluster.dataDir(node).resolve("log", "ratis");
    Set<ByteBuffer> rotten = new HashSet<>();
    // There is none with entries for a moment whenever the log begins a new segment, or starts
    // again.
    await(
        "entries in an open segment on node " + node,
        () -> {
          for (Path file : Folders.liveFilesUnder(log)) {
            if (rotten.isEmpty() && file.getFileName().toString().startsWith("log_inprogress")) {
              rotFirstEntry(log.resolve(file)).ifPresent(rotten::add);
            }
          }
          return !rotten.isEmpty();
        });
    await(
        "node " + node + " to mend its log",
        () ->
            Folders.liveFilesUnder(log).stream()
                .flatMap(it -> head(log.resolve(it)).stream())
                .noneMatch(rotten::contains));
  }

  /**
   * Gives the segment's head as it has rotted. Empty if that is still being written, or has gone.
   */
  private static Optional<ByteBuffer> rotFirstEntry(Path segment) throws IOException {
    try (FileChannel file = FileChannel.open(segment, READ, WRITE)) {
      ByteBuffer start = ByteBuffer.allocate(2 * HEAD_BYTES);
      file.read(start, 0);
      if (start.slice(HEAD_BYTES, HEAD_BYTES).equals(ByteBuffer.allocate(HEAD_BYTES))) {
        return Optional.empty();
      }
      start.put(IN_FIRST_ENTRY, (byte) (start.get(IN_FIRST_ENTRY) ^ 1));
      file.write(start.slice(IN_FIRST_ENTRY, 1), IN_FIRST_ENTRY);
      return Optional.of(start.slice(0, HEAD_BYTES));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** A segment keeps its first bytes when it is renamed. Empty if the file has gone. */
  private static Optional<ByteBuffer> head(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return Optional.of(ByteBuffer.wrap(in.readNBytes(HEAD_BYTES)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** One bit in every fifth file of the tiles and the exposures, and in each of the log's. */
  private void flipBits(int node) throws IOException {
    Path data = cluster.dataDir(node);
    flipBits(data.resolve("shards"), 5);
    flipBits(data.resolve("exposures"), 5);
    flipBits(data.resolve("log"), 1);
  }

  private void flipBits(Path folder, int oneIn) throws IOException {
    assertThat(folder).isDirectory();
    for (Path file : Folders.liveFilesUnder(folder)) {
      if (random.nextInt(oneIn) == 0) {
        flipBit(folder.resolve(file), random.nextLong(Long.MAX_VALUE), random.nextInt(8));
      }
    }
  }

  /** The offset wraps round at the file's end. */
  private static void flipBit(Path path, long offset, int bit) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      long at = offset % Math.max(1, file.size());
      if (file.read(one, at) == 1) {
        file.write(one.put(0, (byte) (one.get(0) ^ 1 << bit)).flip(), at);
      }
    } catch (NoSuchFileException _) {
      // The node has just merged or trimmed it away.
    }
  }

  private int leader() throws InterruptedException {
    try (Client client = cluster.client()) {
      return client.status().json().required("leader").asInt();
    }
  }

  private void awaitExposures(int more) throws Exception {
    long due = observatory.acknowledged() + more;
    await("exposure " + due, () -> observatory.acknowledged() >= due);
  }

  private void await(String what, Callable<Boolean> done) throws Exception {
    Await.until(
        "%s, in %s, after %s".formatted(what, cluster.local().dir(), dealt), PATIENCE, done::call);
  }
}
