package skytile.catalog;

import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.exposure.ContentHash;
import skytile.wire.Checksum;
import skytile.world.BadInput;
import skytile.world.BoundedCache;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * A folder of catalogues' files, each named by the SHA-256 of its bytes, so a copy from anywhere is
 * as good as the first. A file is <em>held</em> once this process has written it, or read all of
 * it. Every read is checked, and a file that fails counts as lacking until it is held again. Calls
 * block, and any thread may make them.
 */
public final class CatalogShelf {
  /** Of a node's data, a mirror's and a backup. */
  public static final String FOLDER = "catalogs";

  /** An index may be as long as this. Other files have about 4 MiB. */
  public static final int MAX_FILE_BYTES = 16 << 20;

  /** For a process that has no catalogues. */
  public static final CatalogShelf EMPTY = new CatalogShelf();

  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");
  private static final int INDEX = -1;

  private record Key(String catalog, int page) {}

  private final Supplier<Disk> folders;
  private final @Nullable Disk folder;
  private final BoundedCache<Object, Object> cache;

  /** The files that are not known to be lacking, and whether each is held. */
  private final Map<String, Boolean> present = new ConcurrentHashMap<>();

  private volatile Runnable onLack = () -> {};

  /** The supplier makes the folder if it is not there, since somebody may have deleted it. */
  public CatalogShelf(Supplier<Disk> folders, long cacheBytes) {
    this.folders = folders;
    folder = folders.get();
    cache = new BoundedCache<>(cacheBytes);
    folder.list().forEach(name -> present.put(name, false));
  }

  public CatalogShelf(Disk folder, long cacheBytes) {
    this(() -> folder, cacheBytes);
  }

  private CatalogShelf() {
    folders = this::disk;
    folder = null;
    cache = new BoundedCache<>(0);
  }

  public static String hashOf(byte[] bytes) {
    return HexFormat.of().formatHex(ContentHash.sha256().digest(bytes));
  }

  public static String requireHash(String text) {
    BadInput.require(HASH.matcher(text).matches(), "a file's name is its SHA-256, in lower case");
    return text;
  }

  /** Has it say when a file that seemed to be there fails a read. */
  public void onLack(Runnable listener) {
    onLack = listener;
  }

  /** All that the folder has, whatever their state. */
  public List<String> list() {
    return folders.get().list();
  }

  /** The files that are held, sorted, even if they have since vanished. */
  public List<String> held() {
    return present.keySet().stream().filter(this::holds).sorted().toList();
  }

  public boolean holds(String file) {
    return present.getOrDefault(file, false);
  }

  /** Syncs a file, unless the bytes are not those of its name. */
  public synchronized void put(String file, byte[] bytes) {
    BadInput.require(hashOf(bytes).equals(file), "the bytes of " + file + " fail their hash");
    present.remove(file);
    folders.get().write(file, bytes);
    present.put(file, true);
  }

  public synchronized void delete(String file) {
    present.remove(file);
    disk().delete(file);
  }

  /** All of a file. Throws {@link Unavailable} if it is missing or damaged. */
  public byte[] read(String file) {
    return checked(
        requireHash(file), disk -> disk.read(file).filter(bytes -> hashOf(bytes).equals(file)));
  }

  /**
   * Makes this shelf hold all of a catalogue.
   *
   * @param source gives a file that is missing or damaged here
   */
  public void fill(String catalog, Function<String, byte[]> source) {
    fillFile(catalog, source);
    index(catalog).files().forEach(file -> fillFile(file, source));
  }

  private void fillFile(String file, Function<String, byte[]> source) {
    if (!holds(file) && !takeOver(file)) {
      put(file, source.apply(file));
    }
  }

  /** An earlier process may have been killed before it had synced the file's name. */
  private synchronized boolean takeOver(String file) {
    try {
      var _ = read(file);
    } catch (Unavailable _) {
      return false;
    }
    disk().syncFolder();
    present.put(file, true);
    return true;
  }

  /** The index and all that it names. Throws {@link Unavailable} if that cannot be read. */
  public List<String> filesOf(String catalog) {
    return Stream.concat(Stream.of(catalog), index(catalog).files().stream()).toList();
  }

  /** Reads what a catalogue's index says of it. */
  public CatalogLabel label(String name, String catalog) {
    CatalogIndex index = index(catalog);
    int rows = (int) (index.pageBytes() / CatalogPage.rowBytes(index.columns().size()));
    return new CatalogLabel(
        name, catalog, rows, index.pageBytes() + read(catalog).length, index.columns());
  }

  /** Throws {@link Unavailable} if a file of it is known to be lacking. */
  public void requirePresent(CatalogLabel label) {
    if (!present.containsKey(label.hash())
        || !present.keySet().containsAll(filesOf(label.hash()))) {
      throw new Unavailable("this server is still fetching the catalog " + label.name());
    }
  }

  /** Keeps the results of some searches among the pages, and so within the same bound. */
  public double[] results(Object key, Supplier<double[]> blank) {
    synchronized (cache) {
      if (cache.get(key) instanceof double[] known) {
        return known;
      }
      double[] fresh = blank.get();
      cache.put(key, fresh, (long) Double.BYTES * fresh.length + 256);
      return fresh;
    }
  }

  CatalogIndex index(String catalog) {
    Key key = new Key(catalog, INDEX);
    if (cache.get(key) instanceof CatalogIndex known) {
      return known;
    }
    CatalogIndex index = CatalogIndex.decode(read(catalog));
    cache.put(key, index, index.memoryBytes());
    return index;
  }

  CatalogPage page(String catalog, CatalogIndex index, int number) {
    Key key = new Key(catalog, number);
    if (cache.get(key) instanceof CatalogPage known) {
      return known;
    }
    CatalogIndex.Page at = index.pages().get(number);
    String file = index.files().get(at.file());
    byte[] bytes = checked(file, disk -> disk.open(file).flatMap(input -> read(input, at)));
    CatalogPage page = new CatalogPage(number, bytes, index.columns());
    cache.put(key, page, page.memoryBytes());
    return page;
  }

  private static Optional<byte[]> read(Disk.Input input, CatalogIndex.Page at) {
    try (input) {
      return Optional.of(input.readUnadvised(at.offset(), at.length()))
          .filter(bytes -> Checksum.of(bytes, 0, bytes.length) == at.checksum());
    }
  }

  private byte[] checked(String file, Function<Disk, Optional<byte[]>> reader) {
    String why = "is missing or damaged";
    try {
      Optional<byte[]> bytes = reader.apply(disk());
      if (bytes.isPresent()) {
        return bytes.get();
      }
    } catch (UncheckedIOException e) {
      why = "cannot be read: " + e.getMessage();
    }
    if (present.remove(file) != null) {
      onLack.run();
    }
    throw new Unavailable("the file %s/%s %s".formatted(FOLDER, file, why));
  }

  private Disk disk() {
    if (folder == null) {
      throw new Unavailable("this process has no catalogs");
    }
    return folder;
  }
}
