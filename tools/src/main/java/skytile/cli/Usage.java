package skytile.cli;

import java.util.Arrays;
import java.util.Set;
import picocli.CommandLine.Help;
import picocli.CommandLine.Help.Ansi.Text;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** A command's help, which shows a default only where there is one to use. */
final class Usage extends Help {
  private static final Set<String> NOTHING = Set.of("", "[]", "{}", "Optional.empty");

  Usage(CommandSpec command, ColorScheme colors) {
    super(command, colors);
  }

  @Override
  public IOptionRenderer createDefaultOptionRenderer() {
    IOptionRenderer usual = super.createDefaultOptionRenderer();
    return (option, labels, colors) -> shown(option, usual.render(option, labels, colors));
  }

  @Override
  public IParameterRenderer createDefaultParameterRenderer() {
    IParameterRenderer usual = super.createDefaultParameterRenderer();
    return (word, labels, colors) -> shown(word, usual.render(word, labels, colors));
  }

  private static Text[][] shown(ArgSpec argument, Text[][] rows) {
    boolean hasNone = argument.required() || NOTHING.contains(argument.defaultValueString());
    return Arrays.stream(rows)
        .filter(row -> !hasNone || !row[row.length - 1].plainString().startsWith("  Default: "))
        .toArray(Text[][]::new);
  }
}
