package skytile.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import blue.strategic.parquet.ParquetWriter;
import blue.strategic.parquet.ValueWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.serve.backup.SurveySnapshot;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.store.replica.ShardCopy;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/** Writes a snapshot as Parquet tables, each in a folder. */
public final class ParquetExport {
  private static final MessageType DETECTIONS =
      MessageTypeParser.parseMessageType(
          """
          message detection {
            required int64 objectId;
            required int64 detectionId;
            required int64 exposureId;
            required int32 chip;
            required int32 source;
            required double mjd;
            required binary band (STRING);
            required double ra;
            required double dec;
            optional float flux;
            optional float fluxErr;
            required int64 flags;
          }
          """);
  private static final MessageType OBJECTS =
      MessageTypeParser.parseMessageType(
          """
          message object {
            required int64 objectId;
            required double ra;
            required double dec;
            required int32 nDetections;
            required double firstMjd;
            required double lastMjd;
          }
          """);

  private static final MessageType COVERAGE =
      MessageTypeParser.parseMessageType(
          """
          message chip {
            required int64 exposureId;
            required double mjd;
            required binary band (STRING);
            required int32 chip;
            required float limitFlux;
            required double ra1;
            required double dec1;
            required double ra2;
            required double dec2;
            required double ra3;
            required double dec3;
            required double ra4;
            required double dec4;
          }
          """);

  private record ChipRow(ExposureRecord exposure, Coverage.Chip chip) {}

  private record DetectionRow(long objectId, DetectionCodec.Reader at) {}

  private record ObjectRow(long objectId, int detections, double firstMjd, double lastMjd) {}

  private ParquetExport() {}

  /** The folder appears only once it is complete and synced. */
  public static void write(SurveySnapshot snapshot, Path folder) throws IOException {
    Path partial = folder.resolveSibling(folder.getFileName() + ".partial");
    for (Path taken : new Path[] {folder, partial}) {
      if (FolderDisk.exists(taken)) {
        throw new BadInput(taken + " exists already. Delete it, or export to a new folder.");
      }
    }
    List<Disk> tables =
        Stream.of("detections", "objects", "coverage", "empty")
            .<Disk>map(table -> new FolderDisk(partial.resolve(table)))
            .toList();
    writeCoverage(snapshot, partial.resolve("coverage", "chips.parquet"), tables.getLast());
    SurveySnapshot.forEach(
        snapshot.allShards(), (shard, threads) -> writeShard(snapshot, shard, threads, partial));
    tables.forEach(Disk::syncFolder);
    Files.move(partial, folder);
    FolderDisk.sync(folder.toAbsolutePath().resolve(".."));
  }

  private static void writeCoverage(SurveySnapshot snapshot, Path file, Disk empty)
      throws IOException {
    try (ParquetWriter<ChipRow> chips =
        ParquetWriter.writeFile(COVERAGE, file.toFile(), ParquetExport::fill)) {
      snapshot.forEachRow(
          row -> {
            ExposureRecord exposure = row.head().exposure();
            if (exposure.detections() == 0 && !row.coverage().isEmpty()) {
              writeEmpty(exposure, empty);
            }
            try {
              for (Coverage.Chip chip : row.coverage().chips()) {
                chips.write(new ChipRow(exposure, chip));
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
    FolderDisk.sync(file);
  }

  /** Coverage alone is not taken for an exposure, since its detections may just be missing. */
  private static void writeEmpty(ExposureRecord exposure, Disk folder) {
    folder.write(
        "exposureId=%s_mjd=%s_band=%s.csv"
            .formatted(exposure.id(), exposure.mjd(), exposure.band().letter()),
        "ra,dec,flux,fluxErr\n".getBytes(US_ASCII));
  }

  /** Whether a file has the name of one shard's rows, which are those of some part of the sky. */
  public static boolean isShardFile(Path file) {
    return String.valueOf(file.getFileName()).matches("shard-\\d{4}\\.parquet");
  }

  private static void writeShard(
      SurveySnapshot snapshot, int shard, Executor threads, Path folder) {
    String name = String.format(Locale.ROOT, "shard-%04d.parquet", shard);
    Path detectionsFile = folder.resolve("detections", name);
    Path objectsFile = folder.resolve("objects", name);
    try {
      try (ParquetWriter<DetectionRow> detections =
              ParquetWriter.writeFile(DETECTIONS, detectionsFile.toFile(), ParquetExport::fill);
          ParquetWriter<ObjectRow> objects =
              ParquetWriter.writeFile(OBJECTS, objectsFile.toFile(), ParquetExport::fill)) {
        ShardTables tables = new ShardTables(detections, objects);
        ShardCopy.lightCurves(
                snapshot.pages(), threads, shard, snapshot.contents().through(), tables::write)
            .join();
        tables.endObject();
      }
      FolderDisk.sync(detectionsFile);
      FolderDisk.sync(objectsFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes an object's row once the next object begins, since its curve may go on over pages. */
  private static final class ShardTables {
    private final ParquetWriter<DetectionRow> detections;
    private final ParquetWriter<ObjectRow> objects;
    private long objectId = -1;
    private int count;
    private double firstMjd;
    private double lastMjd;

    ShardTables(ParquetWriter<DetectionRow> detections, ParquetWriter<ObjectRow> objects) {
      this.detections = detections;
      this.objects = objects;
    }

    void write(LightCurves page) {
      try {
        for (int object = 0; object < page.objectIds().length; object++) {
          if (page.objectIds()[object] != objectId) {
            endObject();
            objectId = page.objectIds()[object];
          }
          DetectionRow row = new DetectionRow(objectId, page.reader(object));
          for (; row.at().next(); count++) {
            detections.write(row);
            firstMjd = Math.min(firstMjd, row.at().mjd());
            lastMjd = Math.max(lastMjd, row.at().mjd());
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void endObject() throws IOException {
      if (count > 0) {
        objects.write(new ObjectRow(objectId, count, firstMjd, lastMjd));
      }
      count = 0;
      firstMjd = Double.POSITIVE_INFINITY;
      lastMjd = 0;
    }
  }

  private static void fill(DetectionRow row, ValueWriter out) {
    DetectionCodec.Reader at = row.at();
    out.write("objectId", row.objectId());
    out.write("detectionId", at.id());
    out.write("exposureId", Ids.exposureOf(at.id()));
    out.write("chip", Ids.chipOf(Ids.keyOf(at.id())));
    out.write("source", Ids.sourceOf(Ids.keyOf(at.id())));
    out.write("mjd", at.mjd());
    out.write("band", Band.ofCode(at.bandCode()).letter());
    out.write("ra", at.ra());
    out.write("dec", at.dec());
    if (!Float.isNaN(at.flux())) {
      out.write("flux", at.flux());
    }
    if (!Float.isNaN(at.fluxErr())) {
      out.write("fluxErr", at.fluxErr());
    }
    out.write("flags", Integer.toUnsignedLong(at.flags()));
  }

  private static void fill(ChipRow row, ValueWriter out) {
    out.write("exposureId", row.exposure().id());
    out.write("mjd", row.exposure().mjd());
    out.write("band", row.exposure().band().letter());
    out.write("chip", row.chip().chip());
    out.write("limitFlux", row.chip().limitFlux());
    for (int corner = 1; corner <= Coverage.CORNERS; corner++) {
      out.write("ra" + corner, row.chip().corners().get(corner - 1).raDeg());
      out.write("dec" + corner, row.chip().corners().get(corner - 1).decDeg());
    }
  }

  private static void fill(ObjectRow row, ValueWriter out) {
    Position anchor = Healpix.centre(row.objectId());
    out.write("objectId", row.objectId());
    out.write("ra", anchor.raDeg());
    out.write("dec", anchor.decDeg());
    out.write("nDetections", row.detections());
    out.write("firstMjd", row.firstMjd());
    out.write("lastMjd", row.lastMjd());
  }
}
