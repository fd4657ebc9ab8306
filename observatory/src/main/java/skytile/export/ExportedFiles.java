package skytile.export;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.Uncheck;
import skytile.archive.PastWithdrawal;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.input.TableFile;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * What some files and folders stand for as the input of a load or of {@code ingest}, where any of
 * them may be an export or a part of one.
 *
 * @param paths with each export and HATS collection replaced by the folders that have its rows once
 * @param withdrawals those of the exports
 */
public record ExportedFiles(List<Path> paths, List<PastWithdrawal> withdrawals) {
  /** At the top of an export. Release 4 wrote none. */
  static final String WITHDRAWALS = "withdrawals.json";

  private static final List<String> TABLES = List.of("detections", "coverage", "empty");
  private static final String NO_REASON = "withdrawn in the export that was loaded";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Looks at the files that the lister finds at any depth of a path. */
  public static ExportedFiles of(List<Path> given, IOFunction<Path, List<Path>> lister)
      throws IOException {
    List<Path> paths = given.stream().flatMap(ExportedFiles::rowsOf).toList();
    Set<Path> lists = new LinkedHashSet<>();
    SortedMap<Long, BitSet> marked = new TreeMap<>();
    for (Path path : paths) {
      for (Path found : lister.apply(path)) {
        Path file = found.toAbsolutePath().normalize();
        if (ParquetExport.isShardFile(file)
            || file.endsWith(Path.of("coverage", ParquetExport.CHIPS))) {
          Optional<Path> list = above(file, WITHDRAWALS);
          if (list.isPresent()) {
            lists.add(list.get());
          } else {
            addMarked(file, marked);
          }
        }
      }
    }
    Set<PastWithdrawal> all = new LinkedHashSet<>();
    for (Path list : lists) {
      all.addAll(read(list));
    }
    marked.forEach(
        (id, chips) ->
            all.add(new PastWithdrawal(id, chips.stream().boxed().toList(), null, NO_REASON)));
    return new ExportedFiles(paths, List.copyOf(all));
  }

  private static Stream<Path> rowsOf(Path path) {
    if (Stream.concat(TABLES.stream(), Stream.of("objects"))
        .map(path::resolve)
        .allMatch(Files::isDirectory)) {
      return TABLES.stream().map(path::resolve).flatMap(ExportedFiles::rowsOf);
    }
    return Stream.of(
        Stream.of(path, path.resolve("catalog"))
            .filter(it -> Files.isRegularFile(it.resolve(HatsFolder.PROPERTIES)))
            .map(it -> it.resolve("dataset"))
            .findFirst()
            .orElse(path));
  }

  /** A file at the top of the export that has this one. */
  static Optional<Path> above(Path file, String name) throws IOException {
    for (Path at = file.getParent(); at != null; at = at.getParent()) {
      if (TABLES.stream().anyMatch(at::endsWith) && FolderDisk.exists(at.resolveSibling(name))) {
        return Optional.of(at.resolveSibling(name));
      }
    }
    return Optional.empty();
  }

  static byte[] encode(List<PastWithdrawal> withdrawals) {
    return Uncheck.get(() -> JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(withdrawals));
  }

  private static List<PastWithdrawal> read(Path list) throws IOException {
    try {
      return List.of(
          JSON.readerForArrayOf(PastWithdrawal.class)
              .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .<PastWithdrawal[]>readValue(list.toFile()));
    } catch (JacksonException e) {
      throw new BadInput(
          "%s is damaged: %s. Copy it again, or delete it to go by the column 'withdrawn' alone"
              .formatted(list, e.getOriginalMessage()));
    }
  }

  /** Without its list, a file still tells which chips are withdrawn, if not since when or why. */
  private static void addMarked(Path file, Map<Long, BitSet> marked) throws IOException {
    TableFile.read(
        file,
        Mapping.NONE,
        (_, table) -> {
          List<String> names = table.columns().stream().map(Table.Column::name).toList();
          int[] columns =
              Stream.of("exposureId", "chip", "withdrawn").mapToInt(names::indexOf).toArray();
          if (Arrays.stream(columns).allMatch(column -> column >= 0)) {
            table.scan(
                new Row(table, columns),
                row -> {
                  if (row.text(2).equals("true")) {
                    marked
                        .computeIfAbsent(row.integer(0), _ -> new BitSet())
                        .set(Math.toIntExact(row.integer(1)));
                  }
                });
          }
        });
  }
}
