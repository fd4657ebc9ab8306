package skytile.publish.topic;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.limit.BytePace;
import skytile.publish.offsets.PageFolder;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/** The folders of counts on a node's or a mirror's disk, and the way to its peers'. */
public final class NodeCountFolders implements CountFolders, AutoCloseable {
  /** Asks for {@link ServedTopics#pagesOf}. */
  public record GetCountPages(String topic, int firstPage) implements Request.Query<List<byte[]>> {}

  private static final Logger LOG = LoggerFactory.getLogger(NodeCountFolders.class);

  /** It holds 500 pages, and a topic of 8 partitions fills about one a night. */
  private static final int MAX_HELD_BYTES = 32 << 20;

  /** Its own, since a hung disk would pin a virtual thread's carrier. */
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("store-counts").factory());

  private final PageFolder.Writer writer =
      new PageFolder.Writer(this::write, new Semaphore(MAX_HELD_BYTES));

  /** One an hour. */
  private final BytePace warnings = new BytePace(1.0 / 3600, 0);

  private final Path root;
  private final Peers peers;
  private final Supplier<List<Integer>> live;

  /** The supplier gives the nodes that are likely to answer, in the same order on all. */
  public NodeCountFolders(Path root, Peers peers, Supplier<List<Integer>> live) {
    this.root = root;
    this.peers = peers;
    this.live = live;
  }

  @Override
  public PageFolder of(UUID topic) {
    Supplier<Disk> made = () -> new FolderDisk(root.resolve(topic.toString()));
    AtomicReference<Optional<Disk>> found = new AtomicReference<>(Optional.empty());
    return new PageFolder(
        () ->
            found.updateAndGet(
                it -> has(topic) ? it.or(() -> Optional.of(made.get())) : Optional.empty()),
        made,
        writer);
  }

  @Override
  public boolean has(UUID topic) {
    return Files.isDirectory(root.resolve(topic.toString()));
  }

  @Override
  public void keepOnly(Set<UUID> topics) {
    write(() -> keepOnly(root, topics));
  }

  private void write(Runnable change) {
    thread.execute(
        () -> {
          try {
            change.run();
          } catch (UncheckedIOException refusal) {
            if (warnings.waitNanos() == 0) {
              warnings.charge(1);
              LOG.warn(
                  "topics' counts are held in memory, since the disk refuses: {}",
                  refusal.getMessage());
            }
          }
        });
  }

  /** Waits until the disk has been given all that is held. */
  @Override
  public void close() {
    thread.close();
  }

  /** The same for any folder of such folders. */
  public static void keepOnly(Path root, Set<UUID> topics) {
    Set<String> names = topics.stream().map(UUID::toString).collect(Collectors.toSet());
    try {
      for (String name :
          Files.isDirectory(root) ? new FolderDisk(root).list() : List.<String>of()) {
        if (!names.contains(name)) {
          PathUtils.deleteDirectory(root.resolve(name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean countsForAll(UUID topic) {
    List<Integer> nodes = inOrderFor(topic);
    return nodes.isEmpty() || nodes.getFirst() == peers.self();
  }

  @Override
  public List<byte[]> ofPeer(int attempt, UUID topic, int firstPage) {
    List<Integer> others = inOrderFor(topic).stream().filter(it -> it != peers.self()).toList();
    if (attempt >= others.size()) {
      return List.of();
    }
    return peers
        .call(others.get(attempt), new GetCountPages(topic.toString(), firstPage), Timeouts.ANSWER)
        .exceptionally(_ -> List.of())
        .join();
  }

  /** The first counts for all, and so is the first that the others ask. */
  private List<Integer> inOrderFor(UUID topic) {
    List<Integer> nodes = new ArrayList<>(live.get());
    Collections.rotate(nodes, topic.hashCode());
    return nodes;
  }
}
