package io.crosswind.testbed.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads SQL text from the classpath. */
final class SqlResources {
  private SqlResources() {}

  /** Returns the resource {@code resourceName}, resolved relative to {@code contextClass}. */
  static String readText(Class<?> contextClass, String resourceName) {
    try {
      return Resources.toString(Resources.getResource(contextClass, resourceName), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + resourceName, e);
    }
  }
}
