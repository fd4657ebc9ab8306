package skytile.store.shard;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.store.Region;
import skytile.world.Disk;

/** The shard replicas on one node's disk. Calls block. */
public interface Store {
  /** The shards that have anything on disk. */
  List<Integer> shards();

  /**
   * Says which shards the node is meant to hold. A list of manifests that cannot be read may be all
   * that names one of them, so it is kept until each has been written anew. This does not block.
   */
  void expect(List<Integer> shards);

  /**
   * Opens a shard, which is empty if nothing of it is on disk.
   *
   * @throws CorruptData if it is too damaged to open; its files stay until they are replaced
   * @throws java.io.UncheckedIOException if the disk fails, which says nothing about the files
   */
  ShardStore open(int shard);

  /**
   * Syncs what these shards have appended, each atomically with its position, in one file. Those
   * that are closed are passed over.
   *
   * @param first runs once the positions are fixed, and before any is written
   * @param pace is told how many bytes of memory are synced so far, and says how many more to sync
   *     in the next step. At 0 the flush ends early
   * @return how many of the shards, from the first on, it has dealt with: at least one of any
   */
  int flush(List<ShardStore> shards, Runnable first, LongUnaryOperator pace);

  default void flush(List<ShardStore> shards) {
    for (int done = 0; done < shards.size(); ) {
      done += flush(shards.subList(done, shards.size()), () -> {}, _ -> Long.MAX_VALUE);
    }
  }

  /** Checks the files that the shards share, and mends them from memory. */
  void scrub();

  /** Starts to write a whole new state for a shard, beside any that is open. */
  Replacement replace(int shard);

  /**
   * The same, but it records its progress. If an earlier one as of the same position was cut short,
   * this one keeps its finished runs.
   */
  Replacement resume(int shard, Lineage asOf);

  /**
   * Takes a closed shard back to an earlier position, atomically. Runs that end by then stay.
   *
   * @param refill copies what is to stay of the runs that lie across that position, if any do. It
   *     may open the shard for as long
   */
  void cut(int shard, Lineage to, Consumer<PageSink> refill);

  /** The position of a replacement that could be resumed. */
  Optional<Lineage> unfinished(int shard);

  /**
   * Starts to take what another store offers.
   *
   * @param through the position at the offer's end
   * @param open the shards that it extends, by their numbers. They have applied just what comes
   *     before it, and nothing is appended to them meanwhile. Any other of its shards is replaced
   *     whole
   */
  Consignment receive(Offer offer, Lineage through, Map<Integer, ShardStore> open);

  /** What is free of its disk, beyond the reserve. */
  long spareBytes();

  /** Deletes a shard that is closed. */
  void delete(int shard);

  /**
   * What the manifests say of their history. One that is damaged or cannot be read is left out, so
   * each shard must still be proved when it is opened.
   */
  StoredHistory history();

  /** Its folder, for passing files whose names are no shard's. */
  Disk scratch();

  /** Takes a region of a shard in pages, in bounded memory. */
  interface PageSink {
    /** What is to be added. */
    Region region();

    /** Object ids rise from page to page, but a light curve may go on in the next page. */
    void addLightCurves(LightCurves page);

    /** Comes after all light curves, by rising exposure. */
    void addVisit(Visit visit);
  }

  /** A shard's whole state or a region of it. After a failure it can only be closed. */
  interface Replacement extends PageSink, AutoCloseable {

    /**
     * Syncs the new state and atomically puts it in the old one's place. For a whole state, the
     * caller has closed the old store.
     */
    ShardStore commit(Lineage through);

    /** Discards what was not committed. */
    @Override
    void close();
  }
}
