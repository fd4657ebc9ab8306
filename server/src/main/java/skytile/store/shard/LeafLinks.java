package skytile.store.shard;

/** Where a leaf's {@link TimeTable} and the indexes of its sides lie. It outlasts the leaf. */
record LeafLinks(
    int entries,
    long timesPosition,
    int timesLength,
    int timesChecksum,
    SideIndex.Place history,
    SideIndex.Place others) {
  boolean hasExtras() {
    return !(history.isEmpty() && others.isEmpty());
  }

  SideIndex.Place side(Side side) {
    return side == Side.HISTORY ? history : others;
  }

  byte[] readTimes(RunFile file) {
    return file.readChecked(timesPosition, timesLength, timesChecksum);
  }
}
