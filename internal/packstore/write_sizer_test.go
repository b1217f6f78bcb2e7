package packstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

const maxModelWriteCount = 6

// linkModel sends rounds of concurrent writes, sized as those of an upload.
type linkModel struct {
	sizer    WriteSizer
	partSize int
}

// runRounds returns the share of the bytes in failed writes, and the mean bytes of a round. selectFailures receives the size and the
// number of the writes of a round, and returns whether each fails, in the order of their ends.
func (m *linkModel) runRounds(roundCount int, selectFailures func(size, writeCount int) []bool) (failedShare float64, meanSize int) {
	failedBytes, totalBytes := 0, 0
	for range roundCount {
		startTime, size := time.Now(), min(max(m.sizer.GetWindow()/4, 32<<10), m.partSize)
		for _, hasFailed := range selectFailures(size, min(max((m.sizer.GetWindow()+size/2)/size, 1), maxModelWriteCount)) {
			time.Sleep(time.Millisecond)
			if totalBytes += size; hasFailed {
				failedBytes += size
				m.sizer.recordInterruption(size, startTime)
			} else {
				m.sizer.recordSuccess(size, startTime)
			}
		}
	}
	return float64(failedBytes) / float64(totalBytes), totalBytes / roundCount
}

// Each seed draws a sequence of links, so every property must also hold soon after a link of another kind.
func TestWindowFollowsTheLink(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := &linkModel{partSize: 64 << 10 << random.IntN(7)}
			fullSize := maxModelWriteCount * m.partSize
			for range 4 {
				abortRate, meanInterval := 0.3*random.Float64(), 300<<10<<random.IntN(5)
				remainingBytes := 0
				selectResets := func(size, writeCount int) (failures []bool) {
					if remainingBytes <= 0 {
						remainingBytes = meanInterval/2 + random.IntN(meanInterval)
					}
					for remainingBytes -= size * writeCount; len(failures) < writeCount; {
						failures = append(failures, remainingBytes <= 0)
					}
					return failures
				}
				selectAborts := func(_, writeCount int) (failures []bool) {
					for range writeCount {
						failures = append(failures, random.Float64() < abortRate)
					}
					return failures
				}
				if random.IntN(2) == 0 {
					m.runRounds(300, selectResets)
					if failedShare, meanSize := m.runRounds(300, selectResets); failedShare > 0.3 || meanSize < min(meanInterval/10, fullSize) {
						t.Errorf("seed %d, resets after about %d bytes: %.2f of the bytes failed, in rounds of %d", seed, meanInterval, failedShare, meanSize)
					}
				} else {
					m.runRounds(300, selectAborts)
					if _, meanSize := m.runRounds(300, selectAborts); meanSize < fullSize*9/10 {
						t.Errorf("seed %d, abort rate %.2f: a round has %d bytes, expected about %d", seed, abortRate, meanSize, fullSize)
					}
				}
			}
		})
	}
}

// cuttingTransport fails each replace of more than maxLength bytes, and counts the bytes that it carries.
type cuttingTransport struct {
	transport.Transport
	maxLength, byteCount, requestCount int
}

func (c *cuttingTransport) Replace(ctx context.Context, path string, data []byte) error {
	if c.byteCount, c.requestCount = c.byteCount+min(len(data), c.maxLength), c.requestCount+1; len(data) > c.maxLength {
		return errors.New("connection reset")
	}
	return c.Transport.Replace(ctx, path, data)
}

func TestSideFileIsWrittenOnConnectionsOfAnyLength(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, root := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			server := &cuttingTransport{Transport: local.NewUnsynced(root, transport.Options{}), maxLength: minFragmentSize + random.IntN(4<<10<<random.IntN(8))}
			client, err := backend.Environment{Dial: func(string, func(int)) (transport.Transport, error) { return server, nil }}.
				WithDefaults().NewClient(root, 0, func(limit time.Duration) time.Duration { return limit / 2 })
			MustSucceed(t, err)
			defer client.Close()
			MustSucceed(t, os.MkdirAll(filepath.Join(root, PackDirectory), 0o777))
			store, written := Store{Client: client}, newSlice(t, 1, 0, GenerateBytes(1, 1+random.IntN(1<<20)))
			MustSucceed(t, store.WriteSideFile(t.Context(), written.Address, written.Data))
			expectReadable(t, store, written)
			size := len(written.Data)
			// Three attempts at the file, three at a quarter of the last size, one before the mkdir, and those at a fragment that has grown too large.
			maxWastedCount := 6 + maxAttemptCount
			if server.maxLength < 2*minFragmentSize { // Only repeated failures divide a fragment of up to that size.
				maxWastedCount++
			}
			if server.byteCount > size+maxWastedCount*server.maxLength || server.requestCount > 40+3*size/server.maxLength {
				t.Errorf("seed %d: %d bytes on connections of %d took %d bytes and %d requests", seed, size, server.maxLength, server.byteCount, server.requestCount)
			}
		})
	}
}
