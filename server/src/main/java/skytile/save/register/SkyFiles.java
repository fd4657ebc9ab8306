package skytile.save.register;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.coverage.CoverageIndex;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * What the {@link SkyIndex} and a {@link RegisterSummary} need of each group of pages, in one small
 * file, so that a start reads few pages. Its name has the group's last digest, so it fits no other
 * history. The files are derived: one that is missing, damaged or another group's is made again.
 * Calls block, on any thread.
 */
final class SkyFiles {
  static final int GROUP_PAGES = 32;

  /**
   * Its checksum shows that it is whole, and its own name that it is no other file's.
   *
   * @param totals release 3 wrote none
   */
  @Tag("RegisterSky")
  record Packed(
      long[] exposures, List<Rider.Carried> riders, String name, Optional<RowTotals> totals) {
    static Packed of(Stream<DecidedExposure> rows, String name) {
      LongArrayList exposures = new LongArrayList();
      List<Rider.Carried> riders = new ArrayList<>();
      RowTotals totals = RowTotals.NONE;
      for (var each = rows.iterator(); each.hasNext(); ) {
        ExposureRecord row = each.next().exposure();
        exposures.addElements(exposures.size(), CoverageIndex.pack(Stream.of(row)));
        riders.addAll(Rider.Carried.by(row));
        totals = totals.plus(RowTotals.of(row));
      }
      return new Packed(exposures.toLongArray(), riders, name, Optional.of(totals));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(SkyFiles.class);

  private final Disk disk;
  private final RegisterPages pages;

  SkyFiles(Disk disk, RegisterPages pages) {
    this.disk = disk;
    this.pages = pages;
  }

  /** Writes the file of the last group, if the newest of these pages has just filled it. */
  void follow(List<PageRange> all) {
    if (all.size() % GROUP_PAGES == 0) {
      try {
        make(all.subList(all.size() - GROUP_PAGES, all.size()));
      } catch (Unavailable e) {
        LOG.debug("a sky file is left for the next start: {}", e.getMessage());
      }
    }
  }

  Packed read(List<PageRange> group) {
    return stored(group).orElseGet(() -> make(group));
  }

  /**
   * The same for any pages in a row, and with their totals. It writes nothing, and fails at a gap.
   */
  Packed withTotals(List<PageRange> group) {
    boolean hasGap = group.stream().anyMatch(page -> page.rows() == 0);
    return stored(group)
        .filter(it -> it.totals().isPresent() && !hasGap)
        .orElseGet(() -> pack(group));
  }

  private Optional<Packed> stored(List<PageRange> group) {
    return readDerived(Packed.class, name(group)).filter(it -> it.name().equals(name(group)));
  }

  /** Empty if the file is missing, damaged or cannot be read. */
  <T> Optional<T> readDerived(Class<T> type, String name) {
    try {
      return disk.read(name).flatMap(it -> Envelope.decode(type, it, "the register"));
    } catch (UncheckedIOException e) {
      LOG.debug("{} cannot be read: {}", name, e.getMessage());
      return Optional.empty();
    }
  }

  /** A failure only means that the next start works it out again. */
  synchronized void writeDerived(String name, Record content) {
    try {
      disk.write(name, Envelope.encode(content));
    } catch (UncheckedIOException e) {
      LOG.debug("{} cannot be written: {}", name, e.getMessage());
    }
  }

  private synchronized Packed make(List<PageRange> group) {
    Packed packed = pack(group);
    writeDerived(name(group), packed);
    return packed;
  }

  private Packed pack(List<PageRange> group) {
    return Packed.of(
        group.stream().flatMap(page -> pages.read(page, PageFile::heads).stream()), name(group));
  }

  private static String name(List<PageRange> group) {
    return String.format(
        Locale.ROOT,
        "%011d-%011d.%s.sky",
        group.getFirst().before().exposureId(),
        group.getLast().lastId(),
        group.getLast().last().digest().orElseThrow());
  }
}
