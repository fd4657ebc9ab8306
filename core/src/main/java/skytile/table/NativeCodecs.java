package skytile.table;

import com.github.luben.zstd.util.Native;
import java.io.File;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;
import org.xerial.snappy.SnappyLoader;
import skytile.world.Unavailable;

/** Loads the codecs that are native code. A failure is this machine's, and not the file's. */
public final class NativeCodecs {
  private static final String FOLDER = "ZstdTempFolder";

  static {
    String folder = System.getProperty(FOLDER);
    if (folder != null) {
      System.getProperties().putIfAbsent(SnappyLoader.KEY_SNAPPY_TEMPDIR, folder);
    }
  }

  private NativeCodecs() {}

  public static void requireZstandard() {
    require("Zstandard", Native::load);
  }

  /**
   * Unlike Zstandard, it would keep its unpacked file until the exit, and for ever after a kill.
   * But its clean-up deletes whichever file it loaded, so one that was provided must be spared
   * that.
   */
  public static void requireSnappy() {
    require("Snappy", isSnappyProvided() ? Snappy::getNativeLibraryVersion : Snappy::cleanUp);
  }

  private static boolean isSnappyProvided() {
    String folder = System.getProperty(SnappyLoader.KEY_SNAPPY_LIB_PATH);
    String name =
        System.getProperty(SnappyLoader.KEY_SNAPPY_LIB_NAME, System.mapLibraryName("snappyjava"));
    return folder != null && new File(folder, name).exists();
  }

  /**
   * For a process that writes Avro files: Avro loads Snappy, needed or not, and leaves its file.
   */
  public static void loadAheadOfAvro() {
    try {
      requireSnappy();
    } catch (Unavailable _) {
      // Only a table that needs it is refused for that.
    }
  }

  private static void require(String library, Runnable load) {
    try {
      load.run();
    } catch (LinkageError | SnappyError e) {
      throw new Unavailable(
          ("the %s library cannot be loaded: %s. It is unpacked into the temporary folder, which"
                  + " needs room and must allow programs to run. Start again with another, named by"
                  + " the Java option -D%s=FOLDER")
              .formatted(
                  library, String.valueOf(e.getMessage()).lines().findFirst().orElse(""), FOLDER));
    }
  }
}
