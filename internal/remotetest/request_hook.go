package remotetest

import (
	"context"
	"io"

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
	return struct {
		replicatest.RequestFunc
		io.Closer
	}{hookedTransport{server, hook}.runRequest, server}
}

type hookedTransport struct {
	server transport.Transport
	hook   RequestHook
}

func (h hookedTransport) runRequest(ctx context.Context, request transport.Request) (reply transport.Reply, err error) {
	err = h.hook(ctx, request, func(request transport.Request) (err error) {
		switch request.Operation {
		case transport.OperationAppend:
			return h.server.Append(ctx, request.Path, request.Data)
		case replicatest.OperationReplace:
			return h.server.Replace(ctx, request.Path, request.Data)
		case replicatest.OperationTruncate:
			return h.server.Truncate(ctx, request.Path, request.Offset)
		}
		reply, err = transport.SendRequest(ctx, h.server, request)
		return err
	})
	return reply, err
}

// IsWrite reports whether request changes the server.
func IsWrite(request transport.Request) bool { return request.Operation.IsWrite() }
