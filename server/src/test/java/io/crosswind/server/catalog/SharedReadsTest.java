package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  @Test
  void callersDuringAReadShareTheNextOne() {
    var readCount = new AtomicInteger();
    var started = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    var reads =
        new SharedReads<String, Integer>(_ -> {
          started.complete(true);
          released.join();
          return readCount.incrementAndGet();
        });
    CompletableFuture<Integer> first = reads.requestRead("orders");
    started.join();
    List<CompletableFuture<Integer>> later =
        Stream.generate(() -> reads.requestRead("orders")).limit(200).toList();
    released.complete(true);

    assertThat(first.join()).isEqualTo(1);
    assertThat(later).extracting(CompletableFuture::join).containsOnly(2);
    assertThat(reads.requestRead("orders").join()).isEqualTo(3);
  }
}
