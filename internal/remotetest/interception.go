package remotetest

import (
	"context"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport"
)

// WrapTransport makes the sessions of options reach the server at url through the result of wrap.
func WrapTransport(options *bkv.RemoteOptions, url string, wrap func(transport.Transport) transport.Transport) {
	AdjustEnvironment(options, func(environment *backend.Environment) {
		dial := environment.Dial
		environment.Dial = func(dialedURL string, onReceive func(int)) (transport.Transport, error) {
			opened, err := dial(dialedURL, onReceive)
			if err == nil && dialedURL == url {
				opened = wrap(opened)
			}
			return opened, err
		}
	})
}

// WithTransport returns a copy of r whose clones reach the server at index through the result of wrap.
func (r *Remote) WithTransport(index int, wrap func(transport.Transport) transport.Transport) *Remote {
	wrapped := *r
	WrapTransport(&wrapped.Options.Remote, r.URLs[index], wrap)
	return &wrapped
}

// WithAppendHook is WithRequestErrors for appends only.
func (r *Remote) WithAppendHook(index int, hook func(path string, data []byte) error) *Remote {
	return r.WithRequestErrors(index, func(request transport.Request) error {
		if request.Operation != transport.OperationAppend {
			return nil
		}
		return hook(request.Path, request.Data)
	})
}

// WithReadHook is WithRequestErrors for reads only.
func (r *Remote) WithReadHook(index int, hook func(path string) error) *Remote {
	return r.WithRequestErrors(index, func(request transport.Request) error {
		if request.Operation != transport.OperationRead {
			return nil
		}
		return hook(request.Path)
	})
}

// failingTransport fails a read or an append with the error that its callback returns.
type failingTransport struct {
	transport.Transport
	getError func(request transport.Request) error
}

func (f failingTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := f.getError(transport.NewReadRequest(path, offset, length)); err != nil {
		return nil, err
	}
	return f.Transport.Read(ctx, path, offset, length)
}

func (f failingTransport) Append(ctx context.Context, path string, data []byte) error {
	if err := f.getError(transport.Request{Operation: transport.OperationAppend, Path: path, Data: data}); err != nil {
		return err
	}
	return f.Transport.Append(ctx, path, data)
}

// WithRequestErrors returns a copy of r whose clones call getError before each read from, and each append to, the
// server at index. If that returns an error, the request is not sent.
func (r *Remote) WithRequestErrors(index int, getError func(transport.Request) error) *Remote {
	return r.WithTransport(index, func(server transport.Transport) transport.Transport {
		return failingTransport{server, getError}
	})
}
