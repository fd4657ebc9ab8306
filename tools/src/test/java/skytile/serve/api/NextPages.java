package skytile.serve.api;

/** What a node that is further on would give as {@code next}. */
public final class NextPages {
  private NextPages() {}

  public static String ofExposuresAsOf(long exposureId) {
    return new NextPage(new FixedExposure(exposureId, 0), new long[] {2, exposureId, 1})
        .text("exposures [0.0, Infinity]");
  }
}
