package bkv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
)

// halveDataFiles truncates each data file of a server to half its size.
func (r *testRemote) halveDataFiles(index int) {
	for _, path := range r.globFiles(index, "packs/*.data") {
		mustSucceed(os.Truncate(path, mustReturn(os.Stat(path)).Size()/2))
	}
}

// expectStaleFlag checks that a new client, which reads no pack, refuses the server at index.
func (r *testRemote) expectStaleFlag(index int) {
	r.t.Helper()
	if _, err := ListRemote(r.t.Context(), r.urls[index:index+1], r.options.Remote); !errors.Is(err, ErrCorrupt) {
		r.t.Errorf("listing of server %d = %v, expected ErrCorrupt", index, err)
	}
}

func TestShortPackGivesItsServerTheStaleFlag(t *testing.T) {
	losses := map[string]func(*testRemote){
		"short data file": func(r *testRemote) { r.halveDataFiles(1) },
		"missing index file": func(r *testRemote) {
			mustSucceed(os.Remove(r.globFiles(1, "packs/*.index")[0]))
		},
	}
	commands := map[string]func(*testing.T, *testRemote, *Repository){
		"push of a descendant": func(t *testing.T, _ *testRemote, lab *Repository) {
			commitRandomValues(t, lab, "second", 1, 100)
			expectPush(t, lab, PushPartial, ErrPartial)
		},
		"push of the same head": func(t *testing.T, _ *testRemote, lab *Repository) {
			expectPush(t, lab, PushPartial, ErrPartial)
		},
		"maintain without the other server": func(t *testing.T, r *testRemote, lab *Repository) {
			r.servers[0].Close() // otherwise the same command restores the pack
			if _, err := lab.Maintain(t.Context(), ""); !errors.Is(err, ErrCorrupt) {
				t.Errorf("maintain = %v, expected ErrCorrupt", err)
			}
		},
		"remote status": func(t *testing.T, r *testRemote, _ *Repository) {
			status := mustReturn(GetRemoteStatus(t.Context(), r.urls, r.options.Remote))[1]
			if status.Health != ServerLost || status.MissingBytes == 0 || !strings.Contains(status.Reason, "packs/") {
				t.Errorf("status = %+v, expected a loss that names the file", status)
			}
		},
	}
	for lossName, loseData := range losses {
		for commandName, runCommand := range commands {
			t.Run(lossName+", "+commandName, func(t *testing.T) {
				servers := startRepairRemote(t, 2)
				author := servers.cloneFrom()
				commitRandomValues(t, author, "first", 1, 100)
				expectPush(t, author, PushSaved, nil)
				lab := servers.cloneFrom()
				loseData(servers)
				runCommand(t, servers, lab)
				servers.expectStaleFlag(1)
			})
		}
	}
}

func TestRepairedShortPackIsALossOnlyIfItShrinksAgain(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.cloneFrom()
	for _, prefix := range []string{"first", "second", "third"} {
		commitRandomValues(t, lab, prefix, 1, 1000)
		expectPush(t, lab, PushSaved, nil)
	}
	path := servers.globFiles(1, "packs/*.data")[0]
	expectHealth := func(expected ServerHealth) {
		t.Helper()
		if status := mustReturn(lab.GetRemoteStatus(t.Context(), ""))[1]; status.Health != expected {
			t.Fatalf("health = %q (%s), expected %q", status.Health, status.Reason, expected)
		}
	}
	servers.halveDataFiles(1)
	expectHealth(ServerLost)
	expectRepair(t, lab, RepairOptions{}, nil)
	expectHealth(ServerHealthy)

	editFile(path, func(data []byte) []byte { return append(data, "a late append"...) })
	expectHealth(ServerHealthy)

	mustSucceed(os.Truncate(path, 100)) // the pack is of an earlier epoch by now
	expectHealth(ServerLost)
	expectRepair(t, lab, RepairOptions{}, nil)
	expectHealth(ServerHealthy)
	servers.expectOnEachServer(lab, "main")
}

func TestStatusCountsExactlyTheMissingBytes(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startRepairRemote(t, 1), rand.New(rand.NewPCG(seed, 0))
			lab := servers.cloneFrom()
			commitRandomValues(t, lab, "first", 60, 2000)
			expectPush(t, lab, PushSaved, nil)
			var expectedBytes int64
			for _, path := range servers.globFiles(0, "packs/*") {
				size := mustReturn(os.Stat(path)).Size()
				newSize := []int64{size, size, size, size + 100, size - 1, random.Int64N(size)}[random.IntN(6)]
				mustSucceed(os.Truncate(path, newSize))
				expectedBytes += max(size-newSize, 0)
			}
			status := mustReturn(GetRemoteStatus(t.Context(), servers.urls, servers.options.Remote))[0]
			if status.MissingBytes != expectedBytes || (status.Health == ServerLost) != (expectedBytes > 0) {
				t.Errorf("status = %+v, expected %d missing bytes", status, expectedBytes)
			}
		})
	}
}
