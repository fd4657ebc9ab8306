package skytile.store.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import skytile.store.Region;
import skytile.store.layer.Layer;
import skytile.store.layer.MemoryLayer;
import skytile.store.layer.PackedRun;

/**
 * Reads layers for a {@code Merge}: their pieces of light curves and then visits, by rising key.
 */
public interface MergeInput {
  /** That of the next piece, or {@link Region#END}. */
  long key();

  /** Writes the next piece, and moves past it. */
  void copyTo(RunWriter writer);

  /** Lets go of what it has read ahead, since many merges can wait for their turns at once. */
  default void pause() {}

  /** An input for each level, oldest first. A level's runs are opened one after another. */
  static List<MergeInput> of(List<? extends Layer> layers) {
    List<Deque<Layer>> levels = new ArrayList<>();
    for (Layer layer : layers) {
      if (levels.isEmpty()
          || layer.region().fromKey() < levels.getLast().getLast().region().toKey()) {
        levels.add(new ArrayDeque<>());
      }
      levels.getLast().add(layer);
    }
    return levels.stream().<MergeInput>map(Level::new).toList();
  }

  /** Layers whose keys follow on from each other. */
  final class Level implements MergeInput {
    private final Deque<Layer> later;
    private MergeInput current;

    private static MergeInput open(Layer layer) {
      return switch (layer) {
        case MemoryLayer memory -> new MemoryInput(memory);
        case PackedRun run -> new PackedInput(run);
        default -> new PlainInput(layer);
      };
    }

    private Level(Deque<Layer> layers) {
      later = layers;
      current = open(later.remove());
    }

    @Override
    public long key() {
      long key = current.key();
      while (key == Region.END && !later.isEmpty()) {
        current = open(later.remove());
        key = current.key();
      }
      return key;
    }

    @Override
    public void copyTo(RunWriter writer) {
      current.copyTo(writer);
    }

    @Override
    public void pause() {
      current.pause();
    }
  }
}
