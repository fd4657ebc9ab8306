package skytile.save.register;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.coverage.CoverageIndex;
import skytile.exposure.DecidedExposure;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * What the {@link SkyIndex} needs of each group of pages, in one small file, so that a start reads
 * few pages. Its name has the group's last digest, so it fits no other history. The files are
 * derived: one that is missing, damaged or another group's is made again. Calls block, on any
 * thread.
 */
final class SkyFiles {
  static final int GROUP_PAGES = 32;

  /** Its checksum shows that it is whole, and its own name that it is no other file's. */
  @Tag("RegisterSky")
  record Packed(long[] exposures, String name) {}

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

  /** As {@link CoverageIndex#pack}. */
  long[] read(List<PageRange> group) {
    Optional<Packed> stored = Optional.empty();
    try {
      stored =
          disk.read(name(group))
              .flatMap(it -> Envelope.decode(Packed.class, it, "the register"))
              .filter(it -> it.name().equals(name(group)));
    } catch (UncheckedIOException e) {
      LOG.debug("a sky file cannot be read: {}", e.getMessage());
    }
    return stored.orElseGet(() -> make(group)).exposures();
  }

  private synchronized Packed make(List<PageRange> group) {
    var packed =
        new Packed(
            CoverageIndex.pack(
                group.stream()
                    .flatMap(page -> pages.read(page, PageFile::heads).stream())
                    .map(DecidedExposure::exposure)),
            name(group));
    try {
      disk.write(name(group), Envelope.encode(packed));
    } catch (UncheckedIOException e) {
      LOG.debug("a sky file cannot be written: {}", e.getMessage());
    }
    return packed;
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
