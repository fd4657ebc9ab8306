package skytile.export;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.alert.Recipe;
import skytile.archive.PastWithdrawal;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.exposure.Withdrawals;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Register;
import skytile.serve.backup.SurveySnapshot;
import skytile.table.NativeCodecs;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Invariants;

/** Writes a snapshot as Parquet tables, each in a folder. */
public final class ParquetExport {
  static final String CHIPS = "chips.parquet";

  private static final Pattern PART_OF_THE_SKY =
      Pattern.compile("(.*/)?(shard-\\d{4}|detections/catalog/dataset/.*/Npix=\\d+)\\.parquet");
  private static final String DETECTIONS = "detections";
  private static final String OBJECTS = "objects";

  private final SurveySnapshot snapshot;
  private final int servers;
  private final Path folder;
  private final long asOf;
  private final List<Column> columns;
  private final Withdrawals withdrawals;
  private final RecipeSpans recipes;
  private final SortedMap<Long, List<Integer>> missingChips = new TreeMap<>();

  private ParquetExport(SurveySnapshot snapshot, int servers, Path folder) {
    this.servers = servers;
    this.snapshot = snapshot;
    this.folder = folder;
    asOf = snapshot.contents().through();
    List<Rider.Carried> riders =
        snapshot.contents().base().map(Register.Base::riders).orElse(List.of());
    // As in queries, columns that no exposure has yet are there, and null.
    List<Column> carried =
        Edition.of(Recipe.NEWEST, riders.stream().map(Rider.Carried::rider)).columns();
    columns =
        snapshot
            .contents()
            .outlook()
            .map(next -> next.edition().columns())
            .filter(next -> Collections.indexOfSubList(next, carried) == 0)
            .orElse(carried);
    withdrawals = Withdrawals.of(riders);
    Lineage end = snapshot.contents().lineage();
    recipes =
        new RecipeSpans(
            asOf,
            after -> snapshot.register().rows(after, end).join().getFirst().head().exposure());
  }

  /**
   * The folder appears only once it is complete and synced.
   *
   * @param servers how many share the snapshot's requests
   * @param hatsRows for HATS catalogs, the most rows of a partition. Without it, each shard has a
   *     file
   */
  public static void write(SurveySnapshot snapshot, int servers, Path folder, OptionalLong hatsRows)
      throws IOException {
    NativeCodecs.requireZstandard();
    Path partial = folder.resolveSibling(folder.getFileName() + ".partial");
    for (Path taken : new Path[] {folder, partial}) {
      if (FolderDisk.exists(taken)) {
        throw new BadInput(taken + " exists already. Delete it, or export to a new folder.");
      }
    }
    // Of two exports that begin at once, only one can make it.
    FolderDisk.make(requireNonNull(partial.toAbsolutePath().getParent()));
    Files.createDirectory(partial);
    ParquetExport export = new ParquetExport(snapshot, servers, partial);
    if (hatsRows.isPresent()) {
      export.writeHats(hatsRows.getAsLong());
    } else {
      export.writeShards();
    }
    FolderDisk.move(partial, folder);
  }

  /** Whether a file is named as one shard's or partition's rows, which are of a part of the sky. */
  public static boolean isShardFile(Path file) {
    return PART_OF_THE_SKY.matcher(file.toAbsolutePath().toString()).matches();
  }

  private void writeRegister() {
    CoverageTable table = new CoverageTable(withdrawals, asOf);
    Disk coverage = new FolderDisk(folder.resolve("coverage"));
    Disk empty = new FolderDisk(folder.resolve("empty"));
    new TableFiles(table.layout())
        .write(
            coverage, CHIPS, chips -> snapshot.forEachRow(row -> read(row, table, chips, empty)));
    coverage.syncFolder();
    empty.syncFolder();
    new FolderDisk(folder).write(ExportedFiles.WITHDRAWALS, ExportedFiles.encode(orders()));
    ExportedGaps.write(missingChips, new FolderDisk(folder));
  }

  /** All withdrawals, with those that await an exposure. A backup may list one as both. */
  private List<PastWithdrawal> orders() {
    Map<String, PastWithdrawal> byLabel = new LinkedHashMap<>();
    for (Rider.Carried carried :
        snapshot.contents().base().map(Register.Base::riders).orElse(List.of())) {
      if (carried.rider() instanceof Rider.Withdrawal order) {
        byLabel.putIfAbsent(order.label(), PastWithdrawal.of(order, carried.exposureId()));
      }
    }
    for (Rider rider : snapshot.contents().waiting()) {
      if (rider instanceof Rider.Withdrawal order) {
        byLabel.putIfAbsent(order.label(), PastWithdrawal.of(order, null));
      }
    }
    return List.copyOf(byLabel.values());
  }

  private void read(RegisterRow row, CoverageTable table, RowSink chips, Disk empty) {
    ExposureRecord exposure = row.head().exposure();
    Invariants.check(recipes.of(exposure.id()) == exposure.recipe(), "recipes never fall");
    if (exposure.detections() == 0 && !row.coverage().isEmpty()) {
      writeEmpty(exposure, empty);
    }
    if (!exposure.missingChips().isEmpty()) {
      missingChips.put(exposure.id(), exposure.missingChips());
    }
    table.write(exposure, row.coverage(), chips);
  }

  /** Coverage alone is not taken for an exposure, since its detections may just be missing. */
  private static void writeEmpty(ExposureRecord exposure, Disk folder) {
    folder.write(
        "exposureId=%s_mjd=%s_band=%s.csv"
            .formatted(exposure.id(), exposure.mjd(), exposure.band().letter()),
        "ra[deg],dec[deg],flux[nJy],fluxErr[nJy]\n".getBytes(US_ASCII));
  }

  private ShardReading reading(boolean isHats) {
    ObjectWalk walk = new ObjectWalk(ObjectSchema.of(columns), withdrawals, recipes::of, asOf);
    return new ShardReading(
        snapshot.pages(),
        asOf,
        new DetectionTable(columns, withdrawals, asOf, isHats),
        new ObjectTable(walk, isHats));
  }

  private void writeShards() {
    ShardReading reading = reading(false);
    Disk ofDetections = new FolderDisk(folder.resolve(DETECTIONS));
    Disk ofObjects = new FolderDisk(folder.resolve(OBJECTS));
    Workers.forEach(
        this::writeRegister,
        servers * reading.source().copiesAtOnce(),
        snapshot.allShards(),
        () -> {
          TableFiles detections = new TableFiles(reading.detections().layout());
          TableFiles objects = new TableFiles(reading.objects().layout());
          return shard -> {
            String name = String.format(Locale.ROOT, "shard-%04d.parquet", shard);
            detections.write(
                ofDetections,
                name,
                detectionRows ->
                    objects.write(
                        ofObjects,
                        name,
                        objectRows -> reading.read(shard, detectionRows, objectRows)));
          };
        });
    ofDetections.syncFolder();
    ofObjects.syncFolder();
  }

  /** Every shard has tiles from all over the sky, so the rows are sorted by way of the disk. */
  private void writeHats(long partitionRows) throws IOException {
    ShardReading reading = reading(true);
    try (Spill spill = new Spill(folder)) {
      HatsCatalog detections = new HatsCatalog(DETECTIONS, reading.detections().layout(), spill);
      HatsCatalog objects = new HatsCatalog(OBJECTS, reading.objects().layout(), spill);
      Workers.forEach(
          this::writeRegister,
          servers * reading.source().copiesAtOnce(),
          snapshot.allShards(),
          () -> {
            Rows someDetections = RowSink.buffer(reading.detections().layout());
            Rows someObjects = RowSink.buffer(reading.objects().layout());
            return shard ->
                detections.add(
                    shard,
                    someDetections,
                    detectionRows ->
                        objects.add(
                            shard,
                            someObjects,
                            objectRows -> reading.read(shard, detectionRows, objectRows)));
          });
      double radiusArcsec = snapshot.contents().charter().matchRadiusArcsec();
      detections.write(folder, "source", partitionRows, radiusArcsec);
      objects.write(folder, "object", partitionRows, radiusArcsec);
    }
  }
}
