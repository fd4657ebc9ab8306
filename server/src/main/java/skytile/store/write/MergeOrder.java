package skytile.store.write;

import java.util.Arrays;
import java.util.List;
import skytile.store.layer.Layer;

/** Takes the pieces of several levels by rising key, and those of one key oldest first. */
public final class MergeOrder implements MergeInput {
  private final MergeInput[] levels;
  private final long[] keys;
  private int next;

  /** It reads the start of each run. */
  public MergeOrder(List<? extends Layer> layers) {
    levels = MergeInput.of(layers).toArray(MergeInput[]::new);
    keys = Arrays.stream(levels).mapToLong(MergeInput::key).toArray();
    next = firstLeast(keys);
  }

  @Override
  public long key() {
    return keys[next];
  }

  @Override
  public void copyTo(RunWriter writer) {
    long key = keys[next];
    levels[next].copyTo(writer);
    keys[next] = levels[next].key();
    if (keys[next] != key) {
      next = firstLeast(keys);
    }
  }

  @Override
  public void pause() {
    Arrays.stream(levels).forEach(MergeInput::pause);
  }

  private static int firstLeast(long[] keys) {
    int first = 0;
    long least = keys[0];
    for (int at = 1; at < keys.length; at++) {
      first += (at - first) & (int) ((keys[at] - least) >> 63); // a branch would be a guess
      least = Math.min(least, keys[at]);
    }
    return first;
  }
}
