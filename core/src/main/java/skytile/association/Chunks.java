package skytile.association;

import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Cuts work into chunks, which run in parallel when there are several. */
final class Chunks {
  private static final int SIZE = 1024;

  interface Work {
    void run(int chunk, int from, int to);
  }

  private Chunks() {}

  static int count(int items) {
    return Math.ceilDiv(items, SIZE);
  }

  static void forEach(int items, Work work) {
    if (count(items) == 1) {
      work.run(0, 0, items);
    } else {
      IntStream.range(0, count(items))
          .parallel()
          .forEach(chunk -> work.run(chunk, chunk * SIZE, Math.min(items, (chunk + 1) * SIZE)));
    }
  }

  /** Begins a step on another core if it has several chunks of items, and gives its result. */
  static <T> Supplier<T> meanwhile(int items, Supplier<T> step) {
    return count(items) > 1 ? ForkJoinTask.adapt(step::get).fork()::join : step;
  }

  /** Each item is a chunk of its own. */
  static <T, R> List<R> map(List<T> items, Function<T, R> work) {
    return (items.size() > 1 ? items.parallelStream() : items.stream()).map(work).toList();
  }

  /** The parts, one after another. */
  static long[] join(long[][] parts) {
    int[] starts = new int[parts.length + 1];
    for (int i = 0; i < parts.length; i++) {
      starts[i + 1] = starts[i] + parts[i].length;
    }
    long[] all = new long[starts[parts.length]];
    forEach(
        parts.length * SIZE,
        (i, _, _) -> System.arraycopy(parts[i], 0, all, starts[i], parts[i].length));
    return all;
  }
}
