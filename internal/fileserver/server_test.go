package fileserver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// testServer delivers its access log to a channel.
type testServer struct {
	*Server
	t       *testing.T
	root    string
	records chan AccessRecord
}

func (s *testServer) Write(line []byte) (int, error) {
	var record AccessRecord
	err := json.Unmarshal(line, &record)
	s.records <- record
	return len(line), err
}

func mustStart(t *testing.T, config Config) *testServer {
	t.Helper()
	s := &testServer{t: t, root: t.TempDir(), records: make(chan AccessRecord, 1000)}
	config.Root, config.AccessLog = s.root, s
	var err error
	s.Server, err = Start(config)
	MustSucceed(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *testServer) mustOpen(options transport.Options) transport.Transport {
	client, err := dial.Open(s.URL, options)
	MustSucceed(s.t, err)
	s.t.Cleanup(func() { client.Close() })
	return client
}

// readFile returns nil for a missing file.
func (s *testServer) readFile(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(s.root, name))
	return data
}

// startAppend sends the header of an append of size bytes on a new connection.
func (s *testServer) startAppend(name string, size int) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	MustSucceed(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "POST /%s?op=append HTTP/1.1\r\nHost: localhost\r\nBkv-Client: test\r\nContent-Length: %d\r\n\r\n", name, size)
	MustSucceed(s.t, err)
	return connection
}

func waitUntil(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

func TestAccessLog(t *testing.T) {
	ctx, server := t.Context(), mustStart(t, Config{})
	client := server.mustOpen(transport.Options{})
	MustSucceed(t, errors.Join(client.Mkdir(ctx, "d"), client.Append(ctx, "d/f", []byte("12345")), client.Replace(ctx, "d/f", []byte("1234")), client.Truncate(ctx, "d/f", 3)))
	_, err := client.Read(ctx, "d/f", 1, 9)
	MustSucceed(t, errors.Join(err, client.Delete(ctx, "d/f")))
	_, err = client.Stat(ctx, "d/f")
	ExpectError(t, err, fs.ErrNotExist)
	for _, expected := range []string{"mkdir d 0 0 204", "append d/f 0 5 204", "replace d/f 0 4 204", "truncate d/f 3 0 204", "read d/f 1 2 200", "delete d/f 0 0 204", "list d/f 0 0 404"} {
		r := <-server.records
		if actual := fmt.Sprint(r.Operation, " ", r.Path, " ", r.Offset, r.Bytes, r.Status); actual != expected || r.Client == "" || r.Time.IsZero() || r.Fault != "" {
			t.Errorf("record %+v, expected %s", r, expected)
		}
	}
}

func TestAbortAppliesPrefix(t *testing.T) {
	ctx, server := t.Context(), mustStart(t, Config{Faults: Faults{AbortRate: 1}})
	client, data := server.mustOpen(transport.Options{}), GenerateBytes(1, 500_000)
	sizes := map[int]bool{}
	for fileIndex := range 10 {
		name := fmt.Sprint(fileIndex)
		ExpectError(t, client.Append(ctx, name, data), nil)
		record, stored := <-server.records, server.readFile(name)
		if !bytes.HasPrefix(data, stored) || len(stored) == len(data) || record.Bytes != int64(len(stored)) || record.Fault != "abort" || record.Status != 0 {
			t.Errorf("stored %d bytes with record %+v, expected a proper prefix", len(stored), record)
		}
		sizes[len(stored)] = true
		ExpectError(t, client.Replace(ctx, name, data), nil)
		if <-server.records; !bytes.Equal(server.readFile(name), stored) {
			t.Error("an aborted replace changed the file")
		}
	}
	if entries, _ := os.ReadDir(server.root); len(sizes) != 10 || len(entries) != 10 {
		t.Errorf("%d prefix lengths and %d files, expected 10 of each", len(sizes), len(entries))
	}
}

func TestReceivedBytesEqualLoggedBytes(t *testing.T) {
	server := mustStart(t, Config{Faults: Faults{AbortRate: 0.4, LostReplyRate: 0.1, StallRate: 0.3, Stall: time.Millisecond}})
	data := GenerateBytes(1, 4<<20)
	MustSucceed(t, os.WriteFile(filepath.Join(server.root, "file"), data, 0o666))
	receivedBytes := int64(0)
	client := server.mustOpen(transport.Options{OnReceive: func(byteCount int) { receivedBytes += int64(byteCount) }})
	for requestIndex := range 200 {
		var err error
		receivedBytes = 0
		if requestIndex%4 == 0 {
			_, err = client.List(t.Context(), ".")
		} else {
			var received []byte
			if received, err = client.Read(t.Context(), "file", 0, 1<<(requestIndex%23)); !bytes.HasPrefix(data, received) || int64(len(received)) != receivedBytes {
				t.Errorf("Read returned %d bytes, expected a prefix of %d bytes", len(received), receivedBytes)
			}
		}
		record := <-server.records
		if isFaultFree := record.Fault == "" || record.Fault == "stall"; record.Bytes != receivedBytes || isFaultFree != (err == nil) {
			t.Errorf("received %d bytes and error %v for record %+v", receivedBytes, err, record)
		}
	}
}

func TestLostReplyAppliesOperation(t *testing.T) {
	ctx, server := t.Context(), mustStart(t, Config{Faults: Faults{LostReplyRate: 1}})
	client := server.mustOpen(transport.Options{})
	ExpectError(t, client.Mkdir(ctx, "d"), nil)
	ExpectError(t, client.Append(ctx, "d/f", []byte("data")), nil)
	if stored := server.readFile("d/f"); string(stored) != "data" {
		t.Errorf("stored %q, expected data", stored)
	}
}

func TestStalledAppendIsAppliedAfterClientDisconnects(t *testing.T) {
	for seed := range int64(6) {
		server := mustStart(t, Config{Faults: Faults{StallRate: 1, Stall: 50 * time.Millisecond, Seed: seed}})
		data := GenerateBytes(1, 8<<20)
		connection := server.startAppend("file", len(data))
		_, err := connection.Write(data)
		MustSucceed(t, errors.Join(err, connection.Close()))
		if record := <-server.records; record.Fault != "stall" || !bytes.Equal(server.readFile("file"), data) {
			t.Errorf("seed %d: stored %d bytes with record %+v, expected all", seed, len(server.readFile("file")), record)
		}
	}
}

func TestStallHoldsNoLockAndCloseDiscardsIt(t *testing.T) {
	server := mustStart(t, Config{Faults: Faults{StallRate: 1, Stall: time.Hour, Seed: findMidwayStallSeed()}})
	_, err := server.startAppend("file", 1000).Write(bytes.Repeat([]byte("a"), 1000))
	MustSucceed(t, err)
	waitUntil(func() bool { return len(server.readFile("file")) > 0 })
	MustSucceed(t, server.SetFaults(Faults{}))
	MustSucceed(t, server.mustOpen(transport.Options{}).Append(t.Context(), "file", []byte("b")))
	MustSucceed(t, server.Close())
	if stored := server.readFile("file"); len(stored) > 1000 || !bytes.HasSuffix(stored, []byte("ab")) {
		t.Errorf("stored %q, expected a prefix of the stalled append, then the other append", stored)
	}
}

func findMidwayStallSeed() int64 {
	for seed := int64(0); ; seed++ {
		if handler := new(Handler); handler.SetFaults(Faults{Seed: seed}) == nil && handler.injector.drawPlan().stallPosition > 0.1 {
			return seed
		}
	}
}

func TestAppendIsVisibleWhileItArrives(t *testing.T) {
	server := mustStart(t, Config{})
	_, err := server.startAppend("file", 10<<20).Write(make([]byte, 1<<20))
	MustSucceed(t, err)
	waitUntil(func() bool { return len(server.readFile("file")) > 1<<20-minPieceSize })
	if len(server.records) != 0 {
		t.Errorf("the incomplete request ended: %+v", <-server.records)
	}
}

func TestSilentClientIsDisconnected(t *testing.T) {
	server := mustStart(t, Config{Timeout: 200 * time.Millisecond})
	if response, _ := io.ReadAll(server.startAppend("file", 10)); len(response) != 0 {
		t.Errorf("response %q, expected none", response)
	}
}

func TestSilentClientOfARequestWithoutAHandlerIsDisconnected(t *testing.T) {
	server := mustStart(t, Config{Timeout: 200 * time.Millisecond})
	for _, start := range []string{"OPTIONS * HTTP/1.1", "POST /file?op=append HTTP/1.1\r\nExpect: other"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
		MustSucceed(t, err)
		defer connection.Close()
		MustSucceed(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = fmt.Fprintf(connection, "%s\r\nHost: localhost\r\nContent-Length: 100\r\n\r\nab", start)
		MustSucceed(t, err)
		if _, err := io.ReadAll(connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the connection of %q is still open", start)
		}
	}
}

func TestFaultRatesAndSeed(t *testing.T) {
	faults := Faults{AbortRate: 0.05, LostReplyRate: 0.01, StallRate: 0.2, Seed: 7}
	var first, second Handler
	MustSucceed(t, errors.Join(first.SetFaults(faults), second.SetFaults(faults)))
	const drawCount = 100_000
	counts := map[string]float64{}
	for range drawCount {
		plan := first.injector.drawPlan()
		if plan != second.injector.drawPlan() {
			t.Fatal("equal seeds gave different faults")
		}
		for name := range strings.SplitSeq(plan.String(), ",") {
			counts[name]++
		}
	}
	for name, rate := range map[string]float64{"abort": 0.05, "lost-reply": 0.01, "stall": 0.2} {
		if math.Abs(counts[name]/drawCount/rate-1) > 0.1 {
			t.Errorf("%s rate %v, expected %v", name, counts[name]/drawCount, rate)
		}
	}
}

func TestTokens(t *testing.T) {
	ctx, server := t.Context(), mustStart(t, Config{ReadWriteTokens: []string{"writer-secret"}, ReadOnlyTokens: []string{"reader-secret"}})
	MustSucceed(t, server.mustOpen(transport.Options{Token: "writer-secret"}).Append(ctx, "file", []byte("a")))
	for token, expectedText := range map[string]string{"": "BKV_TOKEN", "wrong-secret": "BKV_TOKEN", "reader-secret": "read-only"} {
		client := server.mustOpen(transport.Options{Token: token})
		for _, err := range []error{client.Append(ctx, "file", make([]byte, 1000)), client.Replace(ctx, "file", nil),
			client.Mkdir(ctx, "d"), client.Truncate(ctx, "file", 0), client.Delete(ctx, "file")} {
			if ExpectError(t, err, transport.ErrRejected, expectedText); strings.Contains(fmt.Sprint(err), "secret") {
				t.Errorf("error %q contains the token", err)
			}
		}
		if _, err := client.Read(ctx, "file", 0, 1); (err == nil) != (token == "reader-secret") {
			t.Errorf("Read with token %q: %v", token, err)
		}
	}
	if stored := server.readFile("file"); string(stored) != "a" {
		t.Errorf("stored %q, expected a", stored)
	}
}

func TestOversizedRequestIsRejected(t *testing.T) {
	server := mustStart(t, Config{MaxRequestSize: 1000})
	client := server.mustOpen(transport.Options{})
	ExpectError(t, client.Append(t.Context(), "file", make([]byte, 32<<20)), transport.ErrRejected, "--max-request-size")
	MustSucceed(t, client.Append(t.Context(), "file", make([]byte, 1000)))
	if size := len(server.readFile("file")); size != 1000 {
		t.Errorf("stored %d bytes, expected 1000", size)
	}
}

func TestInvalidRequests(t *testing.T) {
	server := mustStart(t, Config{})
	for line, expectedStatus := range map[string]int{
		"GET /../file": 403, "GET /%2e%2e/file": 403, "GET //file": 403, "GET /f?op=rename": 400, "GET /f?op=delete": 405,
		"GET /f?offset=-1": 400, "GET /f?length=x": 400, "POST /f?op=truncate": 400, "POST /?op=delete": 403, "GET /missing": 404,
	} {
		method, target, _ := strings.Cut(line, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, server.URL+target, nil)
		MustSucceed(t, err)
		request.Header.Set("Bkv-Client", "test")
		response, err := http.DefaultClient.Do(request)
		MustSucceed(t, err)
		response.Body.Close()
		reason := response.Header.Get("Bkv-Error")
		if response.StatusCode != expectedStatus || response.ContentLength != 0 || reason == "" || strings.Contains(reason, server.root) {
			t.Errorf("%s: status %d, %d bytes, reason %q; expected %d without a body", line, response.StatusCode, response.ContentLength, reason, expectedStatus)
		}
	}
}

func TestConnectLatencyHoldsTheFirstRequest(t *testing.T) {
	server := mustStart(t, Config{ConnectLatency: time.Hour})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	err := server.mustOpen(transport.Options{}).Append(ctx, "file", []byte("a"))
	MustSucceed(t, server.Close())
	if stored := server.readFile("file"); !errors.Is(err, context.DeadlineExceeded) || stored != nil {
		t.Errorf("Append returned %v and stored %q, expected a timeout and no file", err, stored)
	}
}

func TestNonLoopbackAddressNeedsAuthentication(t *testing.T) {
	_, err := Start(Config{Root: t.TempDir(), ListenAddress: "0.0.0.0:0"})
	ExpectError(t, err, failure.ErrInvalid, "--allow-unauthenticated")
	if server := mustStart(t, Config{ListenAddress: ":0"}); !strings.HasPrefix(server.URL, "http://127.0.0.1:") {
		t.Errorf("URL %s, expected loopback for an empty host", server.URL)
	}
}

func TestStoppedServerIsErrNoConnection(t *testing.T) {
	server := mustStart(t, Config{})
	MustSucceed(t, server.Shutdown(context.Background()))
	_, err := server.mustOpen(transport.Options{}).Stat(t.Context(), ".")
	ExpectError(t, err, transport.ErrNoConnection)
}
