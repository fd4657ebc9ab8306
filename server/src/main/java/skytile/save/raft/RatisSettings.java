package skytile.save.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Write;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults do not suit this log. */
final class RatisSettings {
  /** No voter gives up on its leader sooner. */
  static final Duration LEAST_SILENCE = Duration.ofMillis(600);

  /** An entry and its framing. */
  static final SizeInBytes MAX_RECORD = SizeInBytes.valueOf("2MB");

  /** What a leader may hold uncommitted. Beyond it, appends fail. */
  private static final SizeInBytes MAX_PENDING = SizeInBytes.valueOf("512MB");

  private static final int MAX_PENDING_ENTRIES = 65_536;

  /**
   * The longest election timeout once elections keep failing. Most draws then outlast a slow vote.
   */
  private static final long PATIENT_MAX_MILLIS = 6000;

  private RatisSettings() {}

  static RaftProperties forFolder(Path folder, boolean patient) {
    RaftProperties p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(folder.toFile()));
    p.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisRpc.Type.class.getName());

    Rpc.setTimeoutMin(p, millis(LEAST_SILENCE.toMillis()));
    Rpc.setTimeoutMax(p, millis(patient ? PATIENT_MAX_MILLIS : 900));
    // Under a live leader an early pre-vote is simply refused, so the first timeout can be short.
    Rpc.setFirstElectionTimeoutMin(p, millis(200));
    Rpc.setFirstElectionTimeoutMax(p, millis(patient ? PATIENT_MAX_MILLIS : 500));
    // A leader that stepped down may be the only voter with the whole log.
    LeaderElection.setLeaderStepDownWaitTime(p, millis(1500));
    // By default the server closes for good after a pause of a minute.
    RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
    // A new voter must first pass the guard, and perhaps take a snapshot.
    RaftServerConfigKeys.setStagingTimeout(p, millis(20_000));
    RaftServerConfigKeys.setStagingCatchupGap(p, 64);

    // The writer's queue must never fill: Ratis would wait on it with the server locked.
    Write.setByteLimit(p, MAX_PENDING);
    Write.setElementLimit(p, MAX_PENDING_ENTRIES);
    Log.setQueueByteLimit(p, SizeInBytes.valueOf(2 * MAX_PENDING.getSize()));
    Log.setQueueElementLimit(p, 2 * MAX_PENDING_ENTRIES);
    // Entries come in order already, and composing them acknowledges some that were not written.
    Log.setAppendEntriesComposeEnabled(p, false);
    // Recording each commit in the log would double the syncs.
    Log.setLogMetadataEnabled(p, false);
    Log.Appender.setBufferByteLimit(p, MAX_RECORD);
    Log.setWriteBufferSize(p, SizeInBytes.valueOf("4MB"));
    // Zeros written ahead spare small entries a sync of the file's size, but double large writes.
    Log.setPreallocatedSize(p, SizeInBytes.valueOf("256KB"));
    // Segments are the unit of reading, caching and trimming.
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf("16MB"));
    Log.setSegmentCacheNumMax(p, 6);
    Log.setPurgeGap(p, 1);
    // No append is ever sent twice.
    RetryCache.setExpiryTime(p, millis(2000));
    return p;
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }
}
