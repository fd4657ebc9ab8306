package skytile.arrow;

import skytile.alert.Section;
import skytile.exposure.DetectionLayout;

/** One of Arrow's buffers of a history, which can be made a page at a time. */
sealed interface HistoryBuffer extends Section.PageFormat permits DetectionBuffer, DeclaredBuffer {
  /** Of the records that it is made from, which have no column that it does not read. */
  DetectionLayout layout();

  long length(int detections);

  /** The part for some records, whose first row is a multiple of 8. */
  @Override
  byte[] render(byte[] records, int firstRow);
}
