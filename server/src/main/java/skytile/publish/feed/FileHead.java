package skytile.publish.feed;

import java.nio.ByteBuffer;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Premises;
import skytile.wire.Envelope;

/**
 * Comes with every range of slices, and says which file they are of.
 *
 * @param checksum that of the file's {@link Envelope}
 */
public record FileHead(ExposureRecord exposure, int bytes, int checksum) {
  /** Over the file of the largest exposure. */
  public static final int MAX_BYTES = 192 << 20;

  /** It travels in a header, which has no room for riders. A mirror takes those from the news. */
  public static FileHead of(ExposureRecord exposure, byte[] file) {
    ExposureRecord brief =
        exposure
            .premises()
            .map(Premises::withoutRiders)
            .map(bare -> exposure.under(exposure.recipe(), bare))
            .orElse(exposure);
    return new FileHead(brief, file.length, ByteBuffer.wrap(file).getInt());
  }

  /** The rest of a record is left out, since it changes at the decision and at publication. */
  public boolean isOf(ExposureRecord other) {
    return exposure.id() == other.id() && exposure.hash().equals(other.hash());
  }

  public boolean isSameFile(FileHead other) {
    return isOf(other.exposure) && bytes == other.bytes && checksum == other.checksum;
  }
}
