package watchers

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/bench"
)

func TestReportOfARunInProgressHasItsFiguresAndFails(t *testing.T) {
	for _, name := range []string{"results.jsonl", "results.jsonl.gz"} {
		path := filepath.Join(t.TempDir(), name)
		var writer recordWriter
		if err := writer.createFile(path); err != nil {
			t.Fatal(err)
		}
		writer.add(record{Kind: kindStart, Time: 100_000, WatcherCount: 1})
		writer.add(newCommitRecord(0, 101, "a"))
		writer.add(newSuccessRecord(0, 103, "a"))
		if err := writer.flush(); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		err := new(ReportOptions).MergeResults(&output, []string{path}, nil, nil)
		checkContains(t, fmt.Sprint(output.String(), err), "commits=1 rate=0.3 failures=0 p50=2.000", "1 machines have not checked the servers")
		writer.add(record{Kind: kindCheck, Time: 104_000})
		if err := writer.close(); err != nil {
			t.Fatal(err)
		}
		if err := new(ReportOptions).MergeResults(io.Discard, []string{path}, nil, nil); err != nil {
			t.Errorf("%s: the report of the finished run fails: %v", name, err)
		}
	}
}

func FuzzReportOfAnyResultsFile(f *testing.F) {
	f.Add(`{"kind":"start","time":1000,"watcher_count":1}` + "\n" + `{"kind":"sync","time":9000,"lab":7,"exit_code":5}` + "\n" + `{"kind":"co`)
	f.Add(`{"kind":"start","watcher_count":-1}` + "\n")
	f.Add(`{"kind":"start","watcher_count":9000000000000000}` + "\n" + `{"kind":"drain end"}` + "\n")
	f.Fuzz(func(t *testing.T, content string) {
		path := filepath.Join(t.TempDir(), "results.jsonl")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		if err := new(ReportOptions).MergeResults(&output, []string{path}, nil, nil); err == nil {
			checkContains(t, output.String(), "failures=0")
		}
	})
}

func TestLogFileKeepsRareMessagesWithinItsSize(t *testing.T) {
	const maxBytes = 4000
	var sampler logSampler
	random := bench.NewRandom(1, "log")
	for index := range 10_000 {
		sampler.addLine("lab", "synced", fmt.Appendf(nil, "synced %d %x", index, random.Uint64()))
		if index%1000 == 999 {
			sampler.addLine("lab", "step", fmt.Append(nil, "step ", index))
		}
	}
	path := filepath.Join(t.TempDir(), "log.gz")
	if err := sampler.writeFile(path, maxBytes); err != nil {
		t.Fatal(err)
	}
	compressed, err := os.ReadFile(path)
	if err != nil || len(compressed) > maxBytes {
		t.Fatalf("the file has %d bytes, error = %v; expected at most %d", len(compressed), err, maxBytes)
	}
	reader, err := gzip.NewReader(strings.NewReader(string(compressed)))
	if err != nil {
		t.Fatal(err)
	}
	text, err := io.ReadAll(reader)
	if count := strings.Count(string(text), "lab step "); err != nil || count != 10 {
		t.Errorf("the file has %d rare lines, error = %v; expected 10", count, err)
	}
	checkContains(t, string(text), `of 10000 lines with the message "synced"`, "lab synced 0 ", "lab synced 9984 ")
}
