package skytile.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import skytile.alert.AlertSchema;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Charter;
import skytile.cluster.Member;
import skytile.cluster.NoNetwork;
import skytile.cluster.Placement;
import skytile.cluster.Replication;
import skytile.control.Controller;
import skytile.exposure.Decision;
import skytile.exposure.DecisionOffsets;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.heads.HeadLog;
import skytile.limit.Holder;
import skytile.limit.MemoryShare;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.match.MatchSizes;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;
import skytile.publish.send.JsonLines;
import skytile.publish.send.StreamFormat;
import skytile.publish.send.StreamSocket;
import skytile.publish.stream.Streams;
import skytile.save.files.FileSettings;
import skytile.save.ledger.BacklogBound;
import skytile.save.register.RegisterStore;
import skytile.store.replica.TileSettings;
import skytile.store.shard.SegmentStore;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Plays made-up exposures through a private cluster of one, so that the JIT has compiled every
 * role's code before a real exposure needs it. It shares no state, thread or port with the node.
 */
final class WarmUp {
  private static final int EXPOSURES = 24;
  private static final int DETECTIONS = 10_000;
  private static final int UNREAD_STARES = 210;
  private static final int STARES = 120;
  private static final int STARE_PARTS = 3;
  private static final int STARE_FILTERS = 60;
  static final Duration LIMIT = Duration.ofSeconds(20);
  private static final List<Member> ALONE = List.of(new Member(0, "", 0, "", true));

  private final Scheduler loop;
  private final CompletableFuture<?> bug;
  private final long deadlineNanos;

  private final List<Where> filters = WarmUpSky.CONDITIONS.stream().map(Where::parse).toList();

  private WarmUp(Scheduler loop, CompletableFuture<?> bug, Duration limit) {
    deadlineNanos = System.nanoTime() + limit.toNanos();
    this.loop = loop;
    this.bug = bug;
  }

  /**
   * Leaves the folder empty.
   *
   * @param stream is shown each exposure's whole stream
   */
  static void play(Path scratch, Duration limit, Consumer<ByteBuf> stream)
      throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture<Long> bug = new CompletableFuture<>();
    Disk disk = new FolderDisk(scratch);
    disk.list().forEach(disk::delete);
    SegmentStore store = new SegmentStore(disk);
    try (RealWorld threads = new RealWorld("rehearsal-", bug::completeExceptionally)) {
      World world = threads.world();
      WarmUp warmUp = new WarmUp(world.loop(), bug, limit);
      Services node =
          new Services(
              world,
              new NoNetwork(),
              store,
              new RegisterStore(disk, RegisterStore.PAGE_ROWS),
              disk,
              disk,
              new HeadLog.Settings(() -> disk, 1),
              CatalogShelf.EMPTY,
              _ -> new InMemoryLog(),
              config());
      // The threads end first, since streams that are cut short still read their pages.
      try (Streams _ = node.streams();
          threads) {
        node.start();
        warmUp.play(node, stream);
        warmUp.stare(node);
      }
    } finally {
      disk.list().forEach(disk::delete);
    }
  }

  private void play(Services node, Consumer<ByteBuf> stream)
      throws InterruptedException, ExecutionException, TimeoutException {
    for (int id = 1; id <= EXPOSURES; id++) {
      Exposure made = WarmUpSky.exposure(id, DETECTIONS);
      UploadFormat format = id % 2 == 0 ? UploadFormat.CSV : UploadFormat.AVRO;
      UploadReader.Part body =
          UploadReader.Part.whole(format, ByteBuffer.wrap(ExposureWriter.write(format, made)));
      Exposure read =
          UploadReader.read(new Heading(id, made.mjd(), made.band()), List.of(body)).whole();
      await(node.ledger().save(read.with(made.coverage()), id - 1, false));
      codeForTheFeed(made);
      List<CompletableFuture<Void>> ends = new ArrayList<>();
      ends.add(listen(node, id, Optional.empty(), new Drain(loop, stream)));
      if (id % 2 == 0) {
        await(ends.getFirst()); // with no whole stream open, filters take the other path
      }
      for (Filter filter : filters) {
        ends.add(listen(node, id, Optional.of(filter), new Drain(loop, _ -> {})));
      }
      await(Futures.all(ends));
    }
  }

  /** Long histories, and a crowd of subscribers that stay, take other paths through most roles. */
  private void stare(Services node)
      throws InterruptedException, ExecutionException, TimeoutException {
    int first = EXPOSURES + UNREAD_STARES + 1;
    int last = first + STARES - 1;
    for (int id = EXPOSURES + 1; id < first; id++) {
      await(node.ledger().save(WarmUpSky.stare(id), id - 1, false));
    }
    var bounds = Selection.Bounds.between(first, last);
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    for (int n = 0; n < STARE_PARTS + STARE_FILTERS; n++) {
      Selection selection =
          n < STARE_PARTS
              ? new Selection(bounds, new StreamPart(n, STARE_PARTS), Optional.empty(), true)
              : new Selection(
                  bounds, StreamPart.WHOLE, Optional.of(WarmUpSky.filter(n)), n % 3 > 0);
      boolean hasMatches = selection.filter().flatMap(Filter::toMatch).isPresent();
      ends.add(listen(node, selection, formatOf(n, hasMatches), false, new Drain(loop, _ -> {})));
    }
    for (int id = first; id <= last; id++) {
      await(node.ledger().save(WarmUpSky.stare(id), id - 1, false));
      await(node.ledger().awaitDecided(id));
    }
    await(Futures.all(ends));
  }

  private static Function<AlertSchema, StreamFormat> formatOf(int n, boolean hasMatches) {
    boolean hasProgress = n % 4 > 0;
    return schema ->
        switch (n % 16) {
          case 5 -> new JsonLines(schema, hasProgress, hasMatches);
          case 7 -> new ArrowStream(schema, false, hasProgress, hasMatches);
          case 9 -> new AvroContainer("zstandard", hasProgress, hasMatches);
          case 11 -> new AvroContainer("deflate", hasProgress, hasMatches);
          default -> new AvroContainer("null", hasProgress, hasMatches);
        };
  }

  /** Any objects near the rows will do, as in a real decision. */
  private static void codeForTheFeed(Exposure rows) {
    long[] objects = DecisionOffsets.ownCells(rows);
    Arrays.setAll(objects, row -> objects[row] ^ (row % 1000));
    Decision decision = new Decision(objects, new byte[rows.size()], new int[0]);
    var _ = DecisionOffsets.decode(rows, DecisionOffsets.encode(rows, decision));
  }

  private CompletableFuture<Void> listen(
      Services node, long id, Optional<Filter> filter, Drain drain)
      throws InterruptedException, ExecutionException, TimeoutException {
    Selection selection =
        new Selection(Selection.Bounds.between(id, id), StreamPart.WHOLE, filter, true);
    boolean hasCheckpoints = id % 4 < 2;
    return listen(
        node,
        selection,
        _ -> new AvroContainer("null", hasCheckpoints, false),
        hasCheckpoints,
        drain);
  }

  private CompletableFuture<Void> listen(
      Services node,
      Selection selection,
      Function<AlertSchema, StreamFormat> formats,
      boolean hasCheckpoints,
      Drain drain)
      throws InterruptedException, ExecutionException, TimeoutException {
    node.sender()
        .connect(
            await(node.streams().open(selection)),
            formats,
            new Framing(hasCheckpoints, 0, 1),
            drain);
    return drain.closed();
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
        () -> new Controller.Founding(Placement.found(new Charter(10, 2, 8, 1), ALONE)),
        Replication.of(1),
        new BacklogBound(UNREAD_STARES + STARES, Integer.MAX_VALUE),
        new FileSettings(
            FileSettings.USUAL_INLINE_BYTES,
            FileSettings.USUAL_GROUPED_BYTES,
            Long.MAX_VALUE,
            0,
            0), // no file is deleted
        LIMIT,
        /* isInLeadZone= */ false,
        new TileSettings(2 << 20, LIMIT, 1 << 20), // small, so that histories are read from disk
        StreamLimits.at(128),
        MatchSizes.USUAL,
        MemoryShare.PROCESS_MIB);
  }

  /** A connection that takes everything at once. */
  private record Drain(Scheduler loop, Consumer<ByteBuf> reader, CompletableFuture<Void> closed)
      implements StreamSocket {
    Drain(Scheduler loop, Consumer<ByteBuf> reader) {
      this(loop, reader, new CompletableFuture<>());
    }

    @Override
    public int offer(List<ByteBuffer> bytes) {
      int length = bytes.stream().mapToInt(ByteBuffer::remaining).sum();
      bytes.forEach(some -> reader.accept(Unpooled.wrappedBuffer(some)));
      return length;
    }

    @Override
    public CompletableFuture<?> writable() {
      return completedFuture(null);
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      loop.schedule(delay, task);
    }

    @Override
    public void end() {
      closed.complete(null);
    }

    @Override
    public Origin origin() {
      return Holder.NODE.origin();
    }

    @Override
    public void abort() {
      closed.completeExceptionally(new Unavailable("a stream of the rehearsal was cut"));
    }
  }
}
