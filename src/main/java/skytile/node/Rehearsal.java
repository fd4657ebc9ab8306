package skytile.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import skytile.cluster.Charter;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.control.Controller;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.store.SegmentStore;
import skytile.stream.Selection;
import skytile.stream.Share;
import skytile.stream.StreamLimits;
import skytile.stream.Streams;
import skytile.stream.Subscriber;
import skytile.stream.Window;
import skytile.table.ExposureWriter;
import skytile.table.UploadFormat;
import skytile.table.UploadReader;
import skytile.tile.TileSettings;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Futures;
import skytile.world.Network;
import skytile.world.World;

/**
 * Plays made-up exposures through a private cluster of one, so that the JIT has compiled every
 * role's code before a real exposure needs it. It shares no state, thread or port with the node.
 */
final class Rehearsal {
  private static final int EXPOSURES = 8;
  private static final int DETECTIONS = 25_000;
  private static final Duration LIMIT = Duration.ofSeconds(20);
  private static final List<Member> ALONE = List.of(new Member(0, "", 0, "", true));

  private final CompletableFuture<Long> bug = new CompletableFuture<>();
  private final long deadlineNanos = System.nanoTime() + LIMIT.toNanos();

  private Rehearsal() {}

  /** Returns the number of alerts that came out, and leaves the folder empty. */
  static long play(Path scratch) throws InterruptedException, ExecutionException, TimeoutException {
    Rehearsal rehearsal = new Rehearsal();
    Disk disk = new FolderDisk(scratch);
    disk.list().forEach(disk::delete);
    SegmentStore store = new SegmentStore(disk);
    try (RealWorld threads = new RealWorld("rehearsal-", rehearsal.bug::completeExceptionally)) {
      return rehearsal.play(threads.world(), store);
    } finally {
      disk.list().forEach(disk::delete);
    }
  }

  private long play(World world, SegmentStore store)
      throws InterruptedException, ExecutionException, TimeoutException {
    Services node = new Services(world, new NoNetwork(), store, _ -> new LoneLog(), config());
    node.start();
    try (Streams _ = node.streams()) {
      return play(world, node);
    }
  }

  private long play(World world, Services node)
      throws InterruptedException, ExecutionException, TimeoutException {
    long alerts = 0;
    for (int id = 1; id <= EXPOSURES; id++) {
      Exposure made = madeUp(id);
      UploadFormat format = id % 2 == 0 ? UploadFormat.CSV : UploadFormat.AVRO;
      UploadReader.Part body =
          UploadReader.Part.whole(format, ByteBuffer.wrap(ExposureWriter.write(format, made)));
      Exposure read =
          UploadReader.read(new Heading(id, made.mjd(), made.band()), List.of(body)).whole();
      await(node.survey().save(read, id - 1, false));
      Selection.Bounds bounds = Selection.Bounds.between(id, id);
      alerts += listen(world, node, Selection.all(bounds));
      String where = "snr > 10 AND nHistory >= 3 AND band = 'r'";
      listen(
          world, node, new Selection(bounds, Share.WHOLE, Optional.of(Where.parse(where)), true));
    }
    return alerts;
  }

  private long listen(World world, Services node, Selection selection)
      throws InterruptedException, ExecutionException, TimeoutException {
    Counter counter = new Counter();
    await(node.streams().open(selection)).deliverTo(counter, world.loop());
    return await(counter.total);
  }

  private <T> T await(CompletableFuture<T> step)
      throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture.anyOf(step, bug).get(deadlineNanos - System.nanoTime(), NANOSECONDS);
    return step.get();
  }

  private static Services.Config config() {
    return new Services.Config(
        0,
        ALONE,
        () -> new Controller.Founding(Placement.found(new Charter(10, 2, 8, 1), ALONE), List.of()),
        EXPOSURES,
        Long.MAX_VALUE, // its log is never trimmed
        LIMIT,
        new TileSettings(2 << 20, LIMIT, 1 << 20), // small, so that histories are read from disk
        StreamLimits.forHeap(64 << 20));
  }

  /** Four fifths of the sources are the same each time, seen with a little scatter. */
  private static Exposure madeUp(int id) {
    Random known = new Random(0);
    Random chance = new Random(id);

    Exposure made =
        Exposure.blank(id, 61_000 + 9.5 * id, id % 3 == 0 ? Band.G : Band.R, DETECTIONS);
    for (int row = 0; row < DETECTIONS; row++) {
      Random place = row % 5 == 0 ? chance : known;
      made.keys()[row] = Ids.key(row / 1000, row % 1000);
      made.ra()[row] = 270 + place.nextDouble() + chance.nextGaussian() * 3e-5;
      made.dec()[row] =
          -42 + place.nextDouble() + chance.nextGaussian() * 3e-5; // two HEALPix zones
      made.flux()[row] = (float) chance.nextGaussian(3000, 2000);
      made.fluxErr()[row] = 200;
    }
    return made;
  }

  private static final class Counter implements Subscriber {
    final CompletableFuture<Long> total = new CompletableFuture<>();
    private long alerts;

    @Override
    public CompletableFuture<?> room() {
      return completedFuture(true);
    }

    @Override
    public int take(Window window, int from, int to) {
      alerts += to - from;
      return to;
    }

    @Override
    public void completed(long exposureId) {}

    @Override
    public void ended() {
      total.complete(alerts);
    }

    @Override
    public void failed(Throwable why) {
      total.completeExceptionally(why);
    }
  }

  private static final class NoNetwork implements Network {
    @Override
    public CompletableFuture<byte[]> call(String host, int port, byte[] request) {
      return Futures.unavailable("a rehearsal has no peers");
    }

    @Override
    public void serve(Function<byte[], CompletableFuture<byte[]>> handler) {}
  }
}
