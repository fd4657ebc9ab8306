package skytile.store.index;

import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.world.Bisection;

/**
 * Walks a run's index: a root in memory, over directories, over leaves. A parent's key is its
 * child's last, so the same search serves at each level. It only moves forward.
 */
public final class TableCursor<L extends SortedKeys> {
  public interface Parser<L> {
    L parse(byte[] bytes, int offset, int length);
  }

  private final RunFile file;
  private final IndexNode root;
  private final LeafReader leaves;
  private final Parser<L> parser;
  private final SeekHints wanted;
  private Directory directory = Directory.EMPTY;
  private @Nullable L leaf;
  private long lastKeyOfLeaf = Long.MIN_VALUE;
  private int inRoot;
  private int inDirectory;
  private int inLeaf;

  public TableCursor(
      RunFile file, IndexNode root, SeekHints wanted, LeafRoom room, Parser<L> parser) {
    this.file = file;
    this.root = root;
    this.wanted = wanted;
    this.leaves = new LeafReader(file, wanted, room);
    this.parser = parser;
  }

  /**
   * Moves to the first entry at or past this key, which is not negative; false if there is none.
   */
  public boolean seek(long key) {
    if (key > lastKeyOfLeaf) {
      if (!findLeaf(key)) {
        return false;
      }
      enterLeaf(inDirectory);
    }
    inLeaf = leaf().ceiling(key, inLeaf);
    return true;
  }

  /** The same, but it may also give false, and read no leaf, if the table lacks this very key. */
  public boolean seekExactly(long key) {
    if (key > lastKeyOfLeaf && wanted.areKeys()) {
      if (!findLeaf(key) || !directory.mayHave(inDirectory, key)) {
        return false;
      }
      enterLeaf(inDirectory);
      directory.learn(inDirectory, leaf());
    }
    return seek(key);
  }

  /** Whether seeking this key would leave the disk alone. To tell that, it leaves it alone too. */
  public boolean isLeafCached(long key) {
    return !root.reaches(key)
        || (file.hasDirectory(root, root.ceiling(key, 0))
            && findLeaf(key)
            && file.isCached(
                directory.leaves.position(inDirectory), directory.leaves.length(inDirectory)));
  }

  private boolean findLeaf(long key) {
    if (!directory.leaves.reaches(key)) {
      if (!root.reaches(key)) {
        return false;
      }
      enterDirectory(root.ceiling(key, inRoot));
    }
    inDirectory = directory.leaves.ceiling(key, inDirectory);
    return true;
  }

  /** Moves to the next entry, which must exist. */
  public void next() {
    if (++inLeaf < leaf().size()) {
      return;
    }
    if (++inDirectory == directory.leaves.size()) {
      enterDirectory(inRoot + 1);
    }
    enterLeaf(inDirectory);
  }

  /** Moves on to a later leaf: to its first entry at or past this key; false if there is none. */
  public boolean leaveLeaf(long key) {
    if (key > lastKeyOfLeaf) {
      return seek(key);
    }
    inLeaf = leaf().size() - 1;
    next();
    return true;
  }

  /**
   * Among the leaves of this directory that end in the present key, bisects for the first that is
   * not passed, or else takes the last. It says whether that was a move.
   */
  public boolean skipLeaves(Predicate<L> isPassed) {
    long key = key();
    if (lastKeyOfLeaf != key || !isPassed.test(leaf())) {
      return false;
    }
    int first = inDirectory + 1;
    int more =
        Bisection.first(
            directory.leaves.size() - first, it -> directory.leaves.key(first + it) > key);
    if (more > 0) {
      IntFunction<L> later =
          it ->
              parser.parse(
                  file.value(directory.leaves, first + it), 0, directory.leaves.length(first + it));
      enterLeaf(first + Bisection.first(more - 1, it -> !isPassed.test(later.apply(it))));
    }
    return more > 0;
  }

  private void enterDirectory(int entry) {
    // A scan would only push out what other reads come back to.
    directory =
        wanted.equals(SeekHints.ALL)
            ? new Directory(file.child(root, entry))
            : file.directory(root, entry);
    inRoot = entry;
    inDirectory = 0;
  }

  private void enterLeaf(int entry) {
    leaf = leaves.leaf(directory, entry, parser);
    lastKeyOfLeaf = directory.leaves.key(entry);
    inDirectory = entry;
    inLeaf = 0;
  }

  public L leaf() {
    return Objects.requireNonNull(leaf);
  }

  /** Moves on to an entry of the same leaf. */
  public void moveTo(int entry) {
    inLeaf = entry;
  }

  public int entry() {
    return inLeaf;
  }

  public long key() {
    return leaf().key(inLeaf);
  }
}
