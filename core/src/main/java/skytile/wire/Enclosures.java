package skytile.wire;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.world.Enclosure;

/** In the CBOR, an {@link Enclosure} is its index in the list under the attribute of that class. */
final class Enclosures {
  private Enclosures() {}

  static SimpleModule module() {
    SimpleModule module = new SimpleModule().addSerializer(Enclosure.class, new Enclose());
    module.setDeserializers(
        new SimpleDeserializers() {
          @Override
          public @Nullable JsonDeserializer<?> findBeanDeserializer(
              JavaType type, DeserializationConfig config, BeanDescription bean) {
            return type.isTypeOrSubTypeOf(Enclosure.class) ? new TakeOut() : null;
          }
        });
    return module;
  }

  private static final class Enclose extends JsonSerializer<Enclosure> {
    @Override
    @SuppressWarnings("unchecked") // Wire sets the attribute.
    public void serialize(Enclosure value, JsonGenerator out, SerializerProvider context)
        throws IOException {
      List<Enclosure> all = (List<Enclosure>) context.getAttribute(Enclosure.class);
      out.writeNumber(all.size());
      all.add(value);
    }
  }

  private static final class TakeOut extends JsonDeserializer<Object> {
    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
      List<?> all = (List<?>) context.getAttribute(Enclosure.class);
      int index = in.getIntValue();
      if (index < 0 || index >= all.size()) {
        throw new Wire.Malformed("there is no enclosure " + index);
      }
      return all.get(index);
    }
  }
}
