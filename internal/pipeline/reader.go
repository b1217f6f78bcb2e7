package pipeline

import (
	"context"
	"io"
)

type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

// NewContextReader returns a reader that fails once ctx is done. It does not interrupt a blocked read.
func NewContextReader(ctx context.Context, reader io.Reader) io.Reader {
	return contextReader{ctx, reader}
}

func (c contextReader) Read(destination []byte) (int, error) {
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	return c.reader.Read(destination)
}
