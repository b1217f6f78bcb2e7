package watchers

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// maxCollectedBytes bounds the results file and the log file of one machine together.
	maxCollectedBytes = 3_000_000
	// initialGroupLimit is the number of lines that are kept for each message until the file becomes too large.
	initialGroupLimit = 4096
)

type logLine struct {
	time time.Time
	text string
}

// logGroup has every stride-th line with one message.
type logGroup struct {
	lines             []logLine
	lineCount, stride int
}

// logSampler keeps the output of all watchers of a machine: every line with a rare message, and evenly spaced lines
// with a frequent one. It is safe for concurrent use, and its zero value is valid.
type logSampler struct {
	mutex  sync.Mutex
	groups map[string]*logGroup
	// halvingCount is the number of times that initialGroupLimit has been halved.
	halvingCount int
}

func (s *logSampler) addLine(labName, message string, line []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups == nil {
		s.groups = map[string]*logGroup{}
	}
	group := cmp.Or(s.groups[message], &logGroup{stride: 1})
	s.groups[message] = group
	if group.lineCount%group.stride == 0 {
		group.lines = append(group.lines, logLine{time.Now(), fmt.Sprintf("%s %s\n", labName, line)})
	}
	group.lineCount++
	group.reduceTo(initialGroupLimit >> s.halvingCount)
}

func (g *logGroup) reduceTo(limit int) {
	for len(g.lines) > max(limit, 1) {
		for index := 0; index < len(g.lines); index += 2 {
			g.lines[index/2] = g.lines[index]
		}
		g.lines, g.stride = g.lines[:(len(g.lines)+1)/2], 2*g.stride
	}
}

// listLines returns a comment for each message that has omitted lines, and then the kept lines in the order of arrival.
func (s *logSampler) listLines() (lines []logLine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for message, group := range s.groups {
		if group.reduceTo(initialGroupLimit >> s.halvingCount); group.stride > 1 {
			lines = append(lines, logLine{text: fmt.Sprintf("# %d of %d lines with the message %q\n", len(group.lines), group.lineCount, message)})
		}
		lines = append(lines, group.lines...)
	}
	slices.SortStableFunc(lines, func(left, right logLine) int { return left.time.Compare(right.time) })
	return lines
}

// writeFile replaces path with a gzip file of at most maxBytes, or else of one line for each message. Calls must not be concurrent.
func (s *logSampler) writeFile(path string, maxBytes int64) error {
	for {
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		for _, line := range s.listLines() {
			_, _ = compressor.Write([]byte(line.text)) // Close returns the first error.
		}
		if err := compressor.Close(); err != nil {
			return err
		}
		if int64(compressed.Len()) <= maxBytes || initialGroupLimit>>s.halvingCount <= 1 {
			return errors.Join(os.WriteFile(path+".new", compressed.Bytes(), 0o666), os.Rename(path+".new", path))
		}
		s.mutex.Lock()
		s.halvingCount++
		s.mutex.Unlock()
	}
}

// writeLogs updates the file of Options.LogsPath, if there is one.
func (w *workload) writeLogs() error {
	if w.LogsPath == "" {
		return nil
	}
	maxBytes := int64(maxCollectedBytes)
	if results, err := os.Stat(w.ResultsPath); err == nil {
		maxBytes -= results.Size()
	}
	return w.logs.writeFile(w.LogsPath, maxBytes)
}
