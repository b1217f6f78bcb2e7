package catchup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/replica"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

const testLeaseName = "step"

// openSessionWithClock returns a session whose clock is off by offset. The record "state" is older than any later file, as on a
// server whose file times advance.
func (f *fixture) openSessionWithClock(offset time.Duration) *replica.Session {
	f.setFileAge(f.session.Members[0].Files.GetPath(replica.StatePath), 24*time.Hour)
	session := f.openSession()
	session.Config.Environment.Now = func() time.Time { return time.Now().Add(offset) }
	return session
}

func (f *fixture) setFileAge(path string, age time.Duration) {
	MustSucceed(f.T, os.Chtimes(filepath.Join(f.Servers[0].Root, path), time.Time{}, time.Now().Add(-age)))
}

func TestLeaseLastsForItsTimeoutOnAnyClock(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{0, time.Hour}, {0, -time.Hour}, {time.Hour, 0}, {-time.Hour, 0}, {-time.Hour, time.Hour}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			f := newFixture(t)
			holder, reader := f.openSessionWithClock(offsets[0]), f.openSessionWithClock(offsets[1])
			held, m := newLease(holder, holder.Members[0], testLeaseName), reader.Members[0]
			if !held.appendClaim(t.Context(), held.own.Predecessor) {
				t.Fatal("the first claim has failed")
			}
			if IsLeaseFree(t.Context(), reader, m, testLeaseName) || ReserveLease(t.Context(), reader, m, testLeaseName) ||
				AcquireLease(t.Context(), reader, m, testLeaseName, true) != nil {
				t.Fatal("the lease is free, although its holder has just claimed it")
			}
			f.setFileAge(held.path, 2*held.timeout)
			release := AcquireLease(t.Context(), reader, m, testLeaseName, true)
			if release == nil {
				t.Fatal("the lease has not expired")
			}
			release()
		})
	}
}

// No claim counts behind a torn one, but each renews the time of the file.
func TestClaimThatDoesNotCountRenewsNoLease(t *testing.T) {
	f := newFixture(t)
	holder, reader := f.openSessionWithClock(-time.Hour), f.openSessionWithClock(0)
	held, m := newLease(holder, holder.Members[0], testLeaseName), reader.Members[0]
	claim, torn := held.newAppend(), held.newAppend()
	torn.Data = torn.Data[:5]
	held.readHolder(t.Context(), claim, torn)
	f.setFileAge(held.path, 2*held.timeout)
	if !ReserveLease(t.Context(), reader, m, testLeaseName) {
		t.Fatal("the lease has not expired")
	}
	release := AcquireLease(t.Context(), reader, m, testLeaseName, true)
	if release == nil {
		t.Fatal("the reservation has renewed the expired claim")
	}
	release()
}
