package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads SQL text from the classpath. */
public final class SqlResources {
  private SqlResources() {}

  /** Returns a resource of a test suite that only the Maven profile {@code differential} adds. */
  static String readSuiteText(String resourceName) {
    checkArgument(
        SqlResources.class.getResource("/" + resourceName) != null,
        "%s is not on the classpath; build with: mvn -Pdifferential package -DskipTests",
        resourceName);
    return readText(SqlResources.class, "/" + resourceName);
  }

  /** Returns the resource {@code resourceName}, resolved relative to {@code contextClass}. */
  public static String readText(Class<?> contextClass, String resourceName) {
    try {
      return Resources.toString(Resources.getResource(contextClass, resourceName), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + resourceName, e);
    }
  }
}
