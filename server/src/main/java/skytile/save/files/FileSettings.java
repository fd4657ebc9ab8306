package skytile.save.files;

/**
 * How a node looks after exposure files.
 *
 * @param inlineBytes rows or decisions of up to this size travel in the log's entry, and need no
 *     file
 * @param groupedBytes larger rows of up to this size go to the leader, which has those that come
 *     together share a file
 * @param slackBytes this much of the newest files stays after every replica has synced them
 * @param reserveBytes a node takes no rows that would leave less than this free, so that the log,
 *     decisions and tiles can go on
 */
public record FileSettings(
    int inlineBytes,
    int groupedBytes,
    long slackBytes,
    long reserveBytes,
    long scrubBytesPerSecond,
    Rotation.Settings rotation) {
  public static final int USUAL_INLINE_BYTES = 2048;
  public static final int USUAL_GROUPED_BYTES = 128 << 10;

  public FileSettings(
      int inlineBytes,
      int groupedBytes,
      long slackBytes,
      long reserveBytes,
      long scrubBytesPerSecond) {
    this(
        inlineBytes,
        groupedBytes,
        slackBytes,
        reserveBytes,
        scrubBytesPerSecond,
        Rotation.Settings.USUAL);
  }

  /** With less than this free, the files stop waiting for an absent replica. */
  long shortBytes() {
    return 4 * reserveBytes;
  }
}
