package skytile.export;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.world.FolderDisk;

/**
 * Sorts one table's rows by their place on the sky, and writes them as a HATS collection: a catalog
 * of partitions, and a margin with the rows that lie just outside each. LSDB needs the margin for a
 * right cross-match or join at the edges, and finds it by itself only in a collection.
 */
final class HatsCatalog {
  /** The column with each row's own cell of order 29. */
  static final String CELL = "_healpix_29";

  /** Such cells, of 51 arcsec, are still over twice as wide as the widest margin. */
  private static final int FINEST_ORDER = 12;

  private static final double LEAST_MARGIN_ARCSEC = 10;

  /** A detection lies within so many match radii of its anchor, and a join must reach it. */
  private static final double MARGIN_RADII = 1.5;

  /** What one thread sorts at a time. */
  private static final int SORTED_BYTES = 2 * RowSink.BYTES;

  private final String name;
  private final Layout layout;
  private final Spill spill;
  private final Runs unsorted = new Runs();

  /** Runs in the order of their sources, whichever thread was first, so that ties fall alike. */
  private static final class Runs {
    private final Map<Long, List<Spill.Run>> bySource = new TreeMap<>();

    synchronized void add(long source, Spill.Run run) {
      bySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(run);
    }

    synchronized Pixel all() {
      return Pixel.sky(bySource.values().stream().flatMap(List::stream).toList());
    }
  }

  HatsCatalog(String name, Layout layout, Spill spill) {
    this.name = name;
    this.layout = layout;
    this.spill = spill;
  }

  /** Takes one shard's rows, in any order. */
  RowSink rowsOf(int shard) {
    return new RowSink(
        layout, rows -> unsorted.add(shard, spill.write(layout, rows, rows.byKey())));
  }

  /**
   * Writes all that was flushed.
   *
   * @param type HATS's word for the table
   */
  void write(Path export, String type, long partitionRows, double matchRadiusArcsec) {
    Path folder = export.resolve(name);
    double marginArcsec = Math.max(LEAST_MARGIN_ARCSEC, MARGIN_RADII * matchRadiusArcsec);
    List<Pixel> tiling = unsorted.all().divide(partitionRows, 0, FINEST_ORDER);
    Margins margins = new Margins(tiling, marginArcsec);
    List<Runs> nearby = Stream.generate(Runs::new).limit(tiling.size()).toList();

    HatsFolder catalog = new HatsFolder(folder.resolve("catalog"), layout, ".parquet");
    Workers.forEach(
        tiling.stream()
            .filter(it -> it.rows() > 0)
            .sorted(Comparator.comparingLong(Pixel::rows).reversed())
            .toList(),
        partition ->
            catalog.write(
                partition,
                file ->
                    copy(
                        partition,
                        file,
                        (rows, order) -> {
                          for (var near :
                              margins.near(partition, rows, order).int2ObjectEntrySet()) {
                            Spill.Run run = spill.write(layout, rows, near.getValue().toIntArray());
                            nearby.get(near.getIntKey()).add(partition.firstKey(), run);
                          }
                        })));

    // Its files end otherwise, so that a search of the folder for *.parquet finds each row once.
    HatsFolder margin = new HatsFolder(folder.resolve("margin"), layout, ".pq");
    Workers.forEach(
        IntStream.range(0, tiling.size()).boxed().toList(),
        index -> {
          // Another catalog has rows where this one has none, so empty cells need margins too.
          Pixel near = nearby.get(index).all();
          if (near.rows() > 0 || tiling.get(index).rows() > 0) {
            margin.write(tiling.get(index), file -> copy(near, file, (_, _) -> {}));
          }
        });

    catalog.finish(name, type, "hats_max_rows=" + partitionRows);
    margin.finish(
        name + "_margin",
        "margin",
        "hats_primary_table_url=catalog",
        "hats_margin_threshold=" + marginArcsec);
    HatsFolder.writeLines(
        new FolderDisk(folder),
        "collection.properties",
        Stream.of(
            "obs_collection=" + name,
            "hats_primary_table_url=catalog",
            "all_margins=margin",
            "default_margin=margin"));
  }

  private void copy(Pixel from, RowSink into, BiConsumer<Rows, int[]> also) {
    from.readSorted(
        layout,
        SORTED_BYTES / layout.rowBytes(),
        (rows, order) -> {
          for (int row : order) {
            into.open().addCopy(rows, row);
          }
          also.accept(rows, order);
        });
  }
}
