package skytile.deployment;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.node.NodeMain;
import skytile.node.Posix;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;

/** The command line of a node's JVM, which holds the node to its memory setting. */
public final class NodeJvm {
  private static final int MIB_A_CORE = 64;

  /** The launcher points these at the native libraries that the build has unpacked. */
  private static final List<String> NATIVE_PATHS =
      List.of("java.library.path", "org.xerial.snappy.lib.path");

  private NodeJvm() {}

  /** Turns this process into the node. */
  public static void become(Settings settings) {
    Posix.become(command(settings, List.of()));
  }

  /** Turns this process into a JVM with a node's options, which runs another class. */
  public static void become(
      int memoryMib, boolean warmsUp, List<String> options, Class<?> main, List<String> arguments) {
    List<String> all = tuning(memoryMib, warmsUp && hasRoom(memoryMib, FreeMemory.bytes()));
    all.addAll(options);
    List<String> command = command(all, ClassPath.whole(), main);
    command.addAll(arguments);
    Posix.become(command);
  }

  static List<String> command(Settings settings, List<String> options) {
    return command(settings, options, FreeMemory.bytes());
  }

  static List<String> command(Settings settings, List<String> options, long freeBytes) {
    List<String> all = tuning(settings.get(Setting.MEMORY_MIB), claimsMemory(settings, freeBytes));
    all.addAll(options);
    all.addAll(settings.get(Setting.JAVA_OPTIONS));
    return command(all, ClassPath.ofNode(), NodeMain.class, settings.file());
  }

  private static List<String> tuning(int memoryMib, boolean claimsMemory) {
    List<String> all =
        new ArrayList<>(
            List.of(
                // The last eighth is for code, thread stacks and the collector.
                "-Xmx" + memoryMib / 2 + "m",
                "-Xms" + memoryMib / 2 + "m",
                "-XX:MaxDirectMemorySize=" + memoryMib * 3 / 8 + "m",
                "-XX:+UseG1GC",
                "-XX:G1HeapRegionSize=" + regionMib(memoryMib) + "m",
                "-XX:MaxTenuringThreshold=2", // what outlives a request is cached for long
                "-XX:G1ReservePercent=20", // or full caches leave no room to copy into
                // Or a crowded exposure's large arrays take that room, and all is then compacted.
                "-XX:MaxNewSize=" + memoryMib / 6 + "m",
                // Left to itself, G1 counts the young objects too, and then marks without a pause.
                "-XX:-G1UseAdaptiveIHOP",
                "-XX:InitiatingHeapOccupancyPercent=55",
                "-XX:+ExplicitGCInvokesConcurrent", // Java calls for one to free direct buffers
                // Compiles batch loops fully, though they are called too seldom for the usual
                // thresholds.
                "-XX:Tier3MinInvocationThreshold=10",
                "-XX:Tier4MinInvocationThreshold=30",
                // Or code that lay unused for some seconds after the rehearsal would be dropped,
                // and so would that which still waits for the compiler.
                "-XX:NmethodSweepActivity=0",
                "-XX:TieredCompileTaskTimeout=60000",
                // Less inlining cuts the compiler's work, which the first exposures wait for.
                "-XX:FreqInlineSize=100",
                // Or the C library keeps hundreds of MiB that buffers and the compiler have freed.
                "-XX:TrimNativeHeapInterval=5000",
                "-XX:+UseTransparentHugePages"));
    // Each core gets threads in several pools, and each thread has its stack and its buffers.
    if (memoryMib / MIB_A_CORE < Runtime.getRuntime().availableProcessors()) {
      all.add("-XX:ActiveProcessorCount=" + memoryMib / MIB_A_CORE);
    }
    if (claimsMemory) {
      all.addAll(List.of("-XX:+AlwaysPreTouch", "-D" + NodeMain.CLAIM_MEMORY + "=true"));
    }
    return all;
  }

  /**
   * An array of over half a region is never copied, and is freed as soon as it is dead. That suits
   * a crowded exposure's columns. But each may start a marking cycle, so buffers of a megabyte or
   * so must stay below that. See journal/a-row-beside-release-4.md.
   */
  private static int regionMib(int memoryMib) {
    int most = Math.clamp(Integer.highestOneBit(memoryMib / 1024), 4, 32);
    return Math.clamp(Integer.highestOneBit(memoryMib / 256), 1, most);
  }

  /**
   * Pre-touching memory only saves time, so it is done only if every node of this machine could do
   * it, with a quarter to spare. Otherwise the OOM killer might end a process.
   */
  private static boolean claimsMemory(Settings settings, long freeBytes) {
    String host = settings.self().host();
    if (!settings.get(Setting.WARM_UP)) {
      return false;
    }
    long nodesHere =
        settings.members().stream()
            .filter(each -> each.host().equals(host) || mayBeHere(each.host()))
            .count();
    return hasRoom(nodesHere * settings.get(Setting.MEMORY_MIB), freeBytes);
  }

  /** One machine may have many names and addresses. */
  private static boolean mayBeHere(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException unknown) {
      return true;
    }
  }

  private static boolean hasRoom(long wantedMib, long freeBytes) {
    return wantedMib << 20 <= freeBytes / 4 * 3;
  }

  /** A JVM that runs one of this program's classes. */
  static List<String> command(
      List<String> options, String classPath, Class<?> main, Path... arguments) {
    List<String> command = command(options, classPath, main.getName());
    Arrays.stream(arguments).map(Path::toString).forEach(command::add);
    return command;
  }

  static List<String> command(List<String> options, String classPath, String main) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem", // or a busy disk could stall a collection
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djdk.nio.maxCachedBufferSize=1048576", // or each thread keeps its largest read
                "-Duser.language=en", // or libraries may write other digits, even in file names
                "-Duser.country=",
                "-Dlogback.configurationFile=logback-node.xml"));
    NATIVE_PATHS.stream()
        .filter(System.getProperties()::containsKey)
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.addAll(options);
    command.addAll(List.of("-cp", classPath, main));
    return command;
  }
}
