package skytile.table;

import com.github.luben.zstd.util.Native;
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

  static void requireSnappy() {
    require("Snappy", () -> Snappy.maxCompressedLength(0));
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
