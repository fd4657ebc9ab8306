package skytile.arrow;

import skytile.exposure.DetectionLayout;

/** One of Arrow's buffers of a history, which can be made a page at a time. */
public sealed interface HistoryBuffer permits DetectionBuffer, DeclaredBuffer {
  /** Of the records that it is made from, which have no column that it does not read. */
  DetectionLayout layout();

  long length(int detections);

  /** The part for some records, whose first row is a multiple of 8. */
  byte[] of(byte[] records, int firstRow);
}
