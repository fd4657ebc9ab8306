package skytile.publish.send;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertSchema;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.filter.Matching;
import skytile.sky.Vector;

/** The Avro alerts that are being gathered for one block. */
final class OpenBlock {
  /** An alert's ids and position lie within so many bytes of its start. */
  private static final int POSITION_BYTES = 96;

  /** Matches that would take a block so far past its usual size are left out of it. */
  private static final int EXCESS_BYTES = 128 << 10;

  /** One that is used again stays in the core's cache. New ones were most of a node's garbage. */
  private static final ThreadLocal<byte[]> ARRAYS = ThreadLocal.withInitial(() -> new byte[0]);

  private final int mostMatchBytes;
  private final int tagBytes;
  private final boolean isRendered;
  private final Optional<Matching> toMatch;
  private final LongArrayList alertIds = new LongArrayList();
  private final IntArrayList ends = new IntArrayList();

  /** With matches, where each alert starts in the bytes, and where its matches do. */
  private final IntArrayList alertBounds = new IntArrayList();

  private final SlabRanges bytes = new SlabRanges();

  /** Those since the last pause, uncopied. */
  private final SlabRanges latest = new SlabRanges();

  // The last of those, which are consecutive rows of alerts that the caller keeps alive.
  private @Nullable AlertBytes run;
  private int runFrom;
  private int runTo;
  private int runBytes;

  private final AlertSchema schema;
  private int lastAlertBytes;
  private int count;
  private int droppedBytes;
  private int matchBytes;
  private int leftOutBytes;

  OpenBlock(StreamFormat format, AlertSchema schema, Optional<Matching> toMatch) {
    this.schema = schema;
    tagBytes = format.isTagged() ? AlertBytes.TAG_BYTES : 0;
    isRendered = format.isRendered();
    this.toMatch = toMatch;
    mostMatchBytes = format.blockBytes() + EXCESS_BYTES;
  }

  /** The alerts must stay alive until it is paused or finished. */
  void add(AlertBytes alerts, int row, long alertId) {
    if (row != runTo || !alerts.equals(run)) {
      endRun();
      run = alerts;
      runFrom = row;
    }
    runTo = row + 1;
    lastAlertBytes = alerts.length(row);
    runBytes += tagBytes + lastAlertBytes;
    count++;
    if (toMatch.isPresent()) {
      endRun();
      byte[] start = alerts.start(row, POSITION_BYTES);
      if (!isDropped()) {
        alertBounds.add(length() - leftOutBytes - alerts.length(row));
        alertBounds.add(length() - leftOutBytes);
      }
      addMatches(toMatch.get(), MatchedAlert.directionOf(start));
    }
    if (isRendered && !isDropped()) {
      alertIds.add(alertId);
      ends.add(length());
    }
  }

  private void addMatches(Matching matching, Vector direction) {
    List<MatchedAlert.Match> matches = matching.cones(direction);
    byte[] rows = matching.rows(direction);
    Optional<byte[]> encoded = MatchedAlert.encode(matches, mostMatchBytes - matchBytes);
    if (encoded.isPresent()) {
      matchBytes += encoded.get().length + rows.length;
      latest.copy(ByteBuffer.wrap(ArrayUtils.addAll(encoded.get(), rows)));
    } else {
      leftOutBytes +=
          new MatchPages(() -> matches, rows)
              .asAvro().stream().mapToInt(Section.Ready::weight).sum();
    }
  }

  /**
   * Whether it only counts some of its matches, and so must be {@linkplain #takeApart taken apart}.
   */
  boolean lacksMatches() {
    return leftOutBytes > 0;
  }

  /** Releases a finished block, and gives its alerts. */
  List<MatchedAlert.Apart> takeApart() {
    Matching matching = toMatch.orElseThrow();
    byte[] all = bytes.toArray();
    bytes.release();
    List<MatchedAlert.Apart> alerts = new ArrayList<>();
    for (int at = 0; at < alertBounds.size(); at += 2) {
      byte[] alert = Arrays.copyOfRange(all, alertBounds.getInt(at), alertBounds.getInt(at + 1));
      Vector direction = MatchedAlert.directionOf(alert);
      alerts.add(new MatchedAlert.Apart(alert, matching.pages(direction)));
    }
    return alerts;
  }

  private void endRun() {
    if (run != null) {
      run.share(runFrom, runTo, tagBytes > 0, latest);
      run = null;
      runBytes = 0;
    }
  }

  /** Present if this format compresses it as one. */
  Optional<LoneAlert> asLoneAlert(StreamFormat format) {
    return count == 1 && format instanceof AvroContainer avro && avro.setsApart(lastAlertBytes)
        ? Optional.of(new LoneAlert(avro, schema, toArray(), bytes.length(), lastAlertBytes))
        : Optional.empty();
  }

  /** A finished block's bytes begin this array, until the thread next asks for any block's. */
  byte[] toArray() {
    byte[] array = ByteArrays.grow(ARRAYS.get(), bytes.length(), 0);
    ARRAYS.set(array);
    bytes.copyTo(0, bytes.length(), ByteBuffer.wrap(array));
    return array;
  }

  int count() {
    return count;
  }

  /** Copies those of its alerts that would keep a whole slab alive while it waits for more. */
  void pause() {
    endRun();
    bytes.keep(latest);
    latest.release();
  }

  /** Lets go of its alerts. It goes on counting, so the block ends where it would have. */
  void drop() {
    finish();
    droppedBytes += bytes.length();
    bytes.release();
    alertIds.clear();
    alertIds.trim();
    for (IntArrayList offsets : List.of(ends, alertBounds)) {
      offsets.clear();
      offsets.trim();
    }
  }

  boolean isDropped() {
    return droppedBytes > 0;
  }

  void finish() {
    endRun();
    bytes.share(latest);
    latest.release();
  }

  /** What it had at the last pause, or when it was finished. */
  SlabRanges bytes() {
    return bytes;
  }

  int length() {
    return droppedBytes + leftOutBytes + bytes.length() + latest.length() + runBytes;
  }

  /** They and their starts are kept only for a format that is rendered. */
  LongList alertIds() {
    return alertIds;
  }

  /** Where an alert starts in the bytes, or where the last one ends. */
  int start(int index) {
    return index == 0 ? 0 : ends.getInt(index - 1);
  }
}
