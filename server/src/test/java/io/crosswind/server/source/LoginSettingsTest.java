package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LoginSettingsTest {
  @Test
  void namesTheLocaleIfItCannotDecodeThePasswordVariable() {
    SourceUrl url = SourceUrl.parseUrl("postgresql://reader@eu/orders");
    var server = new ServerConfig("eu", "eu", "r", false, url, "EU_PASSWORD", null, null);
    String password = "grün";
    String asciiPassword =
        new String(password.getBytes(StandardCharsets.UTF_8), StandardCharsets.US_ASCII);

    assertThat(LoginSettings.readPassword(server, _ -> password)).isEqualTo(password);
    assertThatThrownBy(() -> LoginSettings.readPassword(server, _ -> asciiPassword))
        .hasMessageContainingAll("EU_PASSWORD", "LC_ALL=C.UTF-8");
  }
}
