package reliable

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// badSectorFile is a file of three sectors, of which the second is unreadable. The next failureCount reads of any range fail too.
type badSectorFile struct {
	transport.Transport
	failureCount int
}

func (f *badSectorFile) Stat(context.Context, string) (transport.FileInfo, error) {
	return transport.FileInfo{Size: 3 * SectorSize}, nil
}

func (f *badSectorFile) Read(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	if f.failureCount--; f.failureCount >= 0 || (offset < 2*SectorSize && offset+length > SectorSize) {
		return nil, transport.ErrUnreadable
	}
	return make([]byte, length), nil
}

func TestOnlyTheFirstReadOfABadSectorIsRetriedAtLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &badSectorFile{}
		client, err := New(Config{
			Dial:         func(func(int)) (transport.Transport, error) { return file, nil },
			RetryTimeout: testRetryTimeout, Latency: testLatency, DrawDuration: rand.N[time.Duration],
		})
		if err != nil {
			t.Fatal(err)
		}
		countRetries := func(length, expectedEnd int64) int64 {
			previous := client.GetCounters().Retries
			if _, end, err := client.ReadWithSubstitute(t.Context(), "record", 0, length, zeroSector[:]); err != nil || end != expectedEnd {
				t.Fatalf("the bad sector ends at %d, with the error %v, expected %d", end, err, expectedEnd)
			}
			return client.GetCounters().Retries - previous
		}
		if first, second := countRetries(3*SectorSize, 2*SectorSize), countRetries(3*SectorSize, 2*SectorSize); second > first-5 {
			t.Errorf("the second read took %d retries, expected 5 fewer than the first %d", second, first)
		}
		file.failureCount = maxUnreadableCount - 1 // Another range of that file keeps all of its attempts.
		countRetries(SectorSize, 0)
	})
}
