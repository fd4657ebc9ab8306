package skytile.save.register;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * The time and heap that the sky index takes at a start, with its files and then without them.
 * Arguments: an empty folder, and the number of exposures. Each has one large chip, in pages as
 * many as those of 189 chips would be.
 */
public final class SkyIndexBenchmark {
  private static final int PAGE_ROWS = 270;
  private static final int LOOK_UPS = 50;

  private SkyIndexBenchmark() {}

  public static void main(String[] args) {
    Disk disk = new FolderDisk(Path.of(args[0]));
    int exposures = Integer.parseInt(args[1]);
    fill(new RegisterStore(disk, PAGE_ROWS), exposures);
    for (int run = 0; run < 3; run++) {
      start("with its files", disk, exposures);
    }
    disk.list().stream().filter(name -> name.endsWith(".sky")).forEach(disk::delete);
    start("from the pages", disk, exposures);
  }

  private static void fill(RegisterStore store, int exposures) {
    SplittableRandom random = new SplittableRandom(1);
    HistoryDigest digest = HistoryDigest.origin(2);
    List<RegisterRow> rows = new ArrayList<>();
    for (int id = 1; id <= exposures; id++) {
      double ra = random.nextDouble(350);
      double dec = Math.toDegrees(Math.asin(random.nextDouble(-0.95, 0)));
      List<Position> corners =
          List.of(
              new Position(ra, dec),
              new Position(ra + 3, dec),
              new Position(ra + 3, dec + 3),
              new Position(ra, dec + 3));
      Coverage coverage = Coverage.of(List.of(new Coverage.Chip(0, 900, corners)));
      ExposureRecord record =
          ExposureRecord.of(Exposure.blank(id, 61_000 + id / 1000.0, Band.R, 0).with(coverage), 2);
      digest = digest.then(record);
      rows.add(new RegisterRow(new DecidedExposure(record, digest), true, new int[0], coverage));
      if (rows.size() == 16 * PAGE_ROWS || id == exposures) {
        store.append(rows);
        store.sync();
        rows.clear();
      }
    }
  }

  private static void start(String how, Disk disk, int exposures) {
    RegisterStore store = new RegisterStore(disk, PAGE_ROWS);
    store.load();
    long heap = heapBytes();
    long started = cpuNanos();
    var index = new SkyIndex(store, () -> exposures, Runnable::run, Runnable::run).upTo(exposures);
    long loaded = cpuNanos();
    long held = heapBytes() - heap;
    long asked = cpuNanos();
    int limits = 0;
    for (int ra = 10; ra < 10 + LOOK_UPS; ra++) {
      long object = Healpix.index(Healpix.MAX_ORDER, ra, -30);
      limits += index.limits(object, exposures, new long[0]).size();
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f s of CPU, %d MB of heap; a look-up of %d limits takes %.0f ms%n",
        how,
        (loaded - started) / 1e9,
        held / 1_000_000,
        limits / LOOK_UPS,
        (cpuNanos() - asked) / 1e6 / LOOK_UPS);
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
