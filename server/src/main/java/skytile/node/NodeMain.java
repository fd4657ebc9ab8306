package skytile.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.log.MustRestart;
import skytile.table.NativeCodecs;
import skytile.world.BadInput;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;

/** A node's process. Its one argument is the settings file. */
public final class NodeMain {
  /**
   * The system property that makes a node outlive its terminal. Only {@code cluster up} needs it,
   * since a supervisor must keep its node.
   */
  public static final String DETACH = "skytile.detach";

  /**
   * The system property with the pid of a process that this node must not outlive. Commands with a
   * cluster of their own, such as {@code demo}, set it.
   */
  public static final String OWNER = "skytile.owner";

  /**
   * The system property that says that there is room to take all of the node's memory at once. That
   * spares the first exposures their page faults, but on a full machine the kernel would kill a
   * process. So the launcher sets it only once it has seen the room. See
   * journal/first-exposures.md.
   */
  public static final String CLAIM_MEMORY = "skytile.claim-memory";

  /** The exit status of a refusal that only a person can mend. */
  public static final int EXIT_BAD_SETTINGS = 78;

  private static final int EXIT_BUG = 70;

  /** The error may pass by itself, so a service manager should try again. */
  private static final int EXIT_IO_ERROR = 74;

  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  private NodeMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, bug) -> halt(bug));
    obeyLifetime();
    loadCodecs();
    // A peer that is a pod comes back under a new address, and Java would keep the old one for 30
    // s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    try {
      run(Settings.read(Path.of(args[0])));
    } catch (NoSuchFileException | AccessDeniedException e) {
      throw new BadInput(e.getFile() + " is missing, or this user may not use it");
    } catch (IOException | UncheckedIOException e) {
      BadInput.require(
          !e.toString().contains("No space left on device"),
          "the node cannot start, because the disk of its data-dir or run-dir is full: "
              + e.getMessage());
      System.err.println("skytile: the node cannot start, after an I/O error: " + e.getMessage());
      Runtime.getRuntime().halt(EXIT_IO_ERROR);
    }
  }

  public static Path pidFile(Settings settings) {
    return settings.path(Setting.RUN_DIR).resolve("pid");
  }

  private static void run(Settings settings) throws IOException, InterruptedException {
    FolderDisk.make(settings.path(Setting.RUN_DIR));
    try (var _ =
            LockedFile.holdPid(
                pidFile(settings), "node " + settings.nodeId() + " is already running");
        DataFolder data = DataFolder.open(settings)) {
      RunRecord.keep(settings);
      Node node = new Node(settings, data, NodeMain::halt);
      Runtime.getRuntime().addShutdownHook(new Thread(node::standDown, "stand-down"));
      new CountDownLatch(1).await();
    }
  }

  /** Outlives the terminal, or ends with its owner, as the system properties say. */
  public static void obeyLifetime() {
    if (Boolean.getBoolean(DETACH)) {
      Posix.detach();
    }
    Optional.ofNullable(Long.getLong(OWNER)).ifPresent(NodeMain::endWith);
  }

  /** Without Zstandard, far subscribers, mirrors and Parquet would fail long after the start. */
  public static void loadCodecs() {
    try {
      NativeCodecs.requireZstandard();
    } catch (Unavailable e) {
      throw new BadInput(String.valueOf(e.getMessage()));
    }
    NativeCodecs.loadAheadOfAvro();
  }

  private static void endWith(long owner) {
    Runnable end = () -> Runtime.getRuntime().halt(0);
    ProcessHandle.of(owner)
        .map(ProcessHandle::onExit)
        .ifPresentOrElse(
            exit -> {
              var _ = exit.thenRun(end);
            },
            end);
  }

  /** State that a bug has touched is not to be trusted, and a restart rebuilds it from the log. */
  public static void halt(Throwable failure) {
    boolean mistake = failure instanceof BadInput;
    try {
      if (failure instanceof MustRestart) {
        LOG.warn("starting again, because {}", failure.getMessage());
        Posix.restart();
      } else if (mistake) {
        System.err.println("skytile: " + failure.getMessage());
      } else {
        LOG.error("stopping at once, after a failure that this node cannot work around", failure);
      }
    } catch (IOException e) {
      LOG.error("this node cannot start itself again", e);
    } finally {
      Runtime.getRuntime().halt(mistake ? EXIT_BAD_SETTINGS : EXIT_BUG);
    }
  }
}
