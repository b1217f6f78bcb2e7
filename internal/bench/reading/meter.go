// Package reading measures pulls, clones and lazy clones. Bytes and round trips come from the access
// logs of the servers.
package reading

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// logDelay covers the time between a reply and its line in the access log.
const logDelay = 50 * time.Millisecond

// meter runs commands against a pair of servers, and prints one line for each.
type meter struct {
	environment *bench.Environment
	servers     []*bench.Server
	logOffsets  [2]int64
}

// measurement is the cost of one or more commands.
type measurement struct {
	bench.Result
	// Report is the last command's, if it prints one.
	bench.Report
	duration                     time.Duration
	peakBytes                    int64
	roundTripCount, requestCount int
	// readBytes and writtenBytes are body bytes, on both servers.
	readBytes, writtenBytes int64
}

func (m *meter) getURLs() []string { return bench.GetURLs(m.servers) }

// setLink restarts the servers with link.
func (m *meter) setLink(ctx context.Context, link bench.Link) error {
	for _, server := range m.servers {
		if server.Link != link {
			server.Link = link
			if err := errors.Join(m.environment.WaitForMaintenance(ctx), server.Restart(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// readRequests returns the requests that have ended since the last call.
func (m *meter) readRequests(ctx context.Context) (requests []bench.Request, err error) {
	if err := bench.Sleep(ctx, logDelay); err != nil {
		return nil, err
	}
	for index, server := range m.servers {
		var logged []bench.Request
		if logged, m.logOffsets[index], err = server.ReadAccessLog(m.logOffsets[index]); err != nil {
			return nil, err
		}
		requests = append(requests, logged...)
	}
	return requests, nil
}

// measure runs commands in sequence over link, and prints their total cost.
func (m *meter) measure(ctx context.Context, link bench.Link, label string, commands ...*exec.Cmd) (total measurement, err error) {
	if err := errors.Join(m.environment.WaitForMaintenance(ctx), m.setLink(ctx, link)); err != nil {
		return total, err
	}
	if _, err := m.readRequests(ctx); err != nil {
		return total, err
	}
	for _, command := range commands {
		result, peakBytes := bench.RunWithPeakMemory(command)
		if err := result.Err(); err != nil {
			return total, err
		}
		total.Result, total.duration, total.peakBytes = result, total.duration+result.GetDuration(), max(total.peakBytes, peakBytes)
	}
	requests, err := m.readRequests(ctx)
	if err != nil {
		return total, err
	}
	total.requestCount, total.roundTripCount = len(requests), countRoundTrips(requests, link.Latency)
	for _, request := range requests {
		if request.Operation == "append" || request.Operation == "replace" {
			total.writtenBytes += request.Bytes
		} else {
			total.readBytes += request.Bytes
		}
	}
	line := fmt.Sprintf("%-34s seconds=%.2f round_trips=%d requests=%d read_kib=%.1f written_kib=%.1f memory_mib=%d", label,
		total.duration.Seconds(), total.roundTripCount, total.requestCount, float64(total.readBytes)/1024, float64(total.writtenBytes)/1024, total.peakBytes>>20)
	if json.Unmarshal(total.Stdout, &total.Report) == nil && total.RequestCount > 0 && len(commands) == 1 {
		line += fmt.Sprintf(" index_kib=%.1f objects=%d", float64(total.IndexBytes)/1024, total.ObjectCount)
	}
	m.environment.Printf("%s\n", line)
	return total, nil
}

// countRoundTrips returns the length of the longest sequence of requests in which each can have been
// sent after the previous one had ended. It is 0 without latency.
func countRoundTrips(requests []bench.Request, latency time.Duration) (count int) {
	slices.SortFunc(requests, func(a, b bench.Request) int { return a.Time.Compare(b.Time) })
	var previousEnd time.Time
	for _, request := range requests {
		if latency > 0 && request.Time.Sub(previousEnd) >= latency*9/10 {
			count, previousEnd = count+1, request.Time
		}
	}
	return count
}

// checkSameCommit fails unless two revisions name the same commit.
func checkSameCommit(ctx context.Context, client *bench.Client, revision string, source *bench.Client, sourceRevision string) error {
	commit, err := client.ResolveRevision(ctx, revision)
	expected, sourceErr := source.ResolveRevision(ctx, sourceRevision)
	if err = errors.Join(err, sourceErr); err == nil && commit != expected {
		err = fmt.Errorf("%s in %s is %s, expected %s", revision, client.Directory, commit, expected)
	}
	return err
}
