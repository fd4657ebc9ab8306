package skytile.publish.stream;

import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;

/**
 * Alerts that are built together: a range of the stream's order, or some rows of one.
 *
 * @param history false for light alerts
 */
record Chunk(AlertKeys keys, int recipe, boolean history) {
  AlertSchema schema() {
    return Recipe.of(recipe).schema();
  }
}
