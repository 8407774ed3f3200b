package io.crosswind.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.query.ResultPage;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageWriterTest {
  @Test
  void writesNothingIfTheFirstBatchFails() {
    var page = new ResultPage(List.of(), List.of(new byte[] {-1}), null);
    var output = new ByteArrayOutputStream();

    assertThatThrownBy(() -> PageWriter.writePage(page, List.of(), output))
        .isInstanceOf(RuntimeException.class);
    assertThat(output.size()).isZero();
  }
}
