package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.apache.avro.io.BinaryData;
import org.jspecify.annotations.Nullable;
import skytile.alert.Assessor.Assessment;
import skytile.coverage.UpperLimit;
import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Vector;

/** Encodes {@linkplain Alerts heads} of one recipe, end to end. For one thread. */
final class HeadWriter {
  private static final int NULL_BRANCH = 0;
  private static final int VALUE_BRANCH = 1;
  private static final int LIMIT_FIELDS = 3;
  private static final int MAX_LONG_BYTES = 10;

  private final Recipe recipe;

  private byte[] heads;
  private int at;

  HeadWriter(Recipe recipe, int expectedHeads) {
    this.recipe = recipe;
    heads = new byte[expectedHeads * recipe.schema().maxHeadBytes()];
  }

  /** They begin with the heads. */
  byte[] bytes() {
    return heads;
  }

  int length() {
    return at;
  }

  void clear() {
    at = 0;
  }

  /** Adds the head of a curve's row, which so many records of its history will follow. */
  void write(
      long objectId,
      Vector anchor,
      DetectionCodec.Reader detection,
      Curve curve,
      int row,
      Assessment shared,
      int records) {
    long[] ids = records > 0 ? shared.withdrawnIds() : LongArrays.EMPTY_ARRAY;
    int idBytes = ids.length * 2 * MAX_LONG_BYTES;
    heads = ByteArrays.grow(heads, Math.addExact(at, recipe.schema().maxHeadBytes() + idBytes));
    float flux = recipe.countsPrimaries() ? shared.primaryFlux() : detection.flux();
    writeLong(detection.id());
    writeLong(objectId);
    writeLong(Ids.exposureOf(detection.id()));
    at = recipe.schema().detection().write(curve.extras, row, heads, detection.copyTo(heads, at));
    if (recipe.schema().historyTypeBytes() > 0) {
      writeLong(0);
    }
    writeSummary(anchor, detection, flux, shared);
    if (!recipe.isFirst()) {
      writeAddedFields(shared.rate().to(flux), curve.confidence(row));
      writeLimit(shared.lastLimit());
    }
    if (recipe.schema().listsWithdrawn()) {
      writeWithdrawn(shared.nWithdrawn(), ids);
    }
    writeLong(records);
  }

  /** The flux is the one that stands for the new exposure in the summary. */
  private void writeSummary(
      Vector anchor, DetectionCodec.Reader detection, float flux, Assessment shared) {
    Summary summary = shared.summary();
    Score score = recipe.isFirst() ? Score.RECIPE_1 : Score.RECIPE_2;
    float separationArcsec =
        (float) anchor.separationArcsec(Vector.of(detection.ra(), detection.dec()));
    double snr = Exposure.strength(detection.flux(), detection.fluxErr());

    at += BinaryData.encodeBoolean(detection.id() == shared.primaryId(), heads, at);
    writeLong(shared.detections());
    writeFloat(score.of(snr, detection.flags(), separationArcsec, shared.flaggedShare(), summary));
    writeFloat(shared.outburst());
    writeLong(summary.nNights());
    writeDouble(summary.firstMjd());
    writeDouble(summary.daysSincePrevious());
    writeFloat(separationArcsec);
    writeFloat(summary.baselineFlux());
    writeFloat(summary.peakFlux(flux));
    writeFloat(flux - summary.flux30DaysAgo());
    writeFloat(flux - summary.flux180DaysAgo());
  }

  private void writeAddedFields(float riseRate, int confidence) {
    writeOptional(riseRate);
    writeOptional(confidence / 255f);
  }

  private void writeLimit(@Nullable UpperLimit limit) {
    if (limit == null) {
      for (int field = 0; field < LIMIT_FIELDS; field++) {
        writeLong(NULL_BRANCH);
      }
      return;
    }
    writeLong(VALUE_BRANCH);
    writeDouble(limit.mjd());
    writeLong(VALUE_BRANCH);
    writeLong(limit.band().code());
    writeOptional(limit.limitFlux());
  }

  private void writeWithdrawn(int count, long[] ids) {
    writeLong(count);
    if (ids.length > 0) {

      writeLong(ids.length);
      for (long id : ids) {
        writeLong(id);
      }
    }
    writeLong(0);
  }

  private void writeOptional(float value) {
    writeLong(Float.isNaN(value) ? NULL_BRANCH : VALUE_BRANCH);
    if (!Float.isNaN(value)) {
      writeFloat(value);
    }
  }

  private void writeLong(long value) {
    at += BinaryData.encodeLong(value, heads, at);
  }

  // Processors differ in the bits of the NaN that arithmetic gives, so one is written for all.
  private void writeFloat(float value) {
    at += BinaryData.encodeFloat(Float.isNaN(value) ? Float.NaN : value, heads, at);
  }

  private void writeDouble(double value) {
    at += BinaryData.encodeDouble(Double.isNaN(value) ? Double.NaN : value, heads, at);
  }
}
