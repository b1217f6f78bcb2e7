package httpfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
	"github.com/cuvela/bkv/internal/transport/remotepath"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

const (
	maxHeaderSize = 64 << 10
	// maxInitialBufferSize bounds the memory that a Content-Length alone can allocate.
	maxInitialBufferSize = 8 << 20
	// maxInlineBodySize is the largest body that is copied behind the header, to form one TLS record.
	maxInlineBodySize = 8 << 10
)

type request struct {
	operation       httpwire.Operation
	path            string
	parameters      string // further query parameters, each with its leading "&"
	body            []byte
	maxResponseSize int64
}

// sendRequest sends r once, and returns the part of the response body that arrived.
func (t *Transport) sendRequest(ctx context.Context, r request) ([]byte, error) {
	if err := errors.Join(ctx.Err(), remotepath.Validate(r.path)); err != nil {
		return nil, err
	}
	var body []byte
	c, err := t.pool.acquireConnection(ctx)
	if err == nil {
		var isReusable bool
		stopCancellation := context.AfterFunc(ctx, func() { c.socket.Close() })
		if onProgress := transport.GetUploadObserver(ctx); onProgress != nil {
			watchContext, stopWatch := context.WithCancel(ctx)
			defer stopWatch()
			go tcp.WatchUpload(watchContext, c.socket, onProgress)
		}
		body, isReusable, err = t.exchangeMessages(c, r)
		t.pool.releaseConnection(c, stopCancellation() && isReusable)
	}
	switch {
	case err == nil:
		return body, nil
	case ctx.Err() != nil:
		err = ctx.Err()
	case tcp.IsReset(err):
		t.pool.onReceive(0)
	}
	return body, fmt.Errorf("%s %q on %s: %w", r.operation, r.path, t.pool.address, err)
}

func (t *Transport) exchangeMessages(c *connection, r request) (body []byte, isReusable bool, err error) {
	// A server that refuses a request may reply and close before it has read the body, so the
	// response is read even after a write error.
	writeErr := t.writeRequest(c, r)
	c.limiter.N = maxHeaderSize
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		if writeErr != nil {
			err = writeErr
		}
		return nil, false, err
	}
	c.limiter.N = math.MaxInt64
	t.pool.onReceive(0)
	isReusable = writeErr == nil && !response.Close
	if err := t.checkResponse(response); err != nil {
		return nil, isReusable && response.ContentLength == 0, err
	}
	if writeErr != nil {
		return nil, false, writeErr
	}
	body, err = t.readBody(response, r.maxResponseSize)
	return body, isReusable && err == nil && c.reader.Buffered() == 0, err
}

func (t *Transport) writeRequest(c *connection, r request) error {
	target := url.URL{Path: path.Join(t.basePath, r.path)}
	method := r.operation.Method()
	header := make([]byte, 0, 512)
	header = fmt.Appendf(header, "%s %s?op=%s%s HTTP/1.1\r\n%s", method, target.EscapedPath(), r.operation, r.parameters, t.commonHeaders)
	if method == http.MethodPost {
		header = fmt.Appendf(header, "Content-Length: %d\r\n", len(r.body))
	}
	header = append(header, "\r\n"...)
	buffers := net.Buffers{header, r.body}
	if len(r.body) <= maxInlineBodySize {
		buffers = net.Buffers{append(header, r.body...)}
	}
	_, err := buffers.WriteTo(c.stream)
	return err
}

// checkResponse returns the error that the status line and headers report. Only a response from
// bkv-fileserver can mean success, fs.ErrNotExist or fs.ErrExist.
func (t *Transport) checkResponse(response *http.Response) error {
	status := response.StatusCode
	class := httpwire.GetErrorClass(status)
	if response.Header.Get(httpwire.ProtocolHeader) != httpwire.ProtocolVersion {
		if class == nil {
			return fmt.Errorf("HTTP status %d", status)
		}
		if status == http.StatusRequestEntityTooLarge {
			return failure.Errorf(transport.ErrRejected, "a reverse proxy limits the request size (HTTP status %d); "+
				"for nginx, set client_max_body_size 0 and proxy_request_buffering off", status)
		}
		return failure.Errorf(transport.ErrRejected, "the response (HTTP status %d) is not from bkv-fileserver protocol version %s; "+
			"check the URL's scheme, host and port", status, httpwire.ProtocolVersion)
	}
	if status == http.StatusOK || status == http.StatusNoContent {
		return nil
	}
	reason := strconv.QuoteToASCII(response.Header.Get(httpwire.ErrorHeader))
	err := fmt.Errorf("%.300s (HTTP status %d)", reason[1:len(reason)-1], status)
	if status == http.StatusUnauthorized {
		err = fmt.Errorf("%w; %s", err, t.tokenAdvice)
	}
	if status == http.StatusUnauthorized || status == http.StatusForbidden {
		err = failure.Errorf(fs.ErrPermission, "%w", err)
	}
	if class == nil {
		return err
	}
	return failure.Errorf(class, "%w", err)
}

func (t *Transport) readBody(response *http.Response, maxSize int64) ([]byte, error) {
	size := response.ContentLength
	if size < 0 || size > maxSize {
		return nil, failure.Errorf(transport.ErrRejected, "response has Content-Length %d, expected 0 to %d", size, maxSize)
	}
	body := make([]byte, 0, min(size, maxInitialBufferSize))
	for int64(len(body)) < size {
		if len(body) == cap(body) {
			body = slices.Grow(body, int(min(size-int64(len(body)), 3*int64(len(body)))))
		}
		byteCount, err := response.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if byteCount > 0 {
			t.pool.onReceive(byteCount)
		}
		if err != nil && int64(len(body)) < size {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return body, err
		}
	}
	return body, nil
}
