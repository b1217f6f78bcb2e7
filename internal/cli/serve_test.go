package cli

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

func TestServeRefusesALongRequestWithoutReadingIt(t *testing.T) {
	const maxSize, bufferSize = 10_000, 4096
	createLine := func(size int) string { return `{"key":"` + strings.Repeat("k", size-11) + "\"}\n" }
	if request, err := readServeRequest(bufio.NewReaderSize(strings.NewReader(createLine(maxSize)), bufferSize), maxSize); err != nil || len(request.Key) != maxSize-11 {
		t.Errorf("a request of %d bytes has a key of %d bytes and the error %v", maxSize, len(request.Key), err)
	}
	for _, size := range []int{maxSize + 1, 100 * maxSize} {
		input := strings.NewReader(createLine(size))
		_, err := readServeRequest(bufio.NewReaderSize(input, bufferSize), maxSize)
		if readSize := size - input.Len(); getExitCode(err) != exitInvalid || readSize > maxSize+bufferSize {
			t.Errorf("a request of %d bytes has the error %v after %d bytes", size, err, readSize)
		}
	}
}

// FuzzServeRequests checks that any input is answered or refused as malformed, and that each reply has its end.
func FuzzServeRequests(f *testing.F) {
	hash := strings.Repeat("ab", 32)
	for _, seed := range []string{
		`{"operation":"update","payload_size":3,"edits":[{"key":"d/a","size":3},{"key":"b"}],"message":"Add"}` + "\nabc" + `{"operation":"list"}`,
		`{"operation":"update","payload_size":9,"edits":[{"key":"a","size":0}]}`,
		`{"operation":"stat","revision":"main~1","keys":["d/a",""]}`,
		`{"operation":"list","prefix":"d","patterns":["{a,*}"],"limit":-1}`,
		`{"operation":"list_level","revision":"main@{2027-01-01}"}`,
		`{"operation":"read","ranges":[{"key":"a","size":9,"hash":"` + hash + `","segment_tree":"` + hash + `","offset":1,"length":2}]}`,
		`{"operation":"history","key":"d/a","revisions":["main"],"limit":1}`,
		`{"operation":"diff","revisions":["main",""]}`,
		`{"operation":"merge","revisions":["main"],"dry_run":true}`,
		`{"operation":"check_paths","keys":["../a",".git"]}`,
		`{"unknown":1}`,
	} {
		f.Add([]byte(seed + "\n"))
	}
	directory := f.TempDir()
	repository, err := bkv.Init(directory, bkv.Options{Author: "lab-17"})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = repository.Close() })
	f.Fuzz(func(t *testing.T, input []byte) {
		if request, _ := readServeRequest(bufio.NewReader(bytes.NewReader(input)), len(input)); request.RulesPath != "" || len(request.ResolvePaths) > 0 {
			t.Skip("the request names a file")
		}
		var output bytes.Buffer
		server := &stdioServer{app: &app{stdout: bufio.NewWriter(&output)}, path: directory, repository: repository}
		reader := bufio.NewReader(bytes.NewReader(input))
		if err := server.serveRequests(t.Context(), reader); err != nil && getExitCode(err) != exitInvalid {
			t.Fatalf("serveRequests fails with %v, expected a usage error", err)
		} else if _, peekErr := reader.Peek(1); err == nil && peekErr != io.EOF { //nolint:errorlint // Peek does not wrap it.
			t.Fatal("serveRequests has returned before the end of its input")
		}
		lines := bytes.Split(bytes.TrimSuffix(output.Bytes(), []byte("\n")), []byte("\n"))
		if output.Len() > 0 && !bytes.Contains(lines[len(lines)-1], []byte(`{"end":`)) {
			t.Fatalf("the output has no end: %q", output.Bytes())
		}
	})
}
