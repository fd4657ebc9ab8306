package skytile.telescope;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import skytile.world.Libc;

/** The Linux calls that Java lacks. No other system may load this class. */
final class LinuxCalls {
  static final MethodHandle OPEN =
      Libc.function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  static final MethodHandle READ =
      Libc.function("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));
  static final MethodHandle FCNTL =
      Libc.function(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  static final MethodHandle INOTIFY_INIT =
      Libc.function("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  static final MethodHandle INOTIFY_ADD_WATCH =
      Libc.function(
          "inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

  private LinuxCalls() {}

  // A path's URI keeps its bytes in any locale, which its text does not.

  static MemorySegment bytesOf(Path path, Arena arena) {
    String escaped = path.toUri().getRawPath().replace("+", "%2B");
    return arena.allocateFrom(URLDecoder.decode(escaped, ISO_8859_1), ISO_8859_1);
  }

  static Path resolve(URI folder, MemorySegment name) {
    String escaped = URLEncoder.encode(name.getString(0, ISO_8859_1), ISO_8859_1);
    return Path.of(URI.create(folder + escaped.replace("+", "%20")));
  }
}
