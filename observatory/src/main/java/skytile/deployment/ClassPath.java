package skytile.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import skytile.node.NodeMain;
import skytile.world.Invariants;

/** The class paths of the JVMs that the tools start, taken from this JVM's own. */
final class ClassPath {
  private ClassPath() {}

  static String whole() {
    return join(entries());
  }

  /** The server, the core and the libraries that the server's build lists, and no tool. */
  static String ofNode() {
    Set<Path> names = nodeLibraries();
    List<Path> libraries = entries().filter(jar -> names.contains(jar.getFileName())).toList();
    Invariants.check(libraries.size() == names.size(), "the tools bring every library of a node");
    return join(
        Stream.concat(
            Stream.of(NodeMain.class, Invariants.class).map(ClassPath::moduleOf),
            libraries.stream()));
  }

  private static Set<Path> nodeLibraries() {
    String list = Uncheck.get(() -> IOUtils.resourceToString("/skytile/node/libraries.txt", UTF_8));
    return split(list).map(Path::getFileName).collect(toSet());
  }

  private static Path moduleOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  private static Stream<Path> entries() {
    return split(System.getProperty("java.class.path")).map(Path::toAbsolutePath);
  }

  private static Stream<Path> split(String classPath) {
    return Arrays.stream(classPath.split(File.pathSeparator)).map(Path::of);
  }

  private static String join(Stream<Path> entries) {
    return entries.map(Path::toString).collect(joining(File.pathSeparator));
  }
}
