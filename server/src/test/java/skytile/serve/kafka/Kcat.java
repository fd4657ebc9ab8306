package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads with librdkafka, through the stock program. */
public final class Kcat {
  /** One record. */
  public record Read(int partition, long offset, long key, ByteBuffer value) {}

  public static final String FORMAT = "%p %o %k%R%s";

  private Kcat() {}

  /** Returns once librdkafka has reported the end of every partition. */
  public static List<Read> toEnd(String addresses, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("timeout", "120", "kcat", "-b", addresses, "-e", "-q"));
    command.addAll(List.of("-X", "check.crcs=true", "-f", FORMAT));
    command.addAll(List.of(arguments));
    Path errors = Files.createTempFile("kcat", ".log");
    try {
      Process kcat = new ProcessBuilder(command).redirectError(errors.toFile()).start();
      List<Read> records = new ArrayList<>();
      read(kcat.getInputStream(), records::add);
      assertThat(kcat.waitFor())
          .as("the exit status of %s, which said: %s", command, Files.readString(errors))
          .isZero();
      return records;
    } finally {
      Files.delete(errors);
    }
  }

  /** Takes records in the {@link #FORMAT} as they come, until the end. */
  public static void read(InputStream output, Consumer<Read> taker) {
    try (DataInputStream in = new DataInputStream(output)) {
      while (true) {
        int partition = (int) number(in);
        long offset = number(in);
        long key = in.readLong();
        byte[] value = new byte[in.readInt()];
        in.readFully(value);
        taker.accept(new Read(partition, offset, key, ByteBuffer.wrap(value)));
      }
    } catch (EOFException end) {
      return;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<ByteBuffer> values(List<Read> records, int partition) {
    return records.stream().filter(it -> it.partition == partition).map(Read::value).toList();
  }

  private static long number(DataInputStream in) throws IOException {
    StringBuilder digits = new StringBuilder();
    for (byte next = in.readByte(); next != ' '; next = in.readByte()) {
      digits.append((char) next);
    }
    return Long.parseLong(digits.toString());
  }
}
