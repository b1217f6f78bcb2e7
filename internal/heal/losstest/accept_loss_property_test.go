package losstest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tree"
)

// pushRandomHistory saves pushes of one or more commits on main and on a branch of each lab, with merges and tags. It
// calls afterPush after each.
func pushRandomHistory(r *Remote, random *rand.Rand, afterPush func()) {
	ctx, labs := r.T.Context(), []*bkv.Repository{r.CloneFrom(), r.CloneFrom()}
	for pushIndex := range 4 + random.IntN(6) {
		labIndex := random.IntN(len(labs))
		lab, branch := labs[labIndex], []string{"main", "main", fmt.Sprint("lab", labIndex)}[random.IntN(3)]
		if pushIndex == 0 {
			branch = "main"
		}
		MustSucceed(SwitchTo(ctx, lab, branch))
		for commitIndex := range 1 + random.IntN(3) {
			name := fmt.Sprint(pushIndex, "-", commitIndex)
			MustSucceed(lab.PutBytes(ctx, fmt.Sprint(branch, labIndex, "/", random.IntN(2)), []byte(getVersion(name))))
			MustReturn(lab.Commit(ctx, fmt.Sprintf("%x", getVersion("message " + name)[:random.IntN(2)*500+1])))
		}
		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		if pushIndex == 0 {
			MustReturn(labs[1-labIndex].Sync(ctx, bkv.SyncOptions{}))
		} else if random.IntN(4) == 0 {
			MustReturn(lab.CreateTag(ctx, fmt.Sprint("v", pushIndex), "HEAD"))
			MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
		}
		afterPush()
	}
}

// loseRandomObjects destroys records and files of the first server, and leaves no other copy. It returns the objects that
// still have an intact record.
func loseRandomObjects(r *Remote, random *rand.Rand) (isIntact map[bkv.Hash]bool) {
	records, isReplaced := r.ListRecords(0), random.IntN(2) == 0
	var deletedPaths []string
	for range 1 + random.IntN(3) {
		lost := records[random.IntN(len(records))]
		if (isReplaced || len(r.URLs) == 1) && random.IntN(4) == 0 {
			deletedPaths = append(deletedPaths, lost.Path, strings.TrimSuffix(lost.Path, ".data")+".index")[:len(deletedPaths)+1+random.IntN(2)]
			continue
		}
		for index := range r.URLs {
			for _, stored := range r.ListRecords(index) {
				if stored.Hash == lost.Hash {
					stored.EditBytes(func(record []byte) { clear(record) })
				}
			}
		}
		records = slices.DeleteFunc(records, func(stored StoredRecord) bool { return stored.Hash == lost.Hash })
	}
	for _, path := range deletedPaths {
		MustSucceed(os.RemoveAll(path))
	}
	if isReplaced && len(r.URLs) == 2 {
		r.ReplaceDisk(1, "")
	}
	isIntact = map[bkv.Hash]bool{}
	for _, stored := range records {
		isIntact[stored.Hash] = isIntact[stored.Hash] || !slices.Contains(deletedPaths, stored.Path)
	}
	return isIntact
}

// readHistory returns the heads of the refs of the server at index, and the commits that clone can read by following them.
func readHistory(r *Remote, index int, clone *bkv.Repository) (heads map[string]bkv.Hash, commits map[bkv.Hash]*object.Commit) {
	heads, commits = r.ReadHeads(index), map[bkv.Hash]*object.Commit{}
	for queue := slices.Collect(maps.Values(heads)); len(queue) > 0; queue = queue[1:] {
		if commit, err := object.ReadCommit(r.T.Context(), GetStore(clone), queue[0]); err == nil && commits[queue[0]] == nil {
			commits[queue[0]], queue = commit, append(queue, commit.Parents...)
		}
	}
	return heads, commits
}

// BKV_TEST_LOSS_SEEDS sets the number of seeds.
func TestAcceptedLossLeavesEveryIntactCommitReachable(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("BKV_TEST_LOSS_SEEDS"))
	for seed := range uint64(max(seedCount, 16)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 26))
			servers := startRemote(t, 1+random.IntN(2))
			pushRandomHistory(servers, random, func() {})
			original := servers.CloneFrom()
			oldHeads, oldCommits := readHistory(servers, 0, original)
			hasRecord := loseRandomObjects(servers, random)
			isIntact := func(hash bkv.Hash) bool {
				hasAll := hasRecord[hash]
				MustSucceed(tree.WalkAdded(t.Context(), GetStore(original), oldCommits[hash].Tree, nil, func(hash bkv.Hash, _ object.Kind) error {
					hasAll = hasAll && hasRecord[hash]
					return nil
				}))
				return hasAll
			}

			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil) // It may still restore discarded commits.
			expectIdleRepair(servers)
			if seed%2 == 1 { // The damaged packs are then gone.
				MustReturn(createEmptyClone(servers).CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
			}
			if len(servers.URLs) == 2 && random.IntN(2) == 0 {
				servers.ReplaceDisk(random.IntN(2), "")
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
			}
			for index, clone := range cloneEachServer(servers) {
				heads, commits := readHistory(servers, index, clone)
				for name, head := range oldHeads {
					if isIntact(head) && heads[name] != head {
						t.Errorf("%s on server %d has moved from the intact commit %.12s to %.12s", name, index, head, heads[name])
					}
				}
				for _, hash := range slices.DeleteFunc(slices.Collect(maps.Keys(oldCommits)), func(hash bkv.Hash) bool { return !isIntact(hash) }) {
					if commits[hash] == nil {
						t.Errorf("no ref of server %d reaches the intact commit %.12s", index, hash)
					} else if !maps.Equal(ReadAllValues(t, clone, hash.String()), ReadAllValues(t, original, hash.String())) {
						t.Errorf("server %d has other values for the intact commit %.12s", index, hash)
					}
				}
			}
		})
	}
}
