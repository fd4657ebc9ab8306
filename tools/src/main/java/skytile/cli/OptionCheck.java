package skytile.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Refuses, for every command, an option that would have no effect. An option's help declares its
 * mode by beginning as "With --watch:" or "Without --dir or --url:" does, so the two cannot differ.
 */
final class OptionCheck {
  private static final Pattern MODE =
      Pattern.compile("With(out)? (--[a-z-]+(?: or --[a-z-]+)*)[:,]");

  private OptionCheck() {}

  static void run(ParseResult parsed) {
    for (OptionSpec option : parsed.matchedOptionsSet()) {
      requireItsMode(parsed, option);
      if (option.typeInfo().isMap()) {
        requireOneValueForEachKey(parsed, option);
      }
    }
    parsed.subcommands().forEach(OptionCheck::run);
  }

  private static void requireItsMode(ParseResult parsed, OptionSpec option) {
    Matcher mode = MODE.matcher(String.join(" ", option.description()));
    // A service's unit passes an empty value for a variable that is not set.
    if (mode.lookingAt() && !option.originalStringValues().equals(List.of(""))) {
      boolean isWanted = mode.group(1) == null;
      boolean isGiven =
          List.of(mode.group(2).split(" or ")).stream().anyMatch(parsed::hasMatchedOption);
      if (isGiven != isWanted) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "%s has no effect %s %s"
                .formatted(option.longestName(), isWanted ? "without" : "with", mode.group(2)));
      }
    }
  }

  private static void requireOneValueForEachKey(ParseResult parsed, OptionSpec option) {
    Map<String, String> byKey = new HashMap<>();
    for (String pair : option.originalStringValues()) {
      String earlier = byKey.put(pair.split("=", 2)[0].toLowerCase(Locale.ROOT), pair);
      if (earlier != null && !earlier.equals(pair)) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "%s is given both %s and %s; leave one out"
                .formatted(option.longestName(), earlier, pair));
      }
    }
  }
}
