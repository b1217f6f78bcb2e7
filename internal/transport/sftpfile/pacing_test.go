package sftpfile

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// listSegmentDurations returns the simulated time of each segment of a write on a new session.
func listSegmentDurations(t *testing.T, size, bytesPerSecond int) (durations []time.Duration) {
	const roundTripTime = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s := &session{hasPredictableHandles: true}
		s.pacer.recordExchange(roundTripTime)
		MustSucceed(t, s.sendSegments(make([]byte, size), 0, func(next segment) error {
			duration := roundTripTime + time.Duration(len(next.data))*time.Second/time.Duration(bytesPerSecond)
			durations = append(durations, duration)
			time.Sleep(duration)
			return nil
		}))
	})
	return durations
}

func TestSegmentsFollowTheRateOfTheLink(t *testing.T) {
	if count := len(listSegmentDurations(t, 850_000, 12_500_000)); count != 1 {
		t.Errorf("an ordinary write has %d segments, expected 1", count)
	}
	if count := len(listSegmentDurations(t, 4<<20, 12_500_000)); count > 4 {
		t.Errorf("a large write on a fast link has %d segments, expected at most 4", count)
	}
	if longest := slices.Max(listSegmentDurations(t, 4<<20, 30_000)[1:]); longest > time.Second {
		t.Errorf("a measured segment on a slow link delays other requests for %s", longest)
	}
}

func TestConcurrentWritesFillTheLinkWithAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, size, bytesPerSecond, roundTripTime = 3, 10_000_000, 3_000_000, 40 * time.Millisecond
		s := &session{hasPredictableHandles: true}
		s.pacer.recordExchange(roundTripTime)
		var (
			writes      sync.WaitGroup
			mutex       sync.Mutex
			queueDelays []time.Duration
		)
		start, busyUntil := time.Now(), time.Now()
		sendSegment := func(next segment) error {
			mutex.Lock()
			queueDelay := max(time.Until(busyUntil), 0) + time.Duration(len(next.data))*time.Second/bytesPerSecond
			busyUntil, queueDelays = time.Now().Add(queueDelay), append(queueDelays, queueDelay)
			mutex.Unlock()
			time.Sleep(queueDelay + roundTripTime)
			return nil
		}
		for range writeCount {
			writes.Go(func() { _ = s.sendSegments(make([]byte, size), 0, sendSegment) }) // sendSegment never fails
		}
		writes.Wait()
		if fraction := writeCount * size / time.Since(start).Seconds() / bytesPerSecond; fraction < 0.95 {
			t.Errorf("the writes used %.2f of the link, expected at least 0.95", fraction)
		}
		slices.Sort(queueDelays)
		if median := queueDelays[len(queueDelays)/2]; median > 150*time.Millisecond {
			t.Errorf("the median queue delay is %s, expected at most 150ms", median)
		}
	})
}

func TestSegmentedWritesStoreTheirData(t *testing.T) {
	ctx, data := t.Context(), GenerateBytes(1, maxUnsplitSize+1)
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	MustSucceed(t, client.Replace(ctx, "file", data))
	client.session.pacer = uploadPacer{}
	_, err := client.RunPipeline(ctx, []transport.Request{newBulkAppend(data)})
	MustSucceed(t, err)
	actual, err := client.Read(ctx, "file", 0, 3*maxUnsplitSize)
	if err != nil || !bytes.Equal(actual, bytes.Repeat(data, 2)) {
		t.Errorf("Read = %d bytes, %v; expected two copies of the data", len(actual), err)
	}
}
