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
}

func (e event) getStartTime() time.Time { return e.Time.Add(-bench.ConvertSeconds(e.DurationSeconds)) }

// eventLog is an io.Writer that collects the syncs of one watcher. It is safe for concurrent use.
type eventLog struct {
	mutex       sync.Mutex
	partialLine []byte
	syncs       []event
	lastSuccess event
	// nextSyncEnd, if not nil, is closed by the next event that ends a sync.
	nextSyncEnd chan struct{}
}

func (l *eventLog) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.partialLine = append(l.partialLine, data...)
	for {
		line, rest, found := bytes.Cut(l.partialLine, []byte{'\n'})
		if !found {
			return len(data), nil
		}
		var decoded event
		if err := json.Unmarshal(line, &decoded); err != nil {
			return 0, fmt.Errorf("decode the event %q: %w", line, err)
		}
		l.partialLine = rest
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
	}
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
