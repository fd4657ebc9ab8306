package skytile.store.shard;

import java.util.function.Function;
import skytile.exposure.CurveSource;
import skytile.exposure.ExtrasWanted;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;

final class LentCurves {
  private LentCurves() {}

  /** Lends some objects' whole light curves to a function. */
  static <T> T read(
      ShardStore store,
      long[] objectIds,
      long through,
      ExtrasWanted extras,
      Function<CurveSource, T> use) {
    try (FoundCurves found = store.find(objectIds, 0, through);
        OpenCurves open = found.open(extras)) {
      return use.apply(open);
    }
  }
}
