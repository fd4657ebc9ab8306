package skytile.owner;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectState;
import skytile.alert.Recipe;
import skytile.world.Disk;
import skytile.world.Extents;
import skytile.world.FolderDisk;

/**
 * A trial: running states on disk, so that a cold field's heads need no histories. It is off unless
 * {@code -Dskytile.states} names a folder, and is fit only for timing one field: its files have no
 * checksums, and are not tied to a history. See journal/cold-pipeline.md.
 *
 * <p>A shard's file has the number of states, each one's object and end, and then the states.
 */
final class StoredStates {
  static final Optional<StoredStates> OF_PROCESS =
      Optional.ofNullable(System.getProperty("skytile.states"))
          .map(folder -> new StoredStates(new FolderDisk(Path.of(folder))));

  private static final long QUIET_NANOS = 1_000_000_000;
  private static final int MOST_STATE_BYTES = 1 << 18;
  private static final ThreadLocal<ByteBuffer> ROOM =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(MOST_STATE_BYTES));

  private final Disk disk;
  private final Map<Integer, Map<Long, ObjectState>> unwritten = new ConcurrentHashMap<>();
  private volatile long offeredNanos;

  private StoredStates(Disk disk) {
    this.disk = disk;
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(this::writeIfQuiet, 200, 200, TimeUnit.MILLISECONDS);
  }

  private record Index(long[] objects, int[] bounds) {
    static Index of(Disk.Input file) {
      int count = ByteBuffer.wrap(file.read(0, Integer.BYTES)).getInt();
      ByteBuffer in = ByteBuffer.wrap(file.read(Integer.BYTES, 12 * count));
      Index index = new Index(new long[count], new int[count + 1]);
      index.bounds[0] = Integer.BYTES + 12 * count;
      for (int at = 0; at < count; at++) {
        index.objects[at] = in.getLong();
        index.bounds[at + 1] = in.getInt();
      }
      return index;
    }
  }

  /** Fills in those that are null, as far as it has them. */
  void read(int shard, Recipe recipe, long[] objects, @Nullable ObjectState[] states) {
    Optional<Disk.Input> found = disk.open("states-" + shard);
    if (found.isEmpty()) {
      return;
    }
    try (Disk.Input file = found.get()) {
      Index index = Index.of(file);
      Extents extents = new Extents(objects.length);
      int[] rows = new int[objects.length];
      int total = 0;
      for (int row = 0; row < objects.length; row++) {
        int at = Arrays.binarySearch(index.objects, objects[row]);
        if (at >= 0 && states[row] == null) {
          int length = index.bounds[at + 1] - index.bounds[at];
          rows[extents.size()] = row;
          extents.add(index.bounds[at], length, total);
          total += length;
        }
      }
      byte[] bytes = new byte[total];
      file.read(extents, bytes);
      ByteBuffer in = ByteBuffer.wrap(bytes);
      for (int at = 0; at < extents.size(); at++) {
        states[rows[at]] = new ObjectState(recipe, objects[rows[at]], in);
      }
    }
  }

  void offer(int shard, @Nullable ObjectState[] states) {
    offeredNanos = System.nanoTime();
    var own = unwritten.computeIfAbsent(shard, _ -> new ConcurrentHashMap<>());
    for (ObjectState state : states) {
      if (state != null) {
        own.put(state.objectId(), state);
      }
    }
  }

  private void writeIfQuiet() {
    for (int shard : unwritten.keySet()) {
      if (System.nanoTime() - offeredNanos > QUIET_NANOS) {
        write(shard, unwritten.remove(shard));
      }
    }
  }

  private void write(int shard, Map<Long, ObjectState> newer) {
    NavigableMap<Long, byte[]> all = new TreeMap<>();
    disk.open("states-" + shard)
        .ifPresent(
            file -> {
              try (file) {
                Index index = Index.of(file);
                byte[] old = file.read(0, (int) file.size());
                for (int at = 0; at < index.objects.length; at++) {
                  all.put(
                      index.objects[at],
                      Arrays.copyOfRange(old, index.bounds[at], index.bounds[at + 1]));
                }
              }
            });
    for (ObjectState state : newer.values()) {
      ByteBuffer room = ROOM.get().clear();
      state.write(room);
      all.put(state.objectId(), Arrays.copyOf(room.array(), room.position()));
    }
    int end = Integer.BYTES + 12 * all.size();
    ByteBuffer out =
        ByteBuffer.allocate(end + all.values().stream().mapToInt(it -> it.length).sum());
    out.putInt(all.size());
    for (var entry : all.entrySet()) {
      end += entry.getValue().length;
      out.putLong(entry.getKey()).putInt(end);
    }
    all.values().forEach(out::put);
    disk.write("states-" + shard, out.array());
  }
}
