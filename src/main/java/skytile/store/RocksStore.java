package skytile.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The rival store: each tile is a base blob and a few deltas in RocksDB, merged by the same rule as
 * runs, with its index apart from its history. It is built to be measured: a shard has one lock,
 * and a replacement is not atomic.
 */
public final class RocksStore implements Store, AutoCloseable {
  private static final int TILE_BITS = 38;
  private static final byte INDEX = 0;
  private static final byte HISTORY = 1;
  private static final byte VISIT = 2;
  private static final byte POSITION = 3;

  private final RocksDB db;
  private final WriteOptions writeOptions;

  public RocksStore(Path folder, boolean sync) {
    RocksDB.loadLibrary();
    writeOptions = new WriteOptions().setSync(sync).setDisableWAL(!sync);
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(128 << 20)
            .setMaxWriteBufferNumber(4)
            .setMaxBackgroundJobs(6)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockSize(16 << 10)
                    .setBlockCache(new LRUCache(256 << 20)));
    db = call(() -> RocksDB.open(options, folder.toString()));
  }

  private interface Call<T> {
    T call() throws RocksDBException;
  }

  private static <T> T call(Call<T> call) {
    try {
      return call.call();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException(e));
    }
  }

  private static byte[] key(int shard, byte kind, long id, int generation) {
    return ByteBuffer.allocate(17).putInt(shard).put(kind).putLong(id).putInt(generation).array();
  }

  @Override
  public List<Integer> shards() {
    return IntStream.range(0, 4096)
        .filter(s -> db.keyExists(key(s, POSITION, 0, 0)))
        .boxed()
        .toList();
  }

  @Override
  public ShardStore open(int shard) {
    return new Shard(shard);
  }

  @Override
  public Replacement replace(int shard) {
    delete(shard);
    Shard fresh = new Shard(shard);
    return new Replacement() {
      @Override
      public void addLightCurves(LightCurves page) {
        fresh.write(new Batch(page, List.of(), 0), 0);
      }

      @Override
      public void addVisit(Visit visit) {
        fresh.write(
            new Batch(new LightCurves(new long[0], new byte[0], new int[0]), List.of(visit), 0), 0);
      }

      @Override
      public ShardStore commit(long through) {
        fresh.append(List.of(), through);
        fresh.flush();
        return fresh;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void delete(int shard) {
    call(
        () -> {
          db.deleteRange(key(shard, INDEX, 0, 0), key(shard + 1, INDEX, 0, 0));
          return shard;
        });
  }

  @Override
  public void close() {
    db.close();
  }

  private final class Shard implements ShardStore {
    private final int shard;
    private final List<Batch> batches = new ArrayList<>();
    private long applied;
    private long synced;

    Shard(int shard) {
      this.shard = shard;
      byte[] position = call(() -> db.get(key(shard, POSITION, 0, 0)));
      synced = position == null ? 0 : ByteBuffer.wrap(position).getLong();
      applied = synced;
    }

    @Override
    public synchronized long applied() {
      return applied;
    }

    @Override
    public synchronized long synced() {
      return synced;
    }

    @Override
    public synchronized void append(List<Slice> slices, long through) {
      slices.forEach(slice -> Batch.push(batches, 0, Batch.of(slice)));
      applied = through;
    }

    @Override
    public synchronized long unflushedBytes() {
      return batches.stream().mapToLong(Batch::memoryBytes).sum();
    }

    @Override
    public synchronized void flush() {
      write(Batch.join(batches), applied);
      batches.clear();
      synced = applied;
    }

    void write(Batch batch, long position) {
      try (WriteBatch out = new WriteBatch();
          RocksIterator cursor = db.newIterator()) {
        for (long[] ids : byTile(batch.curves().objectIds())) {
          long tile = ids[0] >>> TILE_BITS;
          List<Batch> blobs = indexes(cursor, tile);
          Batch delta = new Batch(new Layers(List.of(batch)).lightCurves(ids), List.of(), 0);
          int first = blobs.size();
          long newer = bytes(delta);
          for (int blob = blobs.size() - 1; blob >= 0; newer += bytes(blobs.get(blob--))) {
            first = bytes(blobs.get(blob)) <= 3 * newer ? blob : first;
          }
          List<Batch> parts = withHistory(tile, blobs, first);
          parts.add(delta);
          LightCurves merged = Batch.join(parts).curves();
          for (int blob = first + 1; blob < blobs.size(); blob++) {
            out.delete(key(shard, INDEX, tile, blob));
            out.delete(key(shard, HISTORY, tile, blob));
          }
          ByteBuffer index = ByteBuffer.allocate(12 * merged.ends().length);
          index.asLongBuffer().put(merged.objectIds());
          index.position(8 * merged.ends().length).asIntBuffer().put(merged.ends());
          out.put(key(shard, INDEX, tile, first), index.array());
          out.put(key(shard, HISTORY, tile, first), merged.bytes());
        }
        for (Visit visit : batch.visits()) {
          out.put(key(shard, VISIT, visit.exposureId(), 0), VisitCodec.encode(visit));
        }
        out.put(key(shard, POSITION, 0, 0), ByteBuffer.allocate(8).putLong(position).array());
        db.write(writeOptions, out);
      } catch (RocksDBException e) {
        throw new UncheckedIOException(new IOException(e));
      }
    }

    private static long bytes(Batch blob) {
      int[] ends = blob.curves().ends();
      return ends[ends.length - 1] + 12L * ends.length;
    }

    private static List<long[]> byTile(long[] ids) {
      List<long[]> tiles = new ArrayList<>();
      for (int from = 0, to = 1; from < ids.length; to++) {
        if (to == ids.length || ids[to] >>> TILE_BITS != ids[from] >>> TILE_BITS) {
          tiles.add(Arrays.copyOfRange(ids, from, to));
          from = to;
        }
      }
      return tiles;
    }

    private List<Batch> indexes(RocksIterator cursor, long tile) {
      List<Batch> blobs = new ArrayList<>();
      cursor.seek(key(shard, INDEX, tile, 0));
      for (;
          cursor.isValid() && Arrays.equals(cursor.key(), key(shard, INDEX, tile, blobs.size()));
          cursor.next()) {
        ByteBuffer index = ByteBuffer.wrap(cursor.value());
        long[] ids = new long[index.remaining() / 12];
        int[] ends = new int[ids.length];
        index.asLongBuffer().get(ids);
        index.position(8 * ids.length).asIntBuffer().get(ends);
        blobs.add(new Batch(new LightCurves(ids, new byte[0], ends), List.of(), 0));
      }
      return blobs;
    }

    private List<Batch> withHistory(long tile, List<Batch> indexes, int first) {
      List<Batch> blobs = new ArrayList<>();
      for (int blob = first; blob < indexes.size(); blob++) {
        byte[] key = key(shard, HISTORY, tile, blob);
        LightCurves index = indexes.get(blob).curves();
        blobs.add(
            new Batch(
                new LightCurves(index.objectIds(), call(() -> db.get(key)), index.ends()),
                List.of(),
                0));
      }
      return blobs;
    }

    private Layers withMemory(List<Batch> blobs) {
      blobs.addAll(batches);
      return new Layers(blobs);
    }

    @Override
    public synchronized long[] anchors(long[] ranges, int limit) {
      List<long[]> found = new ArrayList<>();
      found.add(new Layers(batches).anchors(ranges, limit));
      try (RocksIterator cursor = db.newIterator()) {
        long nextTile = 0;
        for (int range = 0; range < ranges.length; range += 2) {
          nextTile = Math.max(nextTile, ranges[range] >>> TILE_BITS);
          while (nextTile <= (ranges[range + 1] - 1) >>> TILE_BITS) {
            cursor.seek(key(shard, INDEX, nextTile, 0));
            ByteBuffer key = ByteBuffer.wrap(cursor.isValid() ? cursor.key() : new byte[17]);
            if (!cursor.isValid() || key.getInt(0) != shard || key.get(4) != INDEX) {
              nextTile = Long.MAX_VALUE;
              break;
            }
            long tile = key.getLong(5);
            int end = range;
            while (end < ranges.length && ranges[end] >>> TILE_BITS <= tile) {
              end += 2;
            }
            found.add(
                new Layers(indexes(cursor, tile))
                    .anchors(Arrays.copyOfRange(ranges, range, end), limit));
            nextTile = tile + 1;
          }
        }
      }
      return found.stream()
          .flatMapToLong(Arrays::stream)
          .sorted()
          .distinct()
          .limit(limit)
          .toArray();
    }

    /** RocksDB has no way to ask for bytes without copying them. */
    @Override
    public void prefetch(long[] objectIds) {}

    @Override
    public synchronized int[] lightCurveBytes(long[] objectIds) {
      try (RocksIterator cursor = db.newIterator()) {
        return byTile(objectIds).stream()
            .map(ids -> withMemory(indexes(cursor, ids[0] >>> TILE_BITS)).lightCurveBytes(ids))
            .flatMapToInt(Arrays::stream)
            .toArray();
      }
    }

    @Override
    public synchronized LightCurves lightCurves(long[] objectIds) {
      List<Batch> blobs = new ArrayList<>();
      try (RocksIterator cursor = db.newIterator()) {
        for (long[] ids : byTile(objectIds)) {
          long tile = ids[0] >>> TILE_BITS;
          blobs.addAll(withHistory(tile, indexes(cursor, tile), 0));
        }
      }
      return withMemory(blobs).lightCurves(objectIds);
    }

    @Override
    public synchronized List<Visit> visits(long first, long last, int detections) {
      List<Visit> stored = new ArrayList<>();
      Consumer<RocksIterator> take =
          at -> stored.add(VisitCodec.decode(ByteBuffer.wrap(at.key()).getLong(5), at.value()));
      try (RocksIterator cursor = db.newIterator()) {
        byte[] end = key(shard, VISIT, last, 0);
        long taken = 0;
        cursor.seek(key(shard, VISIT, first, 0));
        for (;
            taken < detections
                && cursor.isValid()
                && Arrays.compareUnsigned(cursor.key(), end) <= 0;
            cursor.next()) {
          take.accept(cursor);
          taken += stored.getLast().size();
        }
      }
      Batch all = new Batch(new LightCurves(new long[0], new byte[0], new int[0]), stored, 0);
      return withMemory(new ArrayList<>(List.of(all))).visits(first, last, detections);
    }

    /** Tiles are merged as they are flushed, and files by RocksDB's own threads. */
    @Override
    public boolean merge() {
      return false;
    }

    @Override
    public void scrub(long bytes) {
      call(
          () -> {
            db.verifyChecksum();
            return shard;
          });
    }

    /** An even share of the whole database, with the garbage that it has yet to drop. */
    @Override
    public long diskBytes() {
      return call(() -> db.getLongProperty("rocksdb.total-sst-files-size")) / 64;
    }

    @Override
    public void close() {}
  }
}
