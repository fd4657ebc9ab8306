package skytile.serve.http;

import java.util.Optional;
import java.util.function.Function;
import skytile.limit.GroupAllowance;

/**
 * Whom a server knows beside its routes' clients.
 *
 * @param groupOf the declared group whose token an {@code Authorization} header carries. It must
 *     not block
 */
public record Guests(
    Function<String, Optional<GroupAllowance>> groupOf, Optional<OtherProtocol> otherProtocol) {
  public static final Guests NONE = new Guests(_ -> Optional.empty(), Optional.empty());
}
