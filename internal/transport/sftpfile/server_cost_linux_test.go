package sftpfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
)

// listDescendants returns the IDs of the processes below processID.
func listDescendants(processID int) (descendants []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	for _, path := range paths {
		children, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(field)
			descendants = append(append(descendants, child), listDescendants(child)...)
		}
	}
	return descendants
}

func sumSchedulerStatistics(b *testing.B, processIDs []int) (cpuTime time.Duration, wakeUpCount int64) {
	for _, processID := range processIDs {
		var running, waiting, count int64
		text, readErr := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", processID))
		if _, err := fmt.Sscan(string(text), &running, &waiting, &count); err != nil {
			b.Fatal(errors.Join(readErr, err))
		}
		cpuTime, wakeUpCount = cpuTime+time.Duration(running), wakeUpCount+count
	}
	return cpuTime, wakeUpCount
}

// BenchmarkServerCost reports the CPU time that sshd and its SFTP servers take for a sequence of batches. 100 connections send it at
// once, to processes that share one core under SCHED_BATCH, as on a saturated server. Run it with -benchtime 30x.
func BenchmarkServerCost(b *testing.B) {
	const connectionCount = 100
	type batches = [][]transport.Request
	stat, read := transport.NewStatRequest("file"), transport.NewReadRequest("file", 0, 8)
	synced := newExistingAppend("file", strings.Repeat("x", 400))
	unsynced, large := synced, newExistingAppend("file", strings.Repeat("x", 4400))
	unsynced.IsUnsynced, large.IsUnsynced = true, true
	note := newExistingAppend("file0", strings.Repeat("x", 32))
	earlyNote := note
	earlyNote.MayPrecedeSync = true
	var reads []transport.Request
	for index := range 10 {
		reads = append(reads, transport.NewReadRequest(fmt.Sprint("file", index), 0, 8))
	}
	for _, cipher := range []string{"aes128-gcm@openssh.com", "chacha20-poly1305@openssh.com"} {
		server, clients := sshtest.MustStart(b, sshtest.Config{Directives: []string{"Ciphers " + cipher}}), []*Transport{}
		for range connectionCount {
			client := mustOpen(b, server.Endpoint, b.TempDir(), nil)
			for _, next := range append(reads, read) {
				if err := client.Append(b.Context(), next.Path, []byte("contents")); err != nil {
					b.Fatal(err)
				}
			}
			clients = append(clients, client)
		}
		var lastCore unix.CPUSet
		lastCore.Set(runtime.NumCPU() - 1)
		processIDs := listDescendants(os.Getpid())
		for _, processID := range processIDs {
			if err := errors.Join(unix.SchedSetaffinity(processID, &lastCore),
				unix.SchedSetAttr(processID, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0)); err != nil {
				b.Fatal(err)
			}
		}
		for _, test := range []struct {
			name    string
			batches batches
		}{
			{"stat", batches{{stat}}},
			{"read", batches{{read}}},
			{"10 reads", batches{reads}},
			{"10 reads in 10 round trips", slices.Collect(slices.Chunk(reads, 1))},
			{"unsynced append", batches{{unsynced}}},
			{"unsynced append of 4 KB more", batches{{large}}},
			{"synced append", batches{{synced}}},
			{"entry and note", batches{{synced, note, read}}},
			{"entry and note with adjacent fsyncs", batches{{synced, earlyNote, read}}},
		} {
			b.Run(cipher+"/"+test.name, func(b *testing.B) {
				startTime, startCount := sumSchedulerStatistics(b, processIDs)
				for b.Loop() {
					var group sync.WaitGroup
					for _, client := range clients {
						group.Go(func() {
							for _, requests := range test.batches {
								if _, err := client.RunPipeline(b.Context(), requests); err != nil {
									b.Error(err)
								}
							}
						})
					}
					group.Wait()
				}
				endTime, endCount := sumSchedulerStatistics(b, processIDs)
				b.ReportMetric(float64((endTime-startTime).Microseconds())/float64(b.N*connectionCount), "server-µs")
				b.ReportMetric(float64(endCount-startCount)/float64(b.N*connectionCount), "wake-ups")
			})
		}
	}
}
