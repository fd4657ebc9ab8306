package skytile.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import skytile.arrow.ParquetFooter;
import skytile.node.Version;
import skytile.sky.Healpix;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/** The files of one HATS catalog: a Parquet file for each pixel, and those that describe them. */
final class HatsFolder {
  private static final int PIXELS_IN_A_FOLDER = 10_000;

  private record Written(int order, long cell, String path, ParquetFooter footer) {}

  private final Path folder;
  private final Layout layout;
  private final String suffix;
  private final Map<String, Disk> folders = new ConcurrentHashMap<>();
  private final Map<Long, Written> written = new ConcurrentSkipListMap<>();

  HatsFolder(Path folder, Layout layout, String suffix) {
    this.folder = folder;
    this.layout = layout;
    this.suffix = suffix;
  }

  /** Writes a pixel's file, on any thread. */
  void write(Pixel pixel, Consumer<RowSink> rows) {
    String within =
        "Norder=" + pixel.order() + "/Dir=" + (pixel.cell() - pixel.cell() % PIXELS_IN_A_FOLDER);
    String name = "Npix=" + pixel.cell() + suffix;
    Disk disk =
        folders.computeIfAbsent(within, _ -> new FolderDisk(folder.resolve("dataset", within)));
    try (TableFile file = new TableFile(layout, disk, name)) {
      rows.accept(file.rows());
      written.put(
          pixel.firstKey(),
          new Written(pixel.order(), pixel.cell(), within + "/" + name, file.finish()));
    }
  }

  /** Describes the pixels that were written. The properties, which make it a catalog, come last. */
  void finish(String name, String type, String... properties) {
    folders.values().forEach(Disk::syncFolder);
    Disk dataset = new FolderDisk(folder.resolve("dataset"));
    ParquetFooter summary = TableFile.emptyFooter(layout);
    dataset.write("_common_metadata", withoutRows(summary));
    written.values().forEach(file -> summary.addFile(file.path, file.footer));
    dataset.write("_metadata", withoutRows(summary));

    Disk top = new FolderDisk(folder);
    writeLines(
        top,
        "partition_info.csv",
        Stream.concat(
            Stream.of("Norder,Npix"),
            written.values().stream().map(it -> it.order + "," + it.cell)));
    double skyShare =
        written.values().stream().mapToDouble(it -> 1.0 / Healpix.cellCount(it.order)).sum();
    writeLines(
        top,
        "hats.properties",
        Stream.concat(
            Stream.of(
                "obs_collection=" + name,
                "dataproduct_type=" + type,
                "hats_nrows=" + summary.rows(),
                "hats_col_ra=ra",
                "hats_col_dec=dec",
                "hats_col_healpix=" + HatsCatalog.CELL,
                "hats_col_healpix_order=" + Healpix.MAX_ORDER,
                "hats_npix_suffix=" + suffix,
                "hats_order=" + written.values().stream().mapToInt(Written::order).max().orElse(0),
                "moc_sky_fraction=" + skyShare,
                "hats_version=v1.0",
                "hats_builder=skytile v" + Version.NUMBER),
            Stream.of(properties)));
  }

  private byte[] withoutRows(ParquetFooter footer) {
    return ArrayUtils.addAll(ParquetFooter.header(), TableFile.end(layout, footer));
  }

  static void writeLines(Disk disk, String name, Stream<String> lines) {
    disk.write(name, lines.collect(Collectors.joining("\n", "", "\n")).getBytes(UTF_8));
  }
}
