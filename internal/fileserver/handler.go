package fileserver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
	"github.com/cuvela/bkv/internal/transport/local"
)

const maxClientNameLength = 128

// Handler serves the seven operations over HTTP/1.1. It is safe for concurrent use.
type Handler struct {
	storage        *local.Transport
	tokens         tokenTable
	hosts          hostPolicy
	maxRequestSize int64
	timeout        time.Duration
	errorLog       *log.Logger
	injector       faultInjector
	links          linkTable
	buffers        sync.Pool // of *[maxPieceSize]byte

	accessLogMutex sync.Mutex
	accessLog      io.Writer

	requestLock sync.RWMutex // held for reading by each running request
	stopOnce    sync.Once
	stopped     chan struct{}
}

// AccessRecord is one line of the access log.
type AccessRecord struct {
	Time      time.Time `json:"time"`
	Client    string    `json:"client"`
	Operation string    `json:"op"`
	Path      string    `json:"path"`
	// Offset is the first byte of a read, the new size for a truncate, and otherwise 0.
	Offset int64 `json:"offset"`
	// Bytes counts the request and response body bytes that were transferred.
	Bytes int64 `json:"bytes"`
	// Status is the HTTP status of the operation, even if its reply was lost, or 0 if it did not complete.
	Status int    `json:"status"`
	Fault  string `json:"fault"`
}

// refusal is the reply to a request that is not executed.
type refusal struct {
	status int
	reason string
}

// NewHandler returns a handler for config.Root. It ignores the listener fields of config.
func NewHandler(config Config) (*Handler, error) {
	if config.Root == "" {
		return nil, failure.Errorf(failure.ErrInvalid, "no directory to serve; pass --root DIR")
	}
	if config.MaxRequestSize < 0 || config.Timeout < 0 {
		return nil, failure.Errorf(failure.ErrInvalid, "maximum request size %d and timeout %v must not be negative", config.MaxRequestSize, config.Timeout)
	}
	tokens, err := newTokenTable(config.ReadWriteTokens, config.ReadOnlyTokens)
	if err != nil {
		return nil, err
	}
	hosts, err := newHostPolicy(config)
	if err != nil {
		return nil, err
	}
	h := &Handler{
		hosts:          hosts,
		storage:        local.New(config.Root, transport.Options{}),
		tokens:         tokens,
		maxRequestSize: cmp.Or(config.MaxRequestSize, DefaultMaxRequestSize),
		timeout:        cmp.Or(config.Timeout, DefaultTimeout),
		errorLog:       cmp.Or(config.ErrorLog, log.New(io.Discard, "", 0)),
		buffers:        sync.Pool{New: func() any { return new([maxPieceSize]byte) }},
		accessLog:      config.AccessLog,
		stopped:        make(chan struct{}),
	}
	if err := h.SetFaults(config.Faults); err != nil {
		return nil, err
	}
	return h, nil
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.requestLock.RLock()
	defer h.requestLock.RUnlock()
	e := &exchange{handler: h, writer: writer, controller: http.NewResponseController(writer), request: request}
	header := writer.Header()
	header.Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
	header.Set("Cache-Control", "no-store")
	header["Date"] = nil
	refused := cmp.Or(h.hosts.checkRequest(request), h.tokens.authorizeRequest(request), e.parseRequest())
	if refused != nil {
		e.sendRefusal(refused)
		h.logAccess(e.record)
		return
	}
	e.plan = h.injector.drawPlan()
	e.record.Fault = e.plan.String()
	err := e.serveRequest()
	h.logAccess(e.record)
	if err != nil {
		e.closeConnection()
	}
}

// parseRequest fills in the operation and its arguments.
func (e *exchange) parseRequest() *refusal {
	query := e.request.URL.Query()
	e.operation = httpwire.Operation(cmp.Or(query.Get("op"), string(httpwire.Read)))
	client := e.request.Header.Get(httpwire.ClientHeader)
	e.record.Client = cmp.Or(client[:min(len(client), maxClientNameLength)], e.request.RemoteAddr)
	e.record.Path = cmp.Or(strings.TrimPrefix(e.request.URL.Path, "/"), ".")
	if e.operation.Method() == "" {
		return &refusal{http.StatusBadRequest, "unknown operation"}
	}
	e.record.Operation = string(e.operation)
	if e.operation == httpwire.Stat {
		e.record.Operation = string(httpwire.List)
	}
	offset, offsetErr := strconv.ParseUint(cmp.Or(query.Get("offset"), "0"), 10, 63)
	length, lengthErr := uint64(math.MaxInt64), error(nil)
	if query.Has("length") || e.operation == httpwire.Truncate {
		length, lengthErr = strconv.ParseUint(query.Get("length"), 10, 63)
	}
	e.length = int64(length)
	switch e.operation {
	case httpwire.Read:
		e.record.Offset = int64(offset)
	case httpwire.Truncate:
		e.record.Offset = e.length
	}
	bodySize := e.request.ContentLength
	switch {
	case e.request.Method != e.operation.Method():
		return &refusal{http.StatusMethodNotAllowed, fmt.Sprintf("%s requires the method %s", e.operation, e.operation.Method())}
	case e.request.Method == http.MethodPost && client == "":
		// A web page cannot set this header on a cross-origin request, so it cannot write to a loopback server.
		return &refusal{http.StatusBadRequest, "a write requires the header " + httpwire.ClientHeader}
	case offsetErr != nil || lengthErr != nil:
		return &refusal{http.StatusBadRequest, "offset and length must be non-negative decimal integers"}
	case bodySize < 0:
		return &refusal{http.StatusLengthRequired, "a request body requires Content-Length"}
	case bodySize > 0 && !e.hasRequestBody():
		return &refusal{http.StatusBadRequest, fmt.Sprintf("%s takes no request body", e.operation)}
	case bodySize > e.handler.maxRequestSize:
		return &refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf("the request body has %d bytes; --max-request-size is %d", bodySize, e.handler.maxRequestSize)}
	}
	return nil
}

func (h *Handler) logAccess(record AccessRecord) {
	if h.accessLog == nil {
		return
	}
	record.Time = time.Now().UTC()
	line, err := json.Marshal(record)
	if err == nil {
		h.accessLogMutex.Lock()
		_, err = h.accessLog.Write(append(line, '\n'))
		h.accessLogMutex.Unlock()
	}
	if err != nil {
		h.errorLog.Printf("write the access log: %v", err)
	}
}

// stopRequests interrupts every simulated delay and waits for the running requests.
func (h *Handler) stopRequests() {
	h.stopOnce.Do(func() { close(h.stopped) })
	h.requestLock.Lock()
	defer h.requestLock.Unlock()
	h.storage.Close()
}

// sleepFor returns http.ErrServerClosed if the server stops before duration has passed.
func (h *Handler) sleepFor(duration time.Duration) error {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-h.stopped:
		}
	}
	select {
	case <-h.stopped:
		return http.ErrServerClosed
	default:
		return nil
	}
}
