package skytile.world;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.io.TempDirFactory;

/** Makes every {@code @TempDir}, and remembers whose it is. */
public final class TestFolders implements TempDirFactory {
  private record Made(List<Path> folders) {}

  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
      throws IOException {
    Path folder = Files.createTempDirectory("junit-");
    of(context).add(folder);
    return folder;
  }

  /** Those of a test, without its class's, or those of a class. */
  public static List<Path> of(ExtensionContext context) {
    return context
        .getStore(Namespace.create(TestFolders.class))
        .computeIfAbsent(
            context.getUniqueId(), _ -> new Made(new CopyOnWriteArrayList<>()), Made.class)
        .folders();
  }
}
