package remote_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// expectStaleFlag checks that a new client, which reads no pack, refuses the server at index.
func expectStaleFlag(r *Remote, index int) {
	r.T.Helper()
	if _, err := bkv.ListRemote(r.T.Context(), r.URLs[index:index+1], r.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		r.T.Errorf("listing of server %d = %v, expected ErrCorrupt", index, err)
	}
}

func TestShortPackGivesItsServerTheStaleFlag(t *testing.T) {
	losses := map[string]func(*Remote){
		"short data file": func(r *Remote) { r.HalveDataFiles(1) },
		"missing index file": func(r *Remote) {
			MustSucceed(os.Remove(r.GlobFiles(1, "packs/*.index")[0]))
		},
	}
	commands := map[string]func(*testing.T, *Remote, *bkv.Repository){
		"push of a descendant": func(t *testing.T, _ *Remote, lab *bkv.Repository) {
			CommitRandomValues(t, lab, "second", 1, 100)
			ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		},
		"push of the same head": func(t *testing.T, _ *Remote, lab *bkv.Repository) {
			ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		},
		"maintain without the other server": func(t *testing.T, r *Remote, lab *bkv.Repository) {
			r.Servers[0].Close() // otherwise the same command restores the pack
			if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("maintain = %v, expected ErrCorrupt", err)
			}
		},
		"remote status": func(t *testing.T, r *Remote, _ *bkv.Repository) {
			status := MustReturn(bkv.GetRemoteStatus(t.Context(), r.URLs, r.Options.Remote))[1]
			if status.Health != bkv.ServerLost || status.MissingBytes == 0 || !strings.Contains(status.Reason, "packs/") {
				t.Errorf("status = %+v, expected a loss that names the file", status)
			}
		},
	}
	for lossName, loseData := range losses {
		for commandName, runCommand := range commands {
			t.Run(lossName+", "+commandName, func(t *testing.T) {
				servers := StartWithSmallPacks(t, 2)
				author := servers.CloneFrom()
				CommitRandomValues(t, author, "first", 1, 100)
				ExpectPush(t, author, bkv.PushSaved, nil)
				lab := servers.CloneFrom()
				loseData(servers)
				runCommand(t, servers, lab)
				expectStaleFlag(servers, 1)
			})
		}
	}
}

func TestRepairedShortPackIsALossOnlyIfItShrinksAgain(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	for _, prefix := range []string{"first", "second", "third"} {
		CommitRandomValues(t, lab, prefix, 1, 1000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	path := servers.GlobFiles(1, "packs/*.data")[0]
	expectHealth := func(expected bkv.ServerHealth) {
		t.Helper()
		if status := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[1]; status.Health != expected {
			t.Fatalf("health = %q (%s), expected %q", status.Health, status.Reason, expected)
		}
	}
	servers.HalveDataFiles(1)
	expectHealth(bkv.ServerLost)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectHealth(bkv.ServerHealthy)

	EditFile(path, func(data []byte) []byte { return append(data, "a late append"...) })
	expectHealth(bkv.ServerHealthy)

	MustSucceed(os.Truncate(path, 100)) // the pack is of an earlier epoch by now
	expectHealth(bkv.ServerLost)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectHealth(bkv.ServerHealthy)
	servers.ExpectOnEachServer(lab, "main")
}

func TestStatusCountsExactlyTheMissingBytes(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := StartWithSmallPacks(t, 1), rand.New(rand.NewPCG(seed, 0))
			lab := servers.CloneFrom()
			CommitRandomValues(t, lab, "first", 60, 2000)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			var expectedBytes int64
			for _, path := range servers.GlobFiles(0, "packs/*") {
				size := MustReturn(os.Stat(path)).Size()
				newSize := []int64{size, size, size, size + 100, size - 1, random.Int64N(size)}[random.IntN(6)]
				MustSucceed(os.Truncate(path, newSize))
				expectedBytes += max(size-newSize, 0)
			}
			status := MustReturn(bkv.GetRemoteStatus(t.Context(), servers.URLs, servers.Options.Remote))[0]
			if status.MissingBytes != expectedBytes || (status.Health == bkv.ServerLost) != (expectedBytes > 0) {
				t.Errorf("status = %+v, expected %d missing bytes", status, expectedBytes)
			}
		})
	}
}
