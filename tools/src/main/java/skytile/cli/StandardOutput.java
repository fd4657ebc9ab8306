package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Standard output, with the first failed write remembered, since a {@code PrintWriter} hides it.
 * Nothing is written after a failure, so the output is a prefix of what was printed and has no
 * hole.
 */
final class StandardOutput extends OutputStream {
  private static final int FILE_TYPE = 0xf000;
  private static final int PIPE = 0x1000;
  private static final int SOCKET = 0xc000;

  /** Prints text in UTF-8, and also takes text that is in UTF-8 already. */
  final class Printer extends PrintWriter {
    Printer() {
      super(StandardOutput.this, true, UTF_8);
    }

    void write(byte[] text) {
      flush();
      try {
        StandardOutput.this.write(text);
      } catch (IOException remembered) {
        // checkError reports it.
      }
    }

    @Override
    public boolean checkError() {
      return super.checkError() || failure.isPresent();
    }
  }

  private final OutputStream out = new FileOutputStream(FileDescriptor.out);
  private volatile Optional<IOException> failure = Optional.empty();

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (failure.isPresent()) {
      throw failure.get();
    }
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      failure = Optional.of(e);
      throw e;
    }
  }

  /** Why output was lost. A reader that has left, as {@code head} does, has lost nothing. */
  Optional<IOException> loss() {
    return failure.filter(_ -> !goesToAReader());
  }

  /** The file's type tells, because Java gives the error only as text in the user's language. */
  private static boolean goesToAReader() {
    try {
      int type = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE;
      return type == PIPE || type == SOCKET;
    } catch (IOException unknown) {
      return false;
    }
  }
}
