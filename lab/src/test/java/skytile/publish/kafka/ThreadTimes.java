package skytile.publish.kafka;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;

/** The processor time of some processes' threads so far, from Linux's /proc. */
record ThreadTimes(Map<Task, Long> nanos) {
  /** Linux keeps 15 characters of a name. */
  record Task(Path folder, String name) {}

  static ThreadTimes of(List<ProcessHandle> processes) throws IOException {
    Map<Task, Long> nanos = new HashMap<>();
    for (ProcessHandle process : processes) {
      try (DirectoryStream<Path> tasks =
          Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
        for (Path task : tasks) {
          try {
            String counts = Files.readString(task.resolve("schedstat"));
            nanos.put(
                new Task(task, Files.readString(task.resolve("comm"))),
                Long.valueOf(StringUtils.substringBefore(counts, ' ')));
          } catch (IOException _) {
            // The thread has just ended.
          }
        }
      }
    }
    return new ThreadTimes(nanos);
  }

  /** Of the threads whose names begin so, and which still run. */
  long nanosSince(ThreadTimes before, String prefix) {
    return nanos.entrySet().stream()
        .filter(each -> each.getKey().name().startsWith(prefix))
        .mapToLong(each -> each.getValue() - before.nanos.getOrDefault(each.getKey(), 0L))
        .sum();
  }
}
