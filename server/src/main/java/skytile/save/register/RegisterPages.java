package skytile.save.register;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.DecidedExposure;
import skytile.exposure.RegisterRow;
import skytile.save.files.UnsureNames;
import skytile.save.ledger.Lineage;
import skytile.wire.Wire;
import skytile.world.BoundedCache;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * The full pages in a register's folder. Calls block. Any thread may read, and one writes at a
 * time.
 */
final class RegisterPages {
  /** A page is full at this size too, so a flipped bit costs a copy of about so much. */
  static final int PAGE_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RegisterPages.class);
  private static final String DRAFT = "page.draft";
  private static final long CACHE_BYTES = 8L << 20;
  private static final int HEAP_BYTES_A_HEAD = 300;

  private final Disk disk;
  private final int pageRows;
  private final BoundedCache<PageRange, List<DecidedExposure>> heads =
      new BoundedCache<>(CACHE_BYTES);
  private final Set<String> unsynced = ConcurrentHashMap.newKeySet();
  private boolean isSecured;
  private volatile Consumer<PageRange> onFailure = _ -> {};

  RegisterPages(Disk disk, int pageRows) {
    this.disk = disk;
    this.pageRows = pageRows;
  }

  void onFailure(Consumer<PageRange> listener) {
    onFailure = listener;
  }

  /**
   * The pages that lead up to a position, or else to the newest page, with a gap wherever one is
   * missing. Any other is left over from a write that was cut short.
   */
  static List<PageRange> chain(List<String> names, Optional<Lineage> end) {
    Map<Lineage, PageRange> byLast = new HashMap<>();
    NavigableMap<Long, Lineage> ends = new TreeMap<>(Map.of(0L, Lineage.NONE));
    for (String name : names) {
      PageRange.parse(name)
          .ifPresent(
              page -> {
                byLast.put(page.last(), page);
                ends.put(page.lastId(), page.last());
              });
    }
    List<PageRange> chain = new ArrayList<>();
    for (Lineage at = end.orElse(ends.lastEntry().getValue());
        at.exposureId() > 0;
        at = chain.getLast().before()) {
      chain.add(
          byLast.getOrDefault(at, PageRange.gap(ends.lowerEntry(at.exposureId()).getValue(), at)));
    }
    Collections.reverse(chain);
    return chain;
  }

  /** The first of these rows that fill a page, or none. Every node cuts the same pages. */
  List<RegisterRow> firstPage(List<RegisterRow> rows) {
    long bytes = 0;
    for (int count = 1; count <= rows.size() && rows.get(count - 1).isPublished(); count++) {
      bytes += rows.get(count - 1).bytes();
      if (count == pageRows || bytes >= PAGE_BYTES) {
        return rows.subList(0, count);
      }
    }
    return List.of();
  }

  /**
   * A new name whose sync fails is taken back, or a later read would trust what a power cut loses.
   * One that was there before stays, since it may be the last copy, but fails {@link #verify}.
   */
  PageRange write(Lineage before, List<RegisterRow> rows) {
    PageRange page = PageRange.of(before, rows);
    write(page.name(), PageFile.encode(before, rows));
    return page;
  }

  private void write(String name, byte[] bytes) {
    boolean isNew = !disk.has(name);
    try (Disk.Output file = disk.create(DRAFT)) {
      file.append(bytes, 0, bytes.length);
      file.sync();
    }
    UnsureNames.mark(disk, name);
    disk.rename(DRAFT, name);
    try {
      disk.syncFolder();
    } catch (UncheckedIOException e) {
      unsynced.add(name);
      if (isNew) {
        disk.rename(name, DRAFT);
      }
      throw e;
    }
    unsynced.remove(name);
    UnsureNames.clear(disk, name);
  }

  /**
   * Writes anew the pages whose names an earlier process may have failed to sync. One that is
   * damaged too is left to be copied.
   */
  void secure(List<PageRange> pages) {
    if (isSecured) {
      return;
    }
    Set<String> unsure = UnsureNames.in(disk.list());
    for (PageRange page : pages) {
      if (unsure.contains(page.name())) {
        try {
          tryRead(page, PageFile::verify);
          write(page.name(), disk.read(page.name()).orElseThrow());
        } catch (Wire.Malformed _) {
          onFailure.accept(page);
        }
      }
    }
    isSecured = true;
  }

  /** Throws unless the page is whole, and its last write did not fail. */
  void verify(PageRange page) {
    PageFile.require(!unsynced.contains(page.name()), "may not be synced");
    tryRead(page, PageFile::verify);
  }

  Optional<String> damage(PageRange page) {
    try {
      verify(page);
      return Optional.empty();
    } catch (Wire.Malformed | UncheckedIOException e) {
      String file = page.rows() == 0 ? "" : " from " + page.name();
      return Optional.of(page + " cannot be read" + file + ": " + e.getMessage());
    }
  }

  List<DecidedExposure> heads(PageRange page) {
    List<DecidedExposure> known = heads.get(page);
    if (known == null) {
      known = read(page, PageFile::heads);
      heads.put(page, known, (long) known.size() * HEAP_BYTES_A_HEAD);
    }
    return known;
  }

  /** Any failure is reported, and thrown as {@link Unavailable}. */
  <T> T read(PageRange page, Function<PageFile, T> reader) {
    return reporting(page, () -> tryRead(page, reader));
  }

  /** The same, for any step of reading a page. */
  <T> T reporting(PageRange page, Supplier<T> step) {
    try {
      return step.get();
    } catch (Wire.Malformed | UncheckedIOException e) {
      onFailure.accept(page);
      throw new Unavailable(page + " cannot be read here: " + e.getMessage());
    }
  }

  private <T> T tryRead(PageRange page, Function<PageFile, T> reader) {
    try (PageFile file = open(page)) {
      return reader.apply(file);
    }
  }

  PageFile open(PageRange page) {
    PageFile file = PageFile.open(disk, page.name());
    if (!file.before().equals(page.before())) {
      file.close();
      throw new Wire.Malformed("the file is another page");
    }
    return file;
  }

  /** Takes a file out of the register, if it is there, and keeps it. */
  void setAside(String name) {
    List<String> names = disk.list();
    if (names.contains(name)) {
      String aside = asideName(name, names);
      LOG.warn("the register's file {} is set aside as {}", name, aside);
      disk.rename(name, aside);
      disk.syncFolder();
    }
  }

  static String asideName(String name, List<String> names) {
    return name + ".aside-" + names.stream().filter(it -> it.startsWith(name + ".aside-")).count();
  }
}
