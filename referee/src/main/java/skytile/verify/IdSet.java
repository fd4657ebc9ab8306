package skytile.verify;

/** A count and a digest of some alert ids, whatever their order. A repeat counts twice. */
record IdSet(long count, long digest) {
  static final IdSet NONE = new IdSet(0, 0);

  IdSet with(long alertId) {
    return new IdSet(count + 1, digest + DetectionDigest.append(DetectionDigest.EMPTY, alertId));
  }

  IdSet plus(IdSet other) {
    return new IdSet(count + other.count, digest + other.digest);
  }
}
