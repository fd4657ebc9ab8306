package skytile.census;

/** The population's classes, and how many of each are drawn. Some are never detected. */
enum StarKind {
  OUTBURST(6_000),
  FLARE_STAR(36_000),
  SUPERNOVA(36_000),
  NOISE(30_000),
  SHORT_PERIOD(20_000),
  LONG_PERIOD(10_000),
  CALM_YOUNG_STAR(3_000),
  QUASAR(3_000),
  DWARF_NOVA(2_000);

  final int count;

  StarKind(int count) {
    this.count = count;
  }

  /** Whether it counts in the target's rate. The last three classes are only reported. */
  boolean isOther() {
    return switch (this) {
      case FLARE_STAR, SUPERNOVA, NOISE, SHORT_PERIOD, LONG_PERIOD -> true;
      case OUTBURST, CALM_YOUNG_STAR, QUASAR, DWARF_NOVA -> false;
    };
  }
}
