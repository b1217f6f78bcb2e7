package status_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/vfs"
)

func newLab(t *testing.T, remote *replicatest.Remote, branch string) *bkv.Repository {
	options := WithFileSystem(bkv.Options{Author: branch + "@machine"}, vfs.NewMemory())
	options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	AdjustEnvironment(&options.Remote, func(environment *backend.Environment) {
		environment.Dial, environment.GetProbe = remote.Environment.Dial, nil
	})
	lab := MustReturn(bkv.Init("/lab", options))
	t.Cleanup(func() { MustSucceed(lab.Close()) })
	MustSucceed(lab.AddRemote(t.Context(), bkv.DefaultRemote, remote.URLs...))
	CommitKey(t, lab, branch, "1")
	MustSucceed(SwitchTo(t.Context(), lab, branch, "main"))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	return lab
}

func TestIdleStoppedAndFailingLabsDiffer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remote, ctx, start := replicatest.New(t, 2), t.Context(), time.Now()
		failing, idle, stopped := newLab(t, remote, "failing"), newLab(t, remote, "idle"), newLab(t, remote, "stopped")
		newLab(t, remote, "unwatched")
		MustSucceed(errors.Join(stopped.SendHeartbeat(ctx, "", "stopped", nil), idle.SendHeartbeat(ctx, "", "idle", errors.New("earlier"))))
		time.Sleep(48 * time.Hour)
		MustSucceed(failing.SendHeartbeat(ctx, "", "failing", errors.New("conflict")))
		remote.Servers[0].IsDown.Store(true)
		MustSucceed(idle.SendHeartbeat(ctx, "", "idle", nil))
		if statuses, err := idle.ListBranchStatuses(ctx, ""); len(statuses) != 4 || !errors.Is(err, bkv.ErrPartial) {
			t.Errorf("with one server, the statuses are %+v, with error %v", statuses, err)
		}
		remote.Servers[0].IsDown.Store(false)
		expectedAges, expectedErrors := []time.Duration{0, 0, 48 * time.Hour}, []string{"conflict", "", "", ""}
		statuses := MustReturn(idle.ListBranchStatuses(ctx, ""))
		for index, status := range statuses {
			isWatched := index < len(expectedAges)
			if status.Author != status.Name+"@machine" || status.Time.Sub(start) > time.Minute || status.Error != expectedErrors[index] ||
				isWatched != (status.Release != "") || (isWatched && time.Since(status.HeartbeatTime).Round(time.Hour) != expectedAges[index]) {
				t.Errorf("status %d of %d is %+v", index, len(statuses), status)
			}
		}
	})
}

func TestStatusFindsThatTheSliceOfAHeadIsMissing(t *testing.T) {
	t.Parallel()
	remote := replicatest.New(t, 2)
	lab := newLab(t, remote, "lab")
	MustSucceed(os.Truncate(MustReturn(filepath.Glob(remote.Servers[1].GetPath("packs/*/*.data")))[0], 100))
	if statuses := MustReturn(lab.GetRemoteStatus(t.Context(), "")); statuses[0].Health != bkv.ServerHealthy || statuses[1].Health != bkv.ServerLost {
		t.Errorf("the statuses are %+v", statuses)
	}
}

// smallDisk reports 7 MiB free of 100.
type smallDisk struct{ transport.Transport }

func (smallDisk) ReadSpace(context.Context) (transport.Space, error) {
	return transport.Space{FreeBytes: 7 << 20, TotalBytes: 100 << 20}, nil
}

func TestLargePushLeavesTheFreeSpaceToSmallOnes(t *testing.T) {
	t.Parallel()
	remote, ctx := replicatest.New(t, 2), t.Context()
	dial := remote.Environment.Dial
	remote.Environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
		opened, err := dial(url, onReceive)
		return smallDisk{opened}, err
	}
	large, small := newLab(t, remote, "large"), newLab(t, remote, "small")
	CommitBytes(t, large, 5<<20)
	if result, err := large.Push(ctx, bkv.PushOptions{}); !errors.Is(err, transport.ErrNoSpace) || result.DataBytes > 0 {
		t.Errorf("the push has sent %d bytes, with error %v", result.DataBytes, err)
	}
	MustReturn(small.ConfigureRemote(ctx, "", "min-free-space", "50%"))
	SaveNewCommit(t, small, "more")
	for _, value := range []string{"101%", "-1", "NaN%", "much"} {
		if _, err := small.ConfigureRemote(ctx, "", "min-free-space", value); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the value %q gives %v", value, err)
		}
	}
	MustReturn(small.ConfigureRemote(ctx, "", "min-free-space", "1M"))
	ExpectPush(t, large, bkv.PushSaved, nil)
}

func TestOpenSSHReportsItsFreeSpace(t *testing.T) {
	t.Parallel()
	session := replicatest.NewOnSFTP(t, 1, nil).NewClone().Open()
	if space := MustReturn(session.Members[0].Client.ReadSpace(t.Context())); space.FreeBytes <= 0 || space.FreeBytes > space.TotalBytes {
		t.Errorf("the space is %+v", space)
	}
}

func TestHeartbeatAfterAnAdmissionBlamesNoIntactServer(t *testing.T) {
	t.Parallel()
	remote, lab := StartUsedPair(t)
	remote.ReplaceDisk(1, "")
	CommitKey(t, lab, "key", "value")
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	ExpectRepair(t, remote.CloneLazily(), bkv.RepairOptions{Admit: true, Start: true}, nil)
	if err := lab.SendHeartbeat(t.Context(), "", "main", bkv.ErrPartial); err != nil {
		t.Errorf("the heartbeat has failed: %v", err)
	}
}
