package skytile.rejoin;

/**
 * The high-water mark of a voter's promises. It is kept outside the log's folder, is raised before
 * each promise is sent, and does not outlive the machine's boot.
 *
 * @param folder the identity of the folder that the voter wrote to
 * @param held the most that the voter said it held
 * @param committed the most that it knew to be committed
 */
public record Mark(String folder, long starts, long term, Position held, Position committed) {
  /** For a machine that has booted since. It matches no folder. */
  public static final Mark NONE = new Mark("", -1, 0, Position.NONE, Position.NONE);
}
