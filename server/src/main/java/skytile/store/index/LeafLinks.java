package skytile.store.index;

/** Where a leaf's {@code TimeTable} and the indexes of its sides lie. It outlasts the leaf. */
public record LeafLinks(
    int entries,
    long timesPosition,
    int timesLength,
    int timesChecksum,
    SideIndex.Place history,
    SideIndex.Place others) {
  public boolean hasExtras() {
    return !(history.isEmpty() && others.isEmpty());
  }

  public SideIndex.Place side(Side side) {
    return side == Side.HISTORY ? history : others;
  }

  public byte[] readTimes(RunFile file) {
    return file.readChecked(timesPosition, timesLength, timesChecksum);
  }
}
