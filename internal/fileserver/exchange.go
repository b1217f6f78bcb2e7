package fileserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/vfs"
)

var errInjectedFault = errors.New("injected fault")

// exchange is one request and its response.
type exchange struct {
	handler    *Handler
	writer     http.ResponseWriter
	controller *http.ResponseController
	request    *http.Request

	operation httpwire.Operation
	length    int64
	plan      faultPlan
	record    AccessRecord

	receiveErr error // why the request body ended early, as opposed to a storage error
}

func (e *exchange) hasRequestBody() bool {
	return e.operation == httpwire.Append || e.operation == httpwire.Replace
}

// serveRequest runs the operation under the fault plan. An error means that the connection must be
// closed without a complete response.
func (e *exchange) serveRequest() error {
	delay := e.plan.latency / 2
	// A request body is stalled in storeBody, and a response body that has begun in sendBody.
	hasResponseBody := e.request.Method == http.MethodGet
	if e.plan.stalls && !e.hasRequestBody() && (!hasResponseBody || e.plan.stallPosition == 0) {
		delay += e.plan.stall
		e.plan.stalls = false
	}
	if err := e.handler.sleepFor(delay); err != nil {
		return err
	}

	// An aborted operation without any body is applied half of the time.
	var body local.Range
	operationErr := errInjectedFault
	if !e.plan.aborts || e.hasRequestBody() || hasResponseBody || e.plan.abortPosition >= 0.5 {
		body, operationErr = e.applyOperation()
	}
	if body.Closer != nil {
		defer body.Close()
	}
	if operationErr != nil && e.hasRequestBody() && e.receiveErr == nil {
		// The client reads the response only after it has sent the whole body.
		e.discardBody()
	}
	if e.receiveErr == nil && !errors.Is(operationErr, errInjectedFault) {
		e.setStatus(body, operationErr)
	}

	isEmpty := body.SectionReader == nil || body.Size() == 0
	delay = e.plan.latency - e.plan.latency/2
	if e.plan.stalls && (isEmpty || e.plan.losesReply) {
		delay += e.plan.stall
	}
	if err := errors.Join(e.handler.sleepFor(delay), e.receiveErr); err != nil {
		return err
	}
	if e.plan.losesReply || e.plan.aborts && isEmpty {
		return errInjectedFault
	}
	e.extendWriteDeadline()
	e.writer.WriteHeader(e.record.Status)
	if isEmpty {
		return nil
	}
	return e.sendBody(body.SectionReader)
}

// applyOperation returns the response body, if the operation has one.
func (e *exchange) applyOperation() (local.Range, error) {
	// An operation is applied even if its client has disconnected.
	ctx := context.Background()
	storage, name := e.handler.storage, e.record.Path
	var entries []transport.FileInfo
	var err error
	switch e.operation {
	case httpwire.Read:
		return checkFirstByte(storage.OpenRange(ctx, name, e.record.Offset, e.length))
	case httpwire.Append, httpwire.Replace:
		return local.Range{}, e.storeBody(ctx)
	case httpwire.Mkdir:
		return local.Range{}, storage.Mkdir(ctx, name)
	case httpwire.Truncate:
		return local.Range{}, storage.Truncate(ctx, name, e.length)
	case httpwire.Delete:
		return local.Range{}, storage.Delete(ctx, name)
	case httpwire.List:
		entries, err = storage.List(ctx, name)
	case httpwire.Stat:
		entries = make([]transport.FileInfo, 1)
		entries[0], err = storage.Stat(ctx, name)
		entries[0].Name = "" // The client knows it.
	}
	if err != nil {
		return local.Range{}, err
	}
	listing := httpwire.EncodeListing(entries)
	return local.Range{SectionReader: io.NewSectionReader(bytes.NewReader(listing), 0, int64(len(listing)))}, nil
}

// checkFirstByte passes on the results of OpenRange, unless the range begins in a bad sector. A later bad
// sector can only end the response, and the client then requests the rest.
func checkFirstByte(opened local.Range, openErr error) (local.Range, error) {
	if openErr != nil {
		return opened, openErr
	}
	if _, err := opened.ReadAt(make([]byte, 1), 0); vfs.IsMediaError(err) {
		opened.Close()
		return local.Range{}, fmt.Errorf("%w: %w", transport.ErrUnreadable, err)
	}
	return opened, nil
}

func (e *exchange) setStatus(body local.Range, operationErr error) {
	header := e.writer.Header()
	switch {
	case operationErr != nil:
		e.record.Status = httpwire.GetErrorStatus(operationErr)
		header.Set(httpwire.ErrorHeader, describeError(operationErr))
		if e.record.Status >= http.StatusInternalServerError {
			e.handler.errorLog.Printf("%q", operationErr)
		}
	case body.SectionReader != nil:
		e.record.Status = http.StatusOK
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Content-Length", strconv.FormatInt(body.Size(), 10))
	default:
		e.record.Status = http.StatusNoContent
	}
}

// describeError returns the innermost cause of err, which names no directory of the server.
func describeError(err error) string {
	for {
		var cause error
		switch wrapper := err.(type) { //nolint:errorlint // This loop is what unwraps the error.
		case interface{ Unwrap() error }:
			cause = wrapper.Unwrap()
		case interface{ Unwrap() []error }:
			causes := wrapper.Unwrap()
			cause = causes[len(causes)-1]
		}
		if cause == nil {
			return err.Error()
		}
		err = cause
	}
}

func (e *exchange) sendRefusal(refused *refusal) {
	e.record.Status = refused.status
	header := e.writer.Header()
	header.Set(httpwire.ErrorHeader, refused.reason)
	if refused.status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	if e.request.ContentLength != 0 {
		header.Set("Connection", "close") // The body is not read.
		e.extendReadDeadline()
	}
	e.extendWriteDeadline()
	e.writer.WriteHeader(refused.status)
}

// A deadline cannot be set on a closed connection, where the next read or write fails anyway.
func (e *exchange) extendReadDeadline() {
	_ = e.controller.SetReadDeadline(time.Now().Add(e.handler.timeout))
}

func (e *exchange) extendWriteDeadline() {
	_ = e.controller.SetWriteDeadline(time.Now().Add(e.handler.timeout))
}

// closeConnection ends the connection, with a reset if the plan is to abort.
func (e *exchange) closeConnection() {
	connection, _, err := e.controller.Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP && e.plan.aborts {
		waitUntilSent(socket)
		_ = socket.SetLinger(0) // It fails only if the connection has been reset already.
	}
	connection.Close()
}
