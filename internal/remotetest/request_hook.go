package remotetest

import (
	"context"

	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
)

// RequestHook stands between a client and a server, and is called concurrently for every request. It may fail request, or
// send it or a changed one. A replace and a truncate have the operations of package replicatest.
type RequestHook func(ctx context.Context, request transport.Request, send func(transport.Request) error) error

// WithRequestHook returns a copy of r whose clones reach the server at index through hook.
func (r *Remote) WithRequestHook(index int, hook RequestHook) *Remote {
	return r.WithTransport(index, hook.WrapTransport)
}

// WrapTransport returns server behind hook.
func (hook RequestHook) WrapTransport(server transport.Transport) transport.Transport {
	return hookedTransport{server, hook}
}

type hookedTransport struct {
	transport.Transport
	hook RequestHook
}

func (h hookedTransport) runRequest(ctx context.Context, request transport.Request) (reply transport.Reply, err error) {
	err = h.hook(ctx, request, func(request transport.Request) (err error) {
		switch request.Operation {
		case transport.OperationAppend:
			return h.Transport.Append(ctx, request.Path, request.Data)
		case replicatest.OperationReplace:
			return h.Transport.Replace(ctx, request.Path, request.Data)
		case replicatest.OperationTruncate:
			return h.Transport.Truncate(ctx, request.Path, request.Offset)
		}
		reply, err = transport.SendRequest(ctx, h.Transport, request)
		return err
	})
	return reply, err
}

func (h hookedTransport) runWrite(ctx context.Context, operation transport.Operation, path string, offset int64, data []byte) error {
	_, err := h.runRequest(ctx, transport.Request{Operation: operation, Path: path, Offset: offset, Data: data})
	return err
}

func (h hookedTransport) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	reply, err := h.runRequest(ctx, transport.NewListRequest(path))
	return reply.Entries, err
}

func (h hookedTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	reply, err := h.runRequest(ctx, transport.NewStatRequest(path))
	return reply.Info, err
}

func (h hookedTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	reply, err := h.runRequest(ctx, transport.NewReadRequest(path, offset, length))
	return reply.Data, err
}

func (h hookedTransport) Append(ctx context.Context, path string, data []byte) error {
	return h.runWrite(ctx, transport.OperationAppend, path, 0, data)
}

func (h hookedTransport) Replace(ctx context.Context, path string, data []byte) error {
	return h.runWrite(ctx, replicatest.OperationReplace, path, 0, data)
}

func (h hookedTransport) Mkdir(ctx context.Context, path string) error {
	return h.runWrite(ctx, transport.OperationMkdir, path, 0, nil)
}

func (h hookedTransport) Truncate(ctx context.Context, path string, size int64) error {
	return h.runWrite(ctx, replicatest.OperationTruncate, path, size, nil)
}

func (h hookedTransport) Delete(ctx context.Context, path string) error {
	return h.runWrite(ctx, transport.OperationDeleteFile, path, 0, nil)
}

// IsWrite reports whether request changes the server.
func IsWrite(request transport.Request) bool {
	return request.Operation != transport.OperationRead && request.Operation != transport.OperationStat && request.Operation != transport.OperationList
}
