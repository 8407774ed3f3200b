package io.crosswind.server.exchange;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses a connection as one zstd stream with a block for each flush. Control messages repeat
 * the SQL of earlier ones, so a shared window shrinks them far more than compressing each.
 */
final class StreamCompressionCodec
    extends CombinedChannelDuplexHandler<ByteToMessageDecoder, ChannelOutboundHandler> {
  private static final int COMPRESSION_LEVEL = 3;
  private static final int WINDOW_LOG = 20;
  private static final int OUTPUT_STEP_BYTE_COUNT = 16 << 10;

  private static final ByteBuffer NO_INPUT = ByteBuffer.allocateDirect(0);

  StreamCompressionCodec() {
    super(new Decoder(), new Encoder());
  }

  private static ByteBuffer reserveOutput(ByteBuf output) {
    output.ensureWritable(OUTPUT_STEP_BYTE_COUNT);
    return output.nioBuffer(output.writerIndex(), output.writableBytes()).slice();
  }

  private static final class Encoder extends ChannelOutboundHandlerAdapter {
    private final ZstdCompressCtx compressor =
        new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setWindowLog(WINDOW_LOG);
    private @Nullable ByteBuf unflushedOutput;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ByteBuf input = (ByteBuf) message;
      if (unflushedOutput == null) {
        unflushedOutput = context.alloc().directBuffer(OUTPUT_STEP_BYTE_COUNT);
      }
      try {
        for (ByteBuffer source = input.nioBuffer(); source.hasRemaining(); ) {
          compressStep(source, unflushedOutput, EndDirective.CONTINUE);
        }
        promise.trySuccess();
      } finally {
        input.release();
      }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      ByteBuf output = unflushedOutput;
      if (output != null) {
        boolean isFlushed = false;
        while (!isFlushed) {
          isFlushed = compressStep(NO_INPUT, output, EndDirective.FLUSH);
        }
        unflushedOutput = null;
        var _ = context.writeAndFlush(output, context.voidPromise());
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      ReferenceCountUtil.release(unflushedOutput);
      compressor.close();
    }

    private boolean compressStep(ByteBuffer source, ByteBuf output, EndDirective directive) {
      ByteBuffer target = reserveOutput(output);
      boolean isDone = compressor.compressDirectByteBufferStream(target, source, directive);
      output.writerIndex(output.writerIndex() + target.position());
      return isDone;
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
