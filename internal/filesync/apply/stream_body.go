package apply

import (
	"context"
	"io"
)

const streamBufferSize = 1 << 20

// openStreamBody returns content with a Read that ends with ctx, also while content blocks. It reads ahead until closeBody.
func openStreamBody(ctx context.Context, content io.Reader) (body io.Reader, closeBody func()) {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		// The wrapper hides a WriteTo, which would use a small buffer.
		_, err := io.CopyBuffer(writer, struct{ io.Reader }{content}, make([]byte, streamBufferSize))
		writer.CloseWithError(err)
	}()
	return reader, func() {
		stop()
		_ = reader.Close()
	}
}
