package io.crosswind.server.exchange;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Compresses a connection as one zstd stream that is flushed after each write. Control messages
 * repeat the SQL of earlier ones, so a shared window shrinks them far more than compressing each.
 */
final class StreamCompressionCodec
    extends CombinedChannelDuplexHandler<ByteToMessageDecoder, MessageToByteEncoder<ByteBuf>> {
  private static final int COMPRESSION_LEVEL = 3;
  private static final int WINDOW_LOG = 20;
  private static final int OUTPUT_STEP_BYTE_COUNT = 16 << 10;

  StreamCompressionCodec() {
    super(new Decoder(), new Encoder());
  }

  private static ByteBuffer reserveOutput(ByteBuf output) {
    output.ensureWritable(OUTPUT_STEP_BYTE_COUNT);
    return output.nioBuffer(output.writerIndex(), output.writableBytes()).slice();
  }

  private static final class Encoder extends MessageToByteEncoder<ByteBuf> {
    private final ZstdCompressCtx compressor =
        new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setWindowLog(WINDOW_LOG);

    @Override
    protected void encode(ChannelHandlerContext context, ByteBuf input, ByteBuf output) {
      ByteBuffer source = input.nioBuffer();
      boolean isFlushed = false;
      while (!isFlushed) {
        ByteBuffer target = reserveOutput(output);
        isFlushed = compressor.compressDirectByteBufferStream(target, source, EndDirective.FLUSH);
        output.writerIndex(output.writerIndex() + target.position());
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      compressor.close();
    }
  }

  private static final class Decoder extends ByteToMessageDecoder {
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> outputs) {
      // TLS yields heap buffers, and zstd's streaming interface reads only direct ones.
      ByteBuf directInput = context.alloc().directBuffer(input.readableBytes()).writeBytes(input);
      try {
        ByteBuffer source = directInput.nioBuffer();
        ByteBuffer target;
        do {
          ByteBuf output = context.alloc().directBuffer(OUTPUT_STEP_BYTE_COUNT);
          outputs.add(output);
          target = reserveOutput(output);
          decompressor.decompressDirectByteBufferStream(target, source);
          output.writerIndex(target.position());
        } while (source.hasRemaining() || !target.hasRemaining());
      } finally {
        directInput.release();
      }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
      decompressor.close();
    }
  }
}
