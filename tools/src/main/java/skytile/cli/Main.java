package skytile.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import skytile.node.Version;
import skytile.store.CorruptData;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** The {@code skytile} command. */
@Command(
    name = "skytile",
    versionProvider = Main.VersionLine.class,
    description = "Turns telescope exposures into alerts that carry each object's whole history.",
    footer = "%nNew here? Try: skytile demo",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    usageHelpAutoWidth = true,
    sortOptions = false,
    scope = ScopeType.INHERIT)
public final class Main {
  static final class VersionLine implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"skytile " + Version.NUMBER};
    }
  }

  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          MirrorCommand.class,
          PromoteCommand.class,
          IngestCommand.class,
          SealCommand.class,
          PointCommand.class,
          CameraCommand.class,
          SkipCommand.class,
          ColumnsCommand.class,
          WithdrawCommand.class,
          UnitsCommand.class,
          StatusCommand.class,
          GoOnCommand.class,
          ReopenCommand.class,
          ResendCommand.class,
          SubscribersCommand.class,
          CatalogCommand.class,
          GroupCommand.class,
          TopicCommand.class,
          TokenCommand.class,
          ListenCommand.class,
          SimulateCommand.class,
          VerifyCommand.class,
          LoadCommand.class,
          BackupCommands.Take.class,
          BackupCommands.Restore.class,
          BackupCommands.Export.class,
          BenchCommand.class,
          BenchFailoverCommand.class,
          BenchFloodsCommand.class,
          BenchObjectsCommand.class,
          HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    StandardOutput stdout = new StandardOutput();
    PrintWriter out = stdout.new Printer();
    int status = commandLine(commandsFor(args)).setOut(out).execute(args);
    out.flush();
    Optional<IOException> loss = stdout.loss();
    loss.ifPresent(
        why -> System.err.println("skytile: the output is incomplete: " + why.getMessage()));
    System.exit(loss.isPresent() ? 1 : status);
  }

  /**
   * Exits with 2 for a mistake in the arguments, and for any other failure as the command says, or
   * with 1.
   */
  public static CommandLine commandLine() {
    return commandLine(COMMANDS);
  }

  /** Setting up every command takes a quarter of a second, so a named one is set up alone. */
  private static List<Class<?>> commandsFor(String[] args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type ->
                    type != HelpCommand.class
                        && args.length > 0
                        && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    return named.isEmpty() ? COMMANDS : named;
  }

  private static CommandLine commandLine(List<Class<?>> commands) {
    CommandLine line = new CommandLine(new Main());
    commands.forEach(line::addSubcommand);
    return line.setHelpFactory(Usage::new)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(
            parsed -> {
              OptionCheck.run(parsed);
              return new CommandLine.RunLast().execute(parsed);
            })
        .setParameterExceptionHandler((mistake, _) -> explain(mistake))
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              command.getErr().println("skytile: " + plainMessage(failure));
              return command.getCommandSpec().exitCodeOnExecutionException();
            });
  }

  private static int explain(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    if (mistake.getMessage() != null && mistake.getMessage().contains("required subcommand")) {
      command.usage(command.getErr());
      return 2;
    }
    command.getErr().println("skytile: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    command.getErr().println("See: " + command.getCommandSpec().qualifiedName() + " --help");
    return 2;
  }

  /** What is no user's or machine's fault is a bug, and keeps its stack trace. */
  private static String plainMessage(Exception failure) throws Exception {
    return switch (failure) {
      case BadInput _, Unavailable _, CorruptData _ -> String.valueOf(failure.getMessage());
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "no permission to use " + denied.getFile();
      case IOException _ -> failure.toString();
      case UncheckedIOException _, CompletionException _, ExecutionException _
          when failure.getCause() instanceof Exception cause ->
          plainMessage(cause);
      default -> throw failure;
    };
  }
}
