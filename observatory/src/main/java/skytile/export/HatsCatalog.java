package skytile.export;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.world.Disk;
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

  /** Takes one shard's rows, in any order, by way of a buffer. */
  void add(int shard, Rows buffer, Consumer<RowSink> source) {
    RowSink.fill(buffer, source, () -> unsorted.add(shard, spill.write(buffer, buffer.byKey())));
  }

  /**
   * Writes all that was added.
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
    SkyMap sky = new SkyMap();
    Workers.forEach(
        tiling.stream()
            .filter(it -> it.rows() > 0)
            .sorted(Comparator.comparingLong(Pixel::rows).reversed())
            .toList(),
        () -> {
          Copier copier = new Copier();
          return partition ->
              copier.copy(
                  partition,
                  catalog,
                  partition,
                  order -> {
                    sky.add(copier.sorted);
                    margins
                        .near(partition, copier.sorted, order)
                        .forEach(
                            (other, rows) ->
                                nearby
                                    .get(other)
                                    .add(
                                        partition.firstKey(),
                                        spill.write(copier.sorted, rows.toIntArray())));
                  });
        });

    // Its files end otherwise, so that a search of the folder for *.parquet finds each row once.
    HatsFolder margin = new HatsFolder(folder.resolve("margin"), layout, ".pq");
    Workers.forEach(
        // Another catalog has rows where this one has none, so empty cells need margins too.
        IntStream.range(0, tiling.size())
            .filter(at -> tiling.get(at).rows() > 0 || nearby.get(at).all().rows() > 0)
            .boxed()
            .toList(),
        () -> {
          Copier copier = new Copier();
          return at -> copier.copy(nearby.get(at).all(), margin, tiling.get(at), _ -> {});
        });

    // The standard names it skymap.fits, and LSDB takes the catalog's coverage from the other.
    Disk top = new FolderDisk(folder.resolve("catalog"));
    byte[] map = sky.bytes();
    Stream.of("point_map.fits", "skymap.fits").forEach(file -> top.write(file, map));
    catalog.finish(
        name, type, "hats_max_rows=" + partitionRows, "hats_skymap_order=" + SkyMap.ORDER);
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

  /** One thread's buffers, on the way from the spill to the files. */
  private final class Copier {
    final Rows sorted = new Rows(layout, SORTED_BYTES / layout.rowBytes());
    private final TableFiles files = new TableFiles(layout);

    /** Writes some rows as a pixel's file, and shows the order of each part that it has sorted. */
    void copy(Pixel from, HatsFolder folder, Pixel pixel, Consumer<int[]> also) {
      folder.write(
          pixel,
          files,
          file -> from.readSorted(sorted, also.andThen(order -> file.addCopies(sorted, order))));
    }
  }
}
