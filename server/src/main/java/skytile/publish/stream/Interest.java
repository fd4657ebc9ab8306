package skytile.publish.stream;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Requester;
import skytile.exposure.ExposureRecord;
import skytile.filter.FilterIndex;
import skytile.owner.ListScope;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheets;
import skytile.sky.Cone;

/** What a {@link SheetWalk} is for. Any thread may ask. */
interface Interest {
  /** False only if no alert of this exposure is wanted. */
  boolean reaches(ExposureRecord exposure);

  /** False only if no alert of this field is wanted. */
  boolean reaches(Cone field);

  /** How much of an exposure is listed for it. */
  ListScope scope();

  /** The name of the screen with which the replicas may list the past for it. */
  Optional<String> screen();

  /**
   * The same for a span whose hits have gone, if too few others want it to have it sifted again.
   */
  default Optional<String> screenInPlaceOf(ListedSpan lost) {
    return Optional.empty();
  }

  Sheets.Asker asker(Requester walk);

  /** The one filter whose hits it wants, if that is in the node's index. */
  FilterIndex.@Nullable Entry indexed();

  boolean needsHeads();

  /** Whether it can do without the sheet itself. */
  boolean isServedBy(SheetHits hits);

  /** Notes that it has slept through all before this point. */
  default void sleptThrough(StreamPoint point) {}

  /** What the walk waited for has come. */
  void wake();

  void fail(Throwable why);
}
