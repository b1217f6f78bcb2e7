package replicatest

import (
	"context"

	"github.com/cuvela/bkv/internal/transport"
)

// RequestFunc has the methods of a transport.Transport except Close, and passes each call to itself as a request.
type RequestFunc func(ctx context.Context, request transport.Request) (transport.Reply, error)

func (send RequestFunc) write(ctx context.Context, operation transport.Operation, path string, offset int64, data []byte) error {
	_, err := send(ctx, transport.Request{Operation: operation, Path: path, Offset: offset, Data: data})
	return err
}

func (send RequestFunc) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	reply, err := send(ctx, transport.NewListRequest(path))
	return reply.Entries, err
}

func (send RequestFunc) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	reply, err := send(ctx, transport.NewStatRequest(path))
	return reply.Info, err
}

func (send RequestFunc) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	reply, err := send(ctx, transport.NewReadRequest(path, offset, length))
	return reply.Data, err
}

func (send RequestFunc) Append(ctx context.Context, path string, data []byte) error {
	return send.write(ctx, transport.OperationAppend, path, 0, data)
}

func (send RequestFunc) Replace(ctx context.Context, path string, data []byte) error {
	return send.write(ctx, OperationReplace, path, 0, data)
}

func (send RequestFunc) Mkdir(ctx context.Context, path string) error {
	return send.write(ctx, transport.OperationMkdir, path, 0, nil)
}

func (send RequestFunc) Truncate(ctx context.Context, path string, size int64) error {
	return send.write(ctx, OperationTruncate, path, size, nil)
}

func (send RequestFunc) Delete(ctx context.Context, path string) error {
	return send.write(ctx, transport.OperationDeleteFile, path, 0, nil)
}
