package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Passing errors of the file system, dealt to real processes at once through a preloaded library.
 * No stored byte changes. One fault stands at a time, and it outlasts a restart of the process.
 */
public final class DiskFaults {
  /** A family of system calls. */
  public enum Call {
    READ(0),
    OPEN(1),
    SYNC(2),
    STAT(3),
    WRITE(4),
    /** Links too. */
    RENAME(5),
    DELETE(6),
    /** A read that succeeds, with one bit flipped. */
    MISREAD(7);

    private final int bit;

    Call(int number) {
      this.bit = 1 << number;
    }
  }

  /** Linux's error numbers. */
  public enum Errno {
    EIO(5),
    ENOMEM(12),
    EACCES(13),
    EMFILE(24),
    ENOSPC(28);

    private final int number;

    Errno(int number) {
      this.number = number;
    }
  }

  // The layout of the library's struct control.
  private static final int CALLS_AT = 0;
  private static final int ERROR_AT = 4;
  private static final int ONE_IN_AT = 8;
  private static final int DEALT_AT = 12;
  private static final int PATTERN_AT = 16;
  private static final int CONTROL_BYTES = PATTERN_AT + 4096;

  private final Path cluster;
  private final Path folder;
  private final ByteBuffer control;

  /** Builds the library, in the cluster's folder. */
  public DiskFaults(Path cluster) throws IOException, InterruptedException {
    this.cluster = cluster.toRealPath();
    this.folder = this.cluster.resolve("disk-faults");
    Files.createDirectories(folder.resolve("unsynced"));
    try (InputStream source = DiskFaults.class.getResourceAsStream("disk-faults.c")) {
      Files.copy(source, folder.resolve("faults.c"));
    }
    Process cc =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", "faults.so", "faults.c", "-ldl")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = cc.inputReader().readAllAsString();
    assertThat(cc.waitFor()).as(output).isZero();
    try (FileChannel file = FileChannel.open(folder.resolve("control"), CREATE_NEW, READ, WRITE)) {
      control =
          file.map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_BYTES).order(ByteOrder.nativeOrder());
    }
  }

  public Map<String, String> environment() {
    return Map.of(
        "LD_PRELOAD",
        folder.resolve("faults.so").toString(),
        "SKYTILE_DISK_FAULTS",
        folder.toString());
  }

  /**
   * Makes one in so many of these calls fail, until {@link #heal}.
   *
   * @param files a shell pattern for paths within the cluster's folder, such as {@code
   *     node-?/data/shards*}. A star also matches slashes
   */
  public void fail(String files, Errno error, int oneIn, Call... calls) {
    arm(files, error.number, oneIn, calls);
  }

  /** Kills the process that makes the nth of these calls from now, just before it. */
  public void killAt(String files, int nth, Call... calls) {
    arm(files, 0, nth, calls);
  }

  private void arm(String files, int error, int oneIn, Call... calls) {
    heal();
    control.put(PATTERN_AT, (cluster + "/" + files + "\0").getBytes(UTF_8));
    control.putInt(ERROR_AT, error).putInt(ONE_IN_AT, oneIn);
    control.putInt(CALLS_AT, Arrays.stream(calls).mapToInt(call -> call.bit).distinct().sum());
  }

  public void heal() {
    control.putInt(CALLS_AT, 0);
  }

  /** How many calls have failed so far. */
  public int dealt() {
    return control.getInt(DEALT_AT);
  }

  /** Whether a node still has a file whose sync failed, although it may lack bytes on the disk. */
  public boolean isAnyUnsyncedFileKept() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("unsynced"))) {
      Map<Object, Integer> namesOfEach = new HashMap<>();
      for (Path file : files.toList()) {
        Map<String, Object> about = Files.readAttributes(file, "unix:ino,nlink");
        namesOfEach.putIfAbsent(about.get("ino"), (Integer) about.get("nlink"));
        namesOfEach.merge(about.get("ino"), -1, Integer::sum);
      }
      return namesOfEach.values().stream().anyMatch(elsewhere -> elsewhere > 0);
    }
  }
}
