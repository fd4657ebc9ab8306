package skytile.cluster;

import java.time.Duration;

/**
 * The times by which nodes judge each other. Every period and limit between nodes is one of these,
 * or is derived from one. They decide who is asked and when, and never what is answered.
 */
public final class Timeouts {
  /** Between heartbeats, and between the rounds of any standing duty. */
  public static final Duration HEARTBEAT = Duration.ofMillis(200);

  /** Before a call that failed is made again. */
  public static final Duration RETRY = HEARTBEAT.dividedBy(4);

  /** A healthy node has been heard from by now, even through a pause to collect garbage. */
  public static final Duration LATE = Duration.ofSeconds(1);

  /** A node that has not been heard from for this long counts as away. It outlasts an election. */
  public static final Duration SILENT = LATE.multipliedBy(2);

  /** The limit of a small call. It outlasts finding a node away, and then asking another. */
  public static final Duration ANSWER = SILENT.multipliedBy(2);

  /** The limit of a call that waits for a disk, and how long a node that was slow counts as so. */
  public static final Duration SLOW = Duration.ofSeconds(10);

  /** Contact is given up. It outlasts the silences of a link that is full and loses packets. */
  public static final Duration LOST = Duration.ofSeconds(15);

  /** Trouble may pass, and only after this long is it acted on as damage or loss. */
  public static final Duration LASTING = LOST.multipliedBy(2);

  private Timeouts() {}
}
