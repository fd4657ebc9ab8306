package skytile.save.rejoin;

/**
 * The high-water mark of a voter's promises. It is kept outside the log's folder, is raised before
 * each promise is sent, and does not outlive the machine's boot.
 *
 * @param folder the identity of the folder that the voter wrote to
 * @param held the most that the voter said it held
 * @param committed the most that it knew to be committed
 * @param order the {@linkplain Descent#lastOrder last go-on} that it had been through
 * @param leadsSince the term since which it has known no leader but itself, or 0. It serves only to
 *     time waits
 */
public record HighWaterMark(
    String folder,
    long starts,
    long term,
    LogPosition held,
    LogPosition committed,
    long order,
    long leadsSince) {
  /** For a machine that has booted since. It matches no folder. */
  public static final HighWaterMark NONE =
      new HighWaterMark("", -1, 0, LogPosition.NONE, LogPosition.NONE, 0, 0);

  /** Whether the voter appended this entry itself, and neither it nor another has committed it. */
  public boolean isOwnAndOpen(LogPosition entry) {
    return leadsSince > 0 && entry.term() >= leadsSince && committed.isBelow(entry);
  }
}
