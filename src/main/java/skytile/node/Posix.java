package skytile.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** The two system calls about processes that Java lacks. */
final class Posix {
  private Posix() {}

  /** Leaves the terminal's session, so that neither Ctrl-C nor a closed terminal reaches here. */
  static void detach() {
    call("setsid", FunctionDescriptor.of(JAVA_INT));
  }

  /** Becomes another program, under the same pid. It returns only by throwing. */
  static void become(List<String> command) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L); // ends with a null
      for (int i = 0; i < command.size(); i++) {
        words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      call(
          "execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS), words.get(ADDRESS, 0), words);
    }
    throw new IllegalStateException("cannot run " + command.getFirst());
  }

  private static void call(String name, FunctionDescriptor signature, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(name + " failed", e);
    }
  }
}
