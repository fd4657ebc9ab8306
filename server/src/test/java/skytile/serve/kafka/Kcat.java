package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads with librdkafka, through the stock program. */
public final class Kcat {
  /** One record. */
  public record Read(int partition, long offset, long key, ByteBuffer value) {}

  private Kcat() {}

  /** Returns once librdkafka has reported the end of every partition. */
  public static List<Read> toEnd(String addresses, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("timeout", "120", "kcat", "-b", addresses, "-e", "-q"));
    command.addAll(List.of("-X", "check.crcs=true", "-f", "%p %o %k%R%s"));
    command.addAll(List.of(arguments));
    Process kcat =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    ByteBuffer output = ByteBuffer.wrap(kcat.getInputStream().readAllBytes());
    assertThat(kcat.waitFor()).as("the exit status of %s", command).isZero();
    List<Read> records = new ArrayList<>();
    while (output.hasRemaining()) {
      int partition = (int) number(output);
      long offset = number(output);
      long key = output.getLong();
      byte[] value = new byte[output.getInt()];
      output.get(value);
      records.add(new Read(partition, offset, key, ByteBuffer.wrap(value)));
    }
    return records;
  }

  public static List<ByteBuffer> values(List<Read> records, int partition) {
    return records.stream().filter(it -> it.partition == partition).map(Read::value).toList();
  }

  private static long number(ByteBuffer output) {
    StringBuilder digits = new StringBuilder();
    for (byte next = output.get(); next != ' '; next = output.get()) {
      digits.append((char) next);
    }
    return Long.parseLong(digits.toString());
  }
}
