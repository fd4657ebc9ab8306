package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.association.AnchorPlane;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.Decision;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.exposure.PagedCurve;
import skytile.exposure.RandomColumns;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.wire.ByteSink;
import skytile.wire.Checksum;

/** What a shard should hold, kept the plain way, with slices made up for it. */
final class ModelShard {
  private static final long ID_STEP = 0x1234_5678_9abcL;

  private static final int MOST_ALERTS = 300;

  private static final Charter ONE_SHARD = new Charter(10, 2, 1, 1);

  private final TreeMap<Long, KnownObjects> sums = new TreeMap<>();
  private final TreeMap<Long, Decision> decisions = new TreeMap<>();
  private final SplittableRandom random;
  private final int objects;
  private final List<Slice> slices = new ArrayList<>();
  private final List<Slice> ahead = new ArrayList<>();
  private final Map<Long, Exposure> exposures = new HashMap<>();
  private UnaryOperator<Exposure> addExtras = UnaryOperator.identity();
  private long position;
  private long end;
  private boolean isSkewed;

  ModelShard(SplittableRandom random, int objects) {
    this.random = random;
    this.objects = objects;
  }

  /** Its slices get a survey's own columns, of which more are declared as it goes on. */
  ModelShard with(RandomColumns columns) {
    addExtras = columns::next;
    return this;
  }

  /** From now on, half of the detections go to one object in 64. */
  void skewed() {
    isSkewed = true;
  }

  long position() {
    return position;
  }

  Lineage lineage() {
    return at(position);
  }

  /** A made-up history, in which each position has a digest of its own. */
  static Lineage at(long position) {
    return Lineage.of(position, new HistoryDigest(position, -position));
  }

  /** Values are ordinary or wild, and decided by either recipe, from one slice to the next. */
  Slice next(int detections) {
    return next(detections, random.nextBoolean());
  }

  Slice next(int detections, boolean recipe1) {
    position += 1 + random.nextInt(3);
    long[] ids =
        random
            .longs(detections, 0, objects)
            .map(id -> (isSkewed && id % 2 == 0 ? id & -64 : id) * ID_STEP)
            .toArray();
    boolean wild = random.nextInt(4) == 0;
    Band band = List.of(Band.values()).get(random.nextInt(Band.values().length));
    Exposure rows = Exposure.blank(position, random.nextDouble(6e4, 7e4), band, detections);
    for (int row = 0, key = -1; row < detections; row++) {
      key += 1 + random.nextInt((1 << 28) / detections);
      Position anchor = Healpix.centreVector(ids[row]).position();
      rows.keys()[row] = key;
      rows.ra()[row] = wild ? random.nextDouble(360) : anchor.raDeg() + random.nextDouble(1e-4);
      rows.dec()[row] =
          wild ? random.nextDouble(-90, 90) : anchor.decDeg() + random.nextDouble(1e-4);
      rows.flux()[row] = wild ? Float.intBitsToFloat(random.nextInt()) : random.nextFloat(9, 99);
      rows.fluxErr()[row] = wild ? Float.NaN : 3;
      rows.flags()[row] = wild ? random.nextInt() : 0;
    }
    Decision decision = Decision.ofRecipe1(ids);
    if (!recipe1) {
      byte[] confidences = new byte[detections];
      random.nextBytes(confidences);
      int[] shifts = random.ints(3L * random.nextInt(2) * 200, -999_999, 999_999).toArray();
      decision = new Decision(ids, confidences, shifts);
    }
    exposures.put(position, addExtras.apply(rows));
    slices.add(Slicer.cut(ONE_SHARD, exposures.get(position), decision).getFirst().orElseThrow());
    decisions.put(position, decision);
    sums.put(position, KnownObjects.addedBy(rows, decision));
    return slices.getLast();
  }

  /** Of rows that are already in a slice's order. */
  static Slice slice(Exposure rows, long[] objectIds, byte[] confidences) {
    return Slice.of(rows, objectIds, rows.rows(), confidences, new int[0]);
  }

  static byte[] record(Slice slice, int row) {
    byte[] room = new byte[DetectionCodec.MAX_BYTES];
    return Arrays.copyOf(room, slice.writeRecord(row, room, 0));
  }

  /** Appends up to three slices, and sometimes passes exposures that miss the shard. */
  void appendTo(ShardStore store, int maxDetections) {
    List<Slice> batch = new ArrayList<>(ahead);
    slices.addAll(ahead);
    ahead.clear();
    position = end();
    for (int count = random.nextInt(4); count > 0; count--) {
      batch.add(next(1 + random.nextInt(maxDetections)));
    }
    position += random.nextInt(2);
    store.append(batch, lineage());
  }

  /** Goes back or forth within its history. As in a log, what was appended once comes again. */
  void rewindTo(long exposureId) {
    end = end();
    List<Slice> known = Stream.concat(slices.stream(), ahead.stream()).toList();
    slices.clear();
    ahead.clear();
    known.forEach(it -> (it.visit().exposureId() <= exposureId ? slices : ahead).add(it));
    position = exposureId;
  }

  /** The furthest that it has been. */
  long end() {
    return Math.max(end, position);
  }

  void forget() {
    rewindTo(0);
    ahead.clear();
    sums.clear();
    end = 0;
  }

  void rollBackTo(long exposureId) {
    slices.removeIf(slice -> slice.visit().exposureId() > exposureId);
    sums.tailMap(exposureId, false).clear();
    position = exposureId;
  }

  void copyInto(Store.Replacement replacement) {
    long[] ids = allIds();
    int split = random.nextInt(ids.length + 1);
    replacement.addLightCurves(lightCurves(Arrays.copyOfRange(ids, 0, split)));
    replacement.addLightCurves(lightCurves(Arrays.copyOfRange(ids, split, ids.length)));
    slices.forEach(slice -> replacement.addVisit(slice.visit()));
  }

  long[] allIds() {
    return LongStream.rangeClosed(0, objects).map(id -> id * ID_STEP).toArray();
  }

  LightCurves lightCurves(long[] ids) {
    return lightCurves(ids, 0, position);
  }

  private record Row(Slice slice, int row) {}

  private LightCurves lightCurves(long[] ids, long after, long through) {
    TreeMap<Long, List<Row>> curves = new TreeMap<>();
    for (Slice slice : slices) {
      long exposureId = slice.visit().exposureId();
      for (int row = 0; row < slice.size() && exposureId > after && exposureId <= through; row++) {
        curves
            .computeIfAbsent(slice.visit().objectIds()[row], _ -> new ArrayList<>())
            .add(new Row(slice, row));
      }
    }
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    ByteArrayOutputStream confidences = new ByteArrayOutputStream();
    IntArrayList shifts = new IntArrayList();
    ExtrasBuffer extras = new ExtrasBuffer();
    int[] ends = new int[ids.length];
    int[] rowEnds = new int[ids.length];
    for (int object = 0; object < ids.length; object++) {
      for (Row at : curves.getOrDefault(ids[object], List.of())) {
        Visit visit = at.slice.visit();
        AnchorPlane plane = AnchorPlane.at(Healpix.centreVector(ids[object]));
        Vector shift = decisions.get(visit.exposureId()).shift(Ids.chipOf(visit.keys()[at.row]));
        Exposure sent = exposures.get(visit.exposureId());
        int sentRow = Arrays.binarySearch(sent.keys(), visit.keys()[at.row]);
        extras.add(confidences.size(), sent.extras(), sentRow);
        all.writeBytes(record(at.slice, at.row));
        confidences.write(at.slice.confidences()[at.row]);
        shifts.add((int) AnchorPlane.along(plane.east(), shift));
        shifts.add((int) AnchorPlane.along(plane.north(), shift));
      }
      ends[object] = all.size();
      rowEnds[object] = confidences.size();
    }
    Matches matches = new Matches(confidences.toByteArray(), shifts.toIntArray());
    return new LightCurves(ids, all.toByteArray(), ends, rowEnds, matches, extras.build().ifAny());
  }

  /** Holds everything that the store has against the model. */
  void checkAll(ShardStore store) {
    assertThat(store.applied()).isEqualTo(position);
    checkCurves(store, allIds(), position);
    checkAlerts(store, 0, position, 1);
    checkFound(store, allIds(), 0, position);
    checkSums(store, new long[] {0, Long.MAX_VALUE}, position);
    checkAnchors(store, new long[] {0, Long.MAX_VALUE}, Integer.MAX_VALUE);
    checkVisits(store, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** Holds one random read of each kind against the model. */
  void checkSome(ShardStore store) {
    int oneIn = 1 + random.nextInt(12);
    long through = random.nextBoolean() ? position : random.nextLong(position + 1);
    checkCurves(
        store, Arrays.stream(allIds()).filter(_ -> random.nextInt(oneIn) == 0).toArray(), through);
    long[] edges =
        Arrays.stream(allIds())
            .flatMap(id -> LongStream.of(id, id + 1))
            .filter(_ -> random.nextInt(oneIn) == 0)
            .toArray();
    checkAnchors(store, Arrays.copyOf(edges, edges.length & ~1), random.nextInt(objects + 1));
    checkSums(store, Arrays.copyOf(edges, edges.length & ~1), through);
    long from = random.nextLong(objects) * ID_STEP;
    long to = random.nextBoolean() ? Region.END : from + random.nextLong(objects) * ID_STEP;
    checkPages(store, new Region(from, to, random.nextLong(through + 1), through));
    checkAlerts(store, random.nextLong(through + 1), through, oneIn);
    checkFound(
        store,
        Arrays.stream(allIds()).filter(id -> id / ID_STEP % oneIn == 0).toArray(),
        from / ID_STEP % 2 * through / 3,
        through);
    long first = random.nextLong(position + 2);
    checkVisits(store, first, first + random.nextLong(position + 1), 1 + random.nextInt(200));
  }

  private void checkCurves(ShardStore store, long[] ids, long through) {
    LightCurves expected = lightCurves(ids, 0, through);
    LightCurves actual = store.lightCurves(ids, through);
    assertThat(actual.ends()).isEqualTo(expected.ends());
    assertThat(actual.rowEnds()).isEqualTo(expected.rowEnds());
    assertThat(Arrays.mismatch(actual.bytes(), expected.bytes())).isEqualTo(-1);
    assertThat(actual.matches().confidences()).isEqualTo(expected.matches().confidences());
    assertThat(actual.matches().shifts()).isEqualTo(expected.matches().shifts());
    assertThat(actual.extras()).isEqualTo(expected.extras());
    int[] lengths = store.lightCurveBytes(ids, through);

    for (int object = 0; object < ids.length; object++) {
      int exact = expected.ends()[object] - expected.start(object);
      assertThat(lengths[object]).isBetween(exact, through == position ? exact : Integer.MAX_VALUE);
    }
  }

  /** Sizes, written histories and tails are those of the model's Avro records. */
  private void checkFound(ShardStore store, long[] ids, long after, long through) {
    SplittableRandom luck = new SplittableRandom(ids.length + after + through);
    long upTo = luck.nextBoolean() ? through : luck.nextLong(through + 1);
    long tailsAfter = luck.nextLong(through + 1);
    LightCurves whole = lightCurves(ids, after, upTo);
    LightCurves tails = lightCurves(ids, Math.max(after, tailsAfter), upTo);
    int[] some = IntStream.range(0, ids.length).filter(_ -> luck.nextInt(4) > 0).toArray();
    long[] afters = luck.longs(some.length, 0, 2).map(it -> it * tailsAfter).toArray();
    try (FoundCurves found = store.find(ids, after, through);
        OpenCurves open = found.open(some, afters, ExtrasWanted.ALL)) {
      FoundCurves.Sizes sizes = found.sizes(upTo);
      Arrays.parallelPrefix(sizes.counts(), Integer::sum);
      Arrays.parallelPrefix(sizes.bytes(), Long::sum);
      assertThat(sizes.counts()).isEqualTo(whole.rowEnds());
      assertThat(sizes.bytes()).isEqualTo(Arrays.stream(whole.ends()).asLongStream().toArray());
      for (int step = 0; step < some.length; step++) {
        int at = luck.nextInt(8) == 0 ? luck.nextInt(some.length) : step;
        LightCurves expected = afters[at] == 0 ? whole : tails;
        int start = expected.start(some[at]);
        ByteBuffer written = ByteBuffer.allocate((int) open.bytes(at, upTo));
        open.write(at, upTo, ByteSink.into(written));
        assertThat(written.clear())
            .isEqualTo(ByteBuffer.wrap(expected.bytes(), start, expected.ends()[some[at]] - start));
        long firstAlert = luck.nextLong(upTo + 1);
        Curve read = new Curve(luck.nextBoolean(), 0);
        Curve plain = new Curve(read.keepsRecords, 0);
        read.startObject(firstAlert, upTo);
        plain.startObject(firstAlert, upTo);
        plain.add(expected, some[at]);
        if (open.read(at, read).isEmpty()) {
          assertThat(columns(read, firstAlert)).isDeepEqualTo(columns(plain, firstAlert));
          assertThat(read.extras.build()).isEqualTo(plain.extras.build());
        }
      }
    }
  }

  /** With the ids and confidences from an exposure on. */
  static long[][] columns(Curve curve, long firstAlert) {
    long[][] rows = new long[curve.size][];
    Arrays.setAll(
        rows,
        row ->
            new long[] {
              curve.exposureId[row],
              Double.doubleToRawLongBits(curve.mjd[row]),
              curve.band[row],
              Float.floatToIntBits(curve.flux[row]),
              Float.floatToIntBits(curve.fluxErr[row]),
              curve.flaggedBefore[row],
              curve.exposureId[row] < firstAlert ? 0 : curve.id(row) + curve.confidence(row)
            });
    return rows;
  }

  /** Alerts from the store's blocks are those that the model's Avro records give. */
  private void checkAlerts(ShardStore store, long first, long last, int oneIn) {
    LongArrayList objectIds = new LongArrayList();
    LongArrayList alertIds = new LongArrayList();
    for (Slice slice : slices) {
      Visit visit = slice.visit();
      for (int row = 0; row < visit.size() && alertIds.size() < MOST_ALERTS; row++) {
        if (visit.exposureId() >= first && visit.exposureId() <= last && row % oneIn == 0) {
          objectIds.add(visit.objectIds()[row]);
          alertIds.add(Ids.alertId(visit.exposureId(), visit.keys()[row]));
        }
      }
    }
    long[] ids = objectIds.longStream().sorted().distinct().toArray();
    Recipe recipe = Recipe.of(1 + (int) (first % Recipe.NEWEST));
    Withdrawals withdrawals =
        new Withdrawals(List.of(new Withdrawal(first / 2, Chips.parse("0-127"), first + 1)));
    Function<CurveSource, Alerts> build =
        curves ->
            recipe.build(
                objectIds.toLongArray(),
                alertIds.toLongArray(),
                curves,
                LastLimits.NONE,
                withdrawals,
                last % 3 > 0);
    Alerts expected = build.apply(lightCurves(ids, 0, last));
    ExtrasWanted wanted = new ExtrasWanted(first, last % 3 > 0);
    Alerts actual = LentCurves.read(store, ids, last, wanted, build);
    checkExtras(store, ids, last, wanted);
    for (int row = 0; row < alertIds.size(); row++) {
      assertThat(Arrays.mismatch(actual.bytes(row), expected.bytes(row))).isEqualTo(-1);
    }
  }

  /** The builder of alerts gets all columns of their rows, and of histories what those have. */
  private void checkExtras(ShardStore store, long[] ids, long last, ExtrasWanted wanted) {
    LightCurves all = lightCurves(ids, 0, last);
    Extras sent = all.extras();
    Curve curve = new Curve(wanted.ofHistories(), 0);
    Function<CurveSource, Boolean> check =
        curves -> {
          for (int object = 0; object < ids.length; object++) {
            curve.startObject(wanted.wholeFrom(), last);
            Optional<PagedCurve> paged = curves.read(object, curve);
            paged.ifPresent(it -> curve.add(it.page(0, last, Integer.MAX_VALUE), 0));
            ExtrasBuffer expected = new ExtrasBuffer();
            for (int row = 0, at = all.firstRow(object); row < curve.size; row++, at++) {
              int end =
                  curve.exposureId[row] >= wanted.wholeFrom()
                      ? sent.end(at)
                      : wanted.ofHistories() ? sent.historyEnd(at) : sent.start(at);
              expected.add(row, sent.bytes(), sent.start(at), end);
            }
            assertThat(curve.size).isEqualTo(all.rowEnds()[object] - all.firstRow(object));
            assertThat(curve.extras.build()).isEqualTo(expected.build());
          }
          return true;
        };
    if (!sent.isEmpty()) {
      assertThat(LentCurves.read(store, ids, last, wanted, check)).isTrue();
    }
  }

  private void checkSums(ShardStore store, long[] ranges, long through) {
    KnownObjects all = KnownObjects.sum(List.copyOf(sums.headMap(through, true).values()));
    assertThat(describe(store.objects(ranges, through)).toList())
        .isEqualTo(describe(all).filter(row -> isIn(ranges, row.getFirst())).toList());
    List<List<Long>> inRanges = describe(all).filter(row -> isIn(ranges, row.getFirst())).toList();
    int limit = 1 + Math.floorMod(Arrays.hashCode(ranges) + through, inRanges.size() + 1);
    assertThat(describe(store.objects(SearchArea.of(ranges), through, limit)).toList())
        .isEqualTo(inRanges.stream().limit(limit).toList());
    assertThat(store.anchors(ranges, through, limit))
        .isEqualTo(inRanges.stream().limit(limit).mapToLong(List::getFirst).toArray());
    long mask = (through + 1) * 0x9e3779b97f4a7c15L;
    long[] masks = new long[ranges.length / 2];
    Arrays.fill(masks, mask);
    assertThat(describe(store.objects(new SearchArea(ranges, masks), through)).toList())
        .isEqualTo(
            describe(all)
                .filter(row -> isIn(ranges, row.getFirst()))
                .filter(row -> (mask >>> (Healpix.parent(row.getFirst(), 16) % 64) & 1) == 1)
                .toList());
  }

  private static Stream<List<Long>> describe(KnownObjects sums) {
    return IntStream.range(0, sums.size())
        .mapToObj(
            at ->
                List.of(
                    sums.ids()[at],
                    sums.counts()[at],
                    sums.eastSums()[at],
                    sums.northSums()[at],
                    sums.lastExposures()[at]));
  }

  private static boolean isIn(long[] ranges, long id) {
    return Arrays.stream(ranges).filter(edge -> edge <= id).count() % 2 == 1;
  }

  /** Reads a region in pages, and gives the length of the longest. */
  int checkPages(ShardStore store, Region region) {
    List<List<Long>> actual = new ArrayList<>();
    int longest = 0;
    for (var at = CurvePosition.at(region.fromKey()); !at.equals(CurvePosition.END); ) {
      ShardStore.Page page = store.page(region, at, 1 + random.nextInt(objects));
      actual.addAll(detections(page.curves()));
      longest = Math.max(longest, page.curves().size());
      at = page.next();
    }
    long[] ids = Arrays.stream(allIds()).filter(region::holds).toArray();
    assertThat(actual).isEqualTo(detections(lightCurves(ids, region.after(), region.through())));
    return longest;
  }

  private static List<List<Long>> detections(LightCurves curves) {
    List<List<Long>> rows = new ArrayList<>();
    for (int object = 0; object < curves.objectIds().length; object++) {
      for (DetectionCodec.Reader record = curves.reader(object); record.next(); ) {
        long checksum = Checksum.of(curves.bytes(), record.start(), record.end() - record.start());
        long confidence = curves.matches().confidence(rows.size());
        long east = curves.matches().eastShift(rows.size());
        Extras extras = curves.extras();
        long own =
            Checksum.of(extras.bytes(), extras.start(rows.size()), extras.length(rows.size()));
        rows.add(List.of(curves.objectIds()[object], record.id(), checksum, confidence, east, own));
      }
    }
    return rows;
  }

  private void checkAnchors(ShardStore store, long[] ranges, int limit) {
    long[] expected =
        slices.stream()
            .flatMapToLong(slice -> Arrays.stream(slice.visit().objectIds()))
            .distinct()
            .filter(id -> isIn(ranges, id))
            .sorted()
            .limit(limit)
            .toArray();
    assertThat(store.anchors(ranges, limit)).isEqualTo(expected);
  }

  private void checkVisits(ShardStore store, long first, long last, int detections) {
    List<String> expected = new ArrayList<>();
    int taken = 0;
    for (Slice slice : slices) {
      Visit visit = slice.visit();
      if (visit.exposureId() >= first && visit.exposureId() <= last && taken < detections) {
        expected.add(describe(visit));
        taken += visit.size();
      }
    }
    assertThat(store.visits(first, last, detections).stream().map(ModelShard::describe).toList())
        .isEqualTo(expected);
  }

  private static String describe(Visit visit) {
    return visit.exposureId() + Arrays.toString(visit.objectIds()) + Arrays.toString(visit.keys());
  }
}
