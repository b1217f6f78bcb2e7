package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// truncateRetainedPack gives a single server a retained pack with a copy, and truncates it as release 0.3 does. It returns
// the path of the data file, and a function that checks that the file has its earlier content.
func truncateRetainedPack(r *Remote) (path string, checkContent func() error) {
	operator, lab := r.CloneLazily(), r.CloneFrom()
	SaveNewCommit(r.T, lab, "first")
	backup := r.BackUp(0)
	SaveNewCommit(r.T, lab, "second")
	r.RestoreFiles(0, backup, "lengths")
	MustSucceed(os.Mkdir(filepath.Join(r.Roots[0], "packs", "restored"), 0o755))
	ExpectRepair(r.T, operator, bkv.RepairOptions{}, nil)
	path = strings.TrimSuffix(r.GlobFiles(0, "packs/*.retained")[0], "retained") + "data"
	expected := MustReturn(os.ReadFile(path))
	r.RestoreFiles(0, backup, "packs/*.data")
	return path, func() error {
		if actual := MustReturn(os.ReadFile(path)); !bytes.Equal(actual, expected) {
			return fmt.Errorf("the pack differs from its copy: %d bytes, expected %d", len(actual), len(expected))
		}
		return nil
	}
}

// runRetainedPackPhase calls ProtectRetainedPacks on the first server of repository.
func runRetainedPackPhase(ctx context.Context, repository *bkv.Repository) error {
	session := MustReturn(OpenSession(repository, bkv.DefaultRemote))
	defer session.Close()
	if err := session.Load(ctx, lengthlog.Selection{}); err != nil {
		return err
	}
	return session.ListServers()[0].ProtectRetainedPacks(ctx)
}

// deleteObserver calls onDelete before each Delete.
type deleteObserver struct {
	transport.Transport
	onDelete func()
}

func (o deleteObserver) Delete(ctx context.Context, path string) error {
	o.onDelete()
	return o.Transport.Delete(ctx, path)
}

func TestConcurrentRepairsAppendTheCopyOfARetainedPackOnce(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	_, checkContent := truncateRetainedPack(servers)
	// The first append is delayed until the second repair has ended, or has withdrawn its request for the lock.
	yielded := make(chan struct{})
	resumeFirst := sync.OnceFunc(func() { close(yielded) })
	second := servers.CloneLazily()
	WrapTransport(&GetOptions(second).Remote, servers.URLs[0], func(inner transport.Transport) transport.Transport {
		return deleteObserver{inner, resumeFirst}
	})
	var group sync.WaitGroup
	var secondErr error
	startSecond := sync.OnceFunc(func() {
		group.Go(func() {
			defer resumeFirst()
			secondErr = runRetainedPackPhase(t.Context(), second)
		})
	})
	first := servers.WithAppendHook(0, func(path string, _ []byte) error {
		if strings.HasSuffix(path, ".data") {
			startSecond()
			<-yielded
		}
		return nil
	}).CloneLazily()

	firstErr := runRetainedPackPhase(t.Context(), first)
	group.Wait()
	if err := errors.Join(firstErr, secondErr, checkContent()); err != nil {
		t.Error(err)
	}
}

func TestRepairIgnoresAnExpiredLockOfARetainedPack(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	path, checkContent := truncateRetainedPack(servers)
	lockPath := strings.TrimSuffix(path, "data") + "retained/lock-0"
	MustSucceed(os.Mkdir(lockPath, 0o755))
	MustSucceed(os.Chtimes(lockPath, time.Time{}, time.Now().AddDate(0, 0, -1)))

	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	if err := checkContent(); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueDelayedAppendCorruptsARetainedPack(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	path, checkContent := truncateRetainedPack(servers)
	// The first attempt fails for the client, and reaches the file just before the second.
	var attemptCount atomic.Int64
	operator := servers.WithAppendHook(0, func(appendedPath string, data []byte) error {
		if !strings.HasSuffix(appendedPath, ".data") {
			return nil
		}
		switch attemptCount.Add(1) {
		case 1:
			return transport.ErrNoConnection
		case 2:
			EditFile(path, func(content []byte) []byte { return append(content, data...) })
		}
		return nil
	}).CloneLazily()

	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	knownissue.ExpectFailure(t, "TS6", "the pack differs from its copy", checkContent())
}

func TestKnownIssueRepairOfAHealedPairCopiesRetainedPacks(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	MustSucceed(os.Remove(filepath.Join(servers.Roots[1], "lengths")))
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	servers.ExpectIntact(lab)

	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	var err error
	if chunks := servers.GlobFiles(1, "packs/*.retained/data-*"); len(chunks) > 0 {
		err = fmt.Errorf("the repair has stored a third copy, in %d files", len(chunks))
	}
	knownissue.ExpectFailure(t, "TS4", "has stored a third copy", err)
}
