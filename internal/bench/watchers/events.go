package watchers

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// The messages of the events that end a sync.
const (
	messageSynced = "synced"
	messageFailed = "sync failed"
)

// event is one line of the output of "bkv --json sync --watch".
type event struct {
	bench.Report
	Time            time.Time `json:"time"`
	LogMessage      string    `json:"msg"`
	DurationSeconds float64   `json:"duration_seconds"`
	ExitCode        int       `json:"exit_code"`
	Detail          string    `json:"detail"`
}

func (e event) getStartTime() time.Time { return e.Time.Add(-bench.ConvertSeconds(e.DurationSeconds)) }

// lineWriter is an io.Writer that calls handleLine for each complete line, without its newline.
type lineWriter struct {
	handleLine  func(line []byte) error
	partialLine []byte
}

func (w *lineWriter) Write(data []byte) (int, error) {
	w.partialLine = append(w.partialLine, data...)
	for {
		line, rest, found := bytes.Cut(w.partialLine, []byte{'\n'})
		if !found {
			return len(data), nil
		}
		if err := w.handleLine(line); err != nil {
			return 0, err
		}
		w.partialLine = rest
	}
}

// eventLog collects the syncs of one watcher. It is safe for concurrent use.
type eventLog struct {
	mutex       sync.Mutex
	syncs       []event
	lastSuccess event
	// nextSyncEnd, if not nil, is closed by the next event that ends a sync.
	nextSyncEnd chan struct{}
}

// addLine decodes one line of the watcher's standard output.
func (l *eventLog) addLine(line []byte) (decoded event, _ error) {
	if err := json.Unmarshal(line, &decoded); err != nil {
		return decoded, fmt.Errorf("decode the event %q: %w", line, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if decoded.LogMessage == messageSynced {
		l.lastSuccess = decoded
	}
	if decoded.LogMessage == messageSynced || decoded.LogMessage == messageFailed {
		l.syncs = append(l.syncs, decoded)
		if l.nextSyncEnd != nil {
			close(l.nextSyncEnd)
			l.nextSyncEnd = nil
		}
	}
	return decoded, nil
}

// isFailing reports whether the last sync has failed.
func (l *eventLog) isFailing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.syncs) > 0 && l.syncs[len(l.syncs)-1].LogMessage == messageFailed
}

// getNextSyncEnd returns a channel that is closed when the next sync ends. Until then it returns the same channel.
func (l *eventLog) getNextSyncEnd() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextSyncEnd == nil {
		l.nextSyncEnd = make(chan struct{})
	}
	return l.nextSyncEnd
}

func (l *eventLog) listSyncs() []event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.syncs)
}

// hasSaved reports whether the last successful sync names commit, or started after commitTime.
func (l *eventLog) hasSaved(commit string, commitTime time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastSuccess.Commit == commit || l.lastSuccess.getStartTime().After(commitTime)
}

func listFailures(syncs []event) (descriptions []string) {
	for _, sync := range syncs {
		if sync.LogMessage == messageFailed {
			descriptions = append(descriptions, fmt.Sprintf("a sync failed with exit code %d: %.500s", sync.ExitCode, sync.Error))
		}
	}
	return descriptions
}

// computeSaveTimes returns, for each commit, the end of the first successful sync whose commit contains it.
func computeSaveTimes(syncs []event, parents map[string][]string) map[string]time.Time {
	saveTimes := map[string]time.Time{}
	for _, sync := range syncs {
		if sync.LogMessage != messageSynced {
			continue
		}
		for stack := []string{sync.Commit}; len(stack) > 0; {
			commit := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			if _, isSaved := saveTimes[commit]; !isSaved {
				saveTimes[commit] = sync.Time
				stack = append(stack, parents[commit]...)
			}
		}
	}
	return saveTimes
}
