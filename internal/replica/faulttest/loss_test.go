package faulttest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// The damage leaves what a power loss could also leave of an unfinished append.
func TestNewClientNoticesTheLossOfTheLastEntry(t *testing.T) {
	damages := map[string]func(content []byte, start int) []byte{
		"zeroed":    func(content []byte, start int) []byte { clear(content[start:]); return content },
		"truncated": func(content []byte, start int) []byte { return content[:start] },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			remote := StartOnHTTP(t, 1)
			author, other := remote.CloneFrom(), remote.CloneFrom()
			CommitRandomValues(t, author, "first", 1, 100)
			MustReturn(author.Push(t.Context(), bkv.PushOptions{}))
			path := remote.GetRecordPath(0, "heads/main")
			start, saved := len(MustReturn(os.ReadFile(path))), CommitRandomValues(t, author, "second", 1, 100)
			MustReturn(author.Push(t.Context(), bkv.PushOptions{}))
			MustSucceed(os.WriteFile(path, damage(MustReturn(os.ReadFile(path)), start), 0o666))

			if _, err := bkv.VerifyRemote(t.Context(), remote.URLs, bkv.VerifyRemoteOptions{}, remote.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify: %v, expected ErrCorrupt", err)
			}
			if _, err := other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("upkeep, which would roll the saved push back: %v, expected ErrCorrupt", err)
			}
			if listing, err := bkv.ListRemote(t.Context(), remote.URLs, remote.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("listing %v with error %v, expected ErrCorrupt", listing, err)
			}
			MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
			if head := MustReturn(remote.CloneFrom().GetCurrentBranch()).Commit; head != saved {
				t.Errorf("the head after repair is %s, expected %s", head, saved)
			}
		})
	}
}

func TestPushIsNotSavedOnTopOfItsOwnTruncatedPack(t *testing.T) {
	remote, author := StartUsedPair(t)
	MustSucceed(os.Truncate(remote.GlobFiles(1, "packs/*.data")[0], 10))
	saved := CommitRandomValues(t, author, "later", 1, 100)
	if result, err := author.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("push has status %q and error %v, expected ErrPartial", result.Status, err)
	}
	MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
	if head := MustReturn(remote.CloneFrom(remote.URLs[1]).GetCurrentBranch()).Commit; head != saved {
		t.Errorf("the head after repair is %s, expected %s", head, saved)
	}
}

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
		"missing data file": func(r *Remote) {
			MustSucceed(os.Remove(r.GlobFiles(1, "packs/*.data")[0]))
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
		"remote status": func(t *testing.T, _ *Remote, lab *bkv.Repository) { // a command without a repository writes no flag
			status := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[1]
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

func TestMaintenanceWithoutTheOtherServerRestoresAShortPackFromItsClone(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	lab := servers.CloneFrom()
	servers.HalveDataFiles(1)
	servers.Servers[0].Close()
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("maintain = %v, expected ErrPartial", err)
	}
	MustReturn(servers.CloneFrom(servers.URLs[1]).Verify(t.Context()))
}

func TestStatusCountsExactlyTheMissingBytes(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := StartWithSmallPacks(t, 1), rand.New(rand.NewPCG(seed, 0))
			lab := servers.CloneFrom()
			for _, name := range []string{"first", "second"} {
				CommitRandomValues(t, lab, name, 60, 2000)
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			var expectedBytes int64
			hasLostHeader := false // only the header of a push names its parts
			for _, path := range servers.GlobFiles(0, "packs/*.data") {
				size := MustReturn(os.Stat(path)).Size()
				newSize := []int64{size, size, size, size + 100, size - 1, random.Int64N(size)}[random.IntN(6)]
				for data := MustReturn(os.ReadFile(path)); len(data) > 0; {
					address, _ := slice.DecodeMarker(data)
					hasLostHeader = hasLostHeader || address.CommitLength > 0 && newSize < address.Offset+address.GetRecordsOffset()
					data = data[address.Length:]
				}
				MustSucceed(os.Truncate(path, newSize))
				expectedBytes += max(size-newSize, 0)
			}
			status := MustReturn(bkv.GetRemoteStatus(t.Context(), servers.URLs, servers.Options.Remote))[0]
			isCounted := status.MissingBytes == expectedBytes || hasLostHeader && status.MissingBytes > 0 && status.MissingBytes < expectedBytes
			if !isCounted || (status.Health == bkv.ServerLost) != (expectedBytes > 0) {
				t.Errorf("status = %+v, expected %d missing bytes", status, expectedBytes)
			}
		})
	}
}

func TestVerifiedReadDistinguishesACorruptReplyFromACorruptFile(t *testing.T) {
	for corruptReplyCount, expected := range map[int64]error{1: nil, 2: nil, 1 << 30: bkv.ErrCorrupt} {
		t.Run(fmt.Sprint(corruptReplyCount), func(t *testing.T) {
			servers, content := StartLocal(t, 1), GetRevision(300_000, 1)
			author := servers.CloneFrom()
			CommitKey(t, author, "key", content)
			ExpectPush(t, author, bkv.PushSaved, nil)
			var replyCount atomic.Int64
			reader := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
				return replyEditor{server, func(data []byte) {
					if offset := bytes.Index(data, []byte(content[1000:1032])); offset >= 0 && replyCount.Add(1) <= corruptReplyCount {
						data[offset] += byte(min(replyCount.Load(), 2))
					}
				}}
			}).CloneLazily()
			if _, err := reader.Get(t.Context(), "main", "key"); !errors.Is(err, expected) || replyCount.Load() < min(corruptReplyCount+1, 2) {
				t.Errorf("Get = %v after %d replies, expected %v", err, replyCount.Load(), expected)
			}
		})
	}
}

// replyEditor passes the reply to each read to edit.
type replyEditor struct {
	transport.Transport
	edit func([]byte)
}

func (r replyEditor) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := r.Transport.Read(ctx, path, offset, length)
	r.edit(data)
	return data, err
}
