package skytile.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import skytile.arrow.ParquetFooter;
import skytile.node.Version;
import skytile.sky.Healpix;
import skytile.world.Bisection;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/** The files of one HATS catalog: a Parquet file for each pixel, and those that describe them. */
final class HatsFolder {
  static final String PROPERTIES = "hats.properties";

  private static final int PIXELS_IN_A_FOLDER = 10_000;

  private record Written(int order, long cell, String path, ParquetFooter.Extent extent) {}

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
  void write(Pixel pixel, TableFiles files, Consumer<RowSink> rows) {
    String within =
        "Norder=" + pixel.order() + "/Dir=" + (pixel.cell() - pixel.cell() % PIXELS_IN_A_FOLDER);
    String name = "Npix=" + pixel.cell() + suffix;
    Disk disk =
        folders.computeIfAbsent(within, _ -> new FolderDisk(folder.resolve("dataset", within)));
    ParquetFooter.Extent extent = files.write(disk, name, rows);
    written.put(
        pixel.firstKey(), new Written(pixel.order(), pixel.cell(), within + "/" + name, extent));
  }

  /** Describes the pixels that were written. The properties, which make it a catalog, come last. */
  void finish(String name, String type, String... properties) {
    folders.values().forEach(Disk::syncFolder);
    Disk dataset = new FolderDisk(folder.resolve("dataset"));
    summarize("_common_metadata", List.of());
    summarize("_metadata", List.copyOf(written.values()));
    dataset.syncFolder();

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
        PROPERTIES,
        Stream.concat(
            Stream.of(
                "obs_collection=" + name,
                "dataproduct_type=" + type,
                "hats_nrows=" + rowsOf(written.values()),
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

  private static long rowsOf(Collection<Written> files) {
    return files.stream().mapToLong(it -> it.extent.rows()).sum();
  }

  private void summarize(String name, List<Written> files) {
    Path path = folder.resolve("dataset", name);
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(path))) {
      out.write(ParquetFooter.header());
      TableFiles.emptyFooter(layout)
          .write(rowsOf(files), new Groups(files), TableFiles.longsWithNulls(layout), out);
      out.flush();
      FolderDisk.sync(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Some files' row groups. All may not fit in memory, so it reads back a footer at a time. */
  private final class Groups extends AbstractList<RowGroup> {
    private final List<Written> files;
    private final int[] ends;
    private int heldFile = -1;
    private List<RowGroup> held = List.of();

    Groups(List<Written> files) {
      this.files = files;
      ends = files.stream().mapToInt(it -> it.extent.groups()).toArray();
      Arrays.parallelPrefix(ends, Integer::sum);
    }

    @Override
    public int size() {
      return ends.length == 0 ? 0 : ends[ends.length - 1];
    }

    @Override
    public RowGroup get(int index) {
      int at = Bisection.first(ends.length, it -> ends[it] > index);
      if (at != heldFile) {
        held = read(files.get(at));
        heldFile = at;
      }
      return held.get(index - ends[at] + held.size());
    }

    private List<RowGroup> read(Written file) {
      Path path = folder.resolve("dataset", file.path);
      try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
        in.skipNBytes(file.extent.footerOffset());
        List<RowGroup> groups = Util.readFileMetaData(in).row_groups;
        groups.forEach(group -> group.columns.forEach(it -> it.setFile_path(file.path)));
        return groups;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static void writeLines(Disk disk, String name, Stream<String> lines) {
    disk.write(name, lines.collect(Collectors.joining("\n", "", "\n")).getBytes(UTF_8));
  }
}
