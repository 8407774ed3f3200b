package io.crosswind.server.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.sql.parser.Statement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private final ClientMemory budget = new ClientMemory(2 << 20);

  @Test
  void refusesUserBeyondShareButNotSmallRequestsOrOtherUsers() {
    var first = new MemoryAccount(budget, "ana");
    var second = new MemoryAccount(budget, "ana");
    first.addBytes((1 << 20) + (64 << 10));
    second.addBytes(64 << 10);
    assertThatThrownBy(() -> second.addBytes(1)).hasMessageContaining("limited to 1048576 bytes");
    try (var other = new MemoryAccount(budget, "bob")) {
      other.addBytes(500_000);
    }
    first.close();
    first.addBytes(1 << 20);
    second.addBytes(1);
    assertThat(budget.getUsedByteCount()).isEqualTo(1);
  }

  @Test
  void chargesOnlyBytesThatHaveArrived() throws IOException {
    byte[] bytes = new byte[100_000];
    new Random(1).nextBytes(bytes);
    assertThat(
            new MemoryAccount(budget, "ana").readBytes(new ByteArrayInputStream(bytes), 16 << 20))
        .isEqualTo(bytes);
    assertThat(budget.getUsedByteCount()).isEqualTo(bytes.length - (64 << 10));
  }

  @Test
  void chargesSessionForStatementsUntilTheyAreRemoved() {
    var objects = new SessionObjects(new MemoryAccount(budget, "ana"));
    var statement =
        new PreparedStatement(new Statement.Show("x".repeat(200_000)), List.of(), null, 0);
    String name = "n".repeat(200_000);
    objects.addStatement(name, statement);
    assertThat(budget.getUsedByteCount()).isPositive();
    assertThatThrownBy(() -> objects.addStatement(name.repeat(9), statement))
        .hasMessageContaining("no memory");
    objects.removeStatement(name);
    assertThat(budget.getUsedByteCount()).isZero();
  }
}
