package repair_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// interruptedCopyTransport applies each append to a data file of the second server once its pack has a lock, and then fails.
type interruptedCopyTransport struct {
	transport.Transport
	servers *Remote
}

func (i interruptedCopyTransport) Append(ctx context.Context, path string, data []byte) error {
	pack, isData := strings.CutSuffix(strings.TrimPrefix(path, "packs/"), ".data")
	if !isData {
		return i.Transport.Append(ctx, path, data)
	}
	for len(i.servers.GlobFiles(1, "locks/"+pack+"*")) == 0 { // the upload creates it concurrently
		if err := reliable.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return errors.Join(i.Transport.Append(ctx, path, data), errKilled)
}

func TestInterruptedCopiesDoNotAccumulateOnAStaleServer(t *testing.T) {
	servers := startStrictRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	operator := servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		return interruptedCopyTransport{server, servers}
	}).CloneFrom()
	lostPacks := servers.GlobFiles(1, "packs/*.data")
	servers.EditFiles(1, remote.LengthsPath, func([]byte) []byte { return nil })
	for range 3 {
		if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Quick: true}); !errors.Is(err, errKilled) {
			t.Fatalf("repair = %v, expected it to be killed during its copy", err)
		}
		packs, expired := servers.GlobFiles(1, "packs/*.data"), time.Now().Add(-24*time.Hour)
		if len(packs) != len(lostPacks)+1 {
			t.Fatalf("the server has the packs %v, expected %v and the last copy", packs, lostPacks)
		}
		for _, path := range slices.Concat(servers.GlobFiles(1, "packs/*.*"), servers.GlobFiles(1, "locks/*")) {
			MustSucceed(os.Chtimes(path, expired, expired))
		}
	}
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	for _, path := range lostPacks {
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s, whose entries were lost, is deleted", path)
		}
	}
	servers.ExpectIntact(lab)
}

// exhaustedReserveTransport has no space for an append until a pack is truncated.
type exhaustedReserveTransport struct {
	transport.Transport
	isFull *atomic.Bool
}

func (e exhaustedReserveTransport) Append(ctx context.Context, path string, data []byte) error {
	if e.isFull.Load() {
		return transport.ErrNoSpace
	}
	return e.Transport.Append(ctx, path, data)
}

func (e exhaustedReserveTransport) Truncate(ctx context.Context, path string, size int64) error {
	if strings.HasSuffix(path, ".data") {
		e.isFull.Store(false)
	}
	return e.Transport.Truncate(ctx, path, size)
}

func TestKnownIssueInterruptedCopiesStayOnceTheReserveIsUsed(t *testing.T) {
	servers, isFull := startStrictRemote(t, 2), &atomic.Bool{}
	lab := servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		return exhaustedReserveTransport{server, isFull}
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	operator := servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		return interruptedCopyTransport{server, servers}
	}).CloneFrom()
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, errKilled)
	expired := time.Now().Add(-24 * time.Hour)
	for _, path := range slices.Concat(servers.GlobFiles(1, "packs/*.*"), servers.GlobFiles(1, "locks/*")) {
		MustSucceed(os.Chtimes(path, expired, expired))
	}
	isFull.Store(true)
	_, failure := lab.Repair(t.Context(), bkv.RepairOptions{Quick: true})
	knownissue.ExpectFailure(t, "XV5", transport.ErrNoSpace.Error(), failure)
}

// fullPacksTransport has room for entries, but neither for pack data nor for the reserve.
type fullPacksTransport struct {
	transport.Transport
	copyCount *atomic.Int64
}

func (f fullPacksTransport) Append(ctx context.Context, path string, data []byte) error {
	if strings.HasSuffix(path, ".data") {
		f.copyCount.Add(1)
		return transport.ErrNoSpace
	}
	return f.Transport.Append(ctx, path, data)
}

func (f fullPacksTransport) Replace(ctx context.Context, path string, data []byte) error {
	if path == remote.ReservePath {
		return transport.ErrNoSpace
	}
	return f.Transport.Replace(ctx, path, data)
}

func TestRetriedCopyDoesNotTakeTheSpaceOfTheReserve(t *testing.T) {
	servers, copyCount := startStrictRemote(t, 2), &atomic.Int64{}
	SaveNewCommit(t, servers.CloneFrom(), "first")
	lab := servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		return fullPacksTransport{server, copyCount}
	}).CloneFrom()
	operator := servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		return interruptedCopyTransport{server, servers}
	}).CloneFrom()
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, errKilled)
	MustSucceed(os.Remove(servers.GlobFiles(1, remote.ReservePath)[0]))

	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, transport.ErrNoSpace)
	if count := copyCount.Load(); count > 0 {
		t.Errorf("the repair has sent %d appends to packs without a reserve, expected none", count)
	}
}
