package reflog_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/reflog"
)

const maxReadSize = 64_000

// getCount returns the number in the environment variable name, by which a measurement scales a test.
func getCount(name string, count int) int {
	if text := os.Getenv(name); text != "" {
		MustReturn(fmt.Sscan(text, &count))
	}
	return count
}

// historyWriter writes the records, notes and witnesses of a pair as package push does, without slices.
type historyWriter struct {
	remote  *replicatest.Remote
	members []*replica.Member
	// files has the bytes to append on each server, by path.
	files [2]map[string][]byte
	moves map[string][]commitlog.Move
	now   int64
	// editMove changes each new move.
	editMove func(*commitlog.Move)
}

func newHistoryWriter(t *testing.T) *historyWriter {
	remote := replicatest.New(t, 2)
	session := remote.NewClone().Open()
	MustReturn(reflog.NewReader(session).ListMoves(t.Context(), backend.Patterns{"*"}, 0))
	return &historyWriter{remote, session.ListUsable(), [2]map[string][]byte{{}, {}}, map[string][]commitlog.Move{}, 1 << 30, func(*commitlog.Move) {}}
}

// addPush moves name on the servers at indexes, or repeats its last move. With both servers the push is saved.
func (w *historyWriter) addPush(name string, isRepeat bool, indexes ...int) {
	newID := func(values ...any) codec.ID { return codec.ComputeDigest(fmt.Append(nil, values...)) }
	id, ref, move := newID(name, w.now), commitlog.GetRefID(name), commitlog.Move{}
	if moves := w.moves[name]; len(moves) > 0 {
		move = moves[len(moves)-1]
	}
	if isRepeat = isRepeat && move.Sequence > 0; !isRepeat {
		move = commitlog.Move{
			Kind: commitlog.MovePush, Sequence: move.Sequence + 1, Head: object.Hash(slices.Repeat(id[:], 4)), Generation: move.Sequence + 1,
			Previous: slice.Abbreviate(move.Head), Slice: slice.Address{Pack: id, Length: 9000, Digest: id}, EarliestTime: w.now,
			Order: 1000 * w.now, Author: "lab17@instrument",
		}
		w.editMove(&move)
		w.moves[name] = append(w.moves[name], move)
	}
	witness := commitlog.Witness{Ref: ref}
	for _, index := range indexes {
		m, files := w.members[index], w.files[index]
		record := append(files[m.Files.GetRecordPath(ref)], commitlog.EncodeBarrier(id)...)
		base := commitlog.Position{Offset: int64(len(record)), Anchor: commitlog.GetAnchor(id)}
		update := commitlog.Update{Name: name, Epoch: m.GetMembership().Epoch, IsRepeat: isRepeat, Moves: []commitlog.Move{move}}
		record = append(record, MustReturn(commitlog.EncodeEntry(newID(id), base, update.Encode()))...)
		witness.Epochs[index], witness.Positions[index] = update.Epoch, commitlog.Position{Offset: int64(len(record)), Anchor: commitlog.GetAnchor(newID(id))}
		files[m.Files.GetRecordPath(ref)] = append(record, commitlog.EncodeConfirmation(id, newID(id), w.now)...)
		files[m.Files.GetFeedPath(ref.GetFeed())] = append(files[m.Files.GetFeedPath(ref.GetFeed())], commitlog.Note{Ref: ref, BaseOffset: base.Offset, Nonce: id}.Encode()...)
	}
	for index, m := range w.members[:len(indexes)/2*2] {
		w.files[index][m.Files.GetWitnessPath()] = append(w.files[index][m.Files.GetWitnessPath()], witness.Encode()...)
	}
}

func (w *historyWriter) writeFiles() {
	for index, files := range w.files {
		for name, data := range files {
			path := filepath.Join(w.remote.Servers[index].Root, name)
			existing, _ := os.ReadFile(path) // only a feed has bytes
			MustSucceed(os.MkdirAll(filepath.Dir(path), 0o777))
			MustSucceed(os.WriteFile(path, append(existing, data...), 0o666))
		}
	}
}

// addPause lets time pass. Bursts of pushes alternate with pauses of any length.
func (w *historyWriter) addPause(random *rand.Rand) { w.now += 10 + int64(1/(random.Float64()+1e-5)) }

// Each query runs in a new clone, which has cached nothing.
func TestCostOfADateAndOfRecentMovesIgnoresTheAge(t *testing.T) {
	t.Parallel()
	for _, branchCount := range []int{1, getCount("BKV_TEST_BRANCH_COUNT", 600)} {
		w, random := newHistoryWriter(t), rand.New(rand.NewPCG(1, 0))
		for range getCount("BKV_TEST_PUSH_COUNT", 20_000) {
			w.addPause(random)
			w.addPush(fmt.Sprint("heads/lab/", int(float64(branchCount)*random.Float64()*random.Float64())), false, 0, 1)
		}
		w.writeFiles()
		var costs []int64
		for range 50 {
			s, expected := w.remote.NewClone().Open(), w.moves["heads/lab/0"][random.IntN(len(w.moves["heads/lab/0"]))]
			date := backend.Date{Resolve: func(time.Time) time.Time { return time.Unix(expected.EarliestTime+5, 0) }}
			head, err := reflog.NewReader(s).FindHeadAtDate(t.Context(), "heads/lab/0", date)
			if costs = append(costs, s.GetCounters().IndexBytes); head != expected.Head {
				t.Fatalf("the head after push %d is %.8s, with error %v", expected.Sequence, head, err)
			}
		}
		slices.Sort(costs)
		cost := w.checkRecentMoves(t, 10)
		if t.Log(branchCount, "branches: a date reads", costs[25], "to", costs[49], "bytes, and 10 moves", cost); max(costs[49], cost) > maxReadSize {
			t.Errorf("that exceeds %d bytes", maxReadSize)
		}
	}
}

// checkRecentMoves compares the newest count moves with those of the whole reflog, and returns the bytes that they cost.
func (w *historyWriter) checkRecentMoves(t *testing.T, count int) int64 {
	t.Helper()
	s, moveCount := w.remote.NewClone().Open(), 0
	for _, moves := range w.moves {
		moveCount += len(moves)
	}
	moves := MustReturn(reflog.NewReader(s).ListMoves(t.Context(), backend.Patterns{"*"}, count))[:count]
	all := MustReturn(reflog.NewReader(w.remote.NewClone().Open()).ListMoves(t.Context(), backend.Patterns{"*"}, 0))
	if fmt.Sprint(all[:count]) != fmt.Sprint(moves) || len(all) != moveCount {
		t.Errorf("the newest of %d moves are %v, and the listing of %d has %v; expected %d moves", len(all), all[:count], count, moves, moveCount)
	}
	return s.GetCounters().IndexBytes
}

func TestRecentMovesEqualTheStartOfTheReflog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		w, random := newHistoryWriter(t), rand.New(rand.NewPCG(seed, 0))
		branchCount, faultRate := []int{3, 40, 120, 120}[seed%4], 0.4*random.Float64()
		for range 600 {
			w.addPause(random)
			name := fmt.Sprint("heads/lab/", int(float64(branchCount)*random.Float64()*random.Float64()))
			if random.Float64() < faultRate {
				w.addPush(name, false, random.IntN(2))
			} else {
				w.addPush(name, random.Float64() < faultRate, 0, 1)
			}
		}
		w.writeFiles()
		w.checkRecentMoves(t, 1+random.IntN(30))
	}
}

// Every lab has pulled each commit of main. Then one lab pulls a commit of another, and later a disk is replaced.
func TestCostOfAnExclusionIgnoresTheAgeAndTheFleet(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), NewLocal(t, 2)
	servers.AnnouncesReplacements, servers.Options.Remote.StartUpkeep = true, func(string, string, time.Duration) error { return nil }
	writer, branchCount := servers.CloneFrom(), getCount("BKV_TEST_BRANCH_COUNT", 40)
	for round := range getCount("BKV_TEST_ROUND_COUNT", 40) {
		head := CommitKey(t, writer, "round", fmt.Sprint(round))
		heads := []backend.Head{{Name: mainRef, Commit: head}}
		for index := range branchCount {
			heads = append(heads, backend.Head{Name: fmt.Sprint("heads/lab/", index), Commit: head})
		}
		session := MustReturn(OpenBackend(writer, ""))
		MustReturn(session.Push(ctx, backend.PushRequest{Heads: heads}))
		session.Close()
	}
	analyst := servers.CloneFrom()
	measureMerge := func(excluded string, expectedErr error) {
		t.Helper()
		MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
		var err error
		_, byteCount := servers.CountReads(func() {
			_, err = analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{Exclude: []string{excluded}})
		})
		if t.Log("the exclusion of", excluded, "reads", byteCount, "bytes"); !errors.Is(err, expectedErr) || byteCount == 0 || byteCount > maxReadSize {
			t.Errorf("merge = %v, expected %v after 1 to %d bytes", err, expectedErr, maxReadSize)
		}
	}
	MustReturn(writer.Fetch(ctx, bkv.FetchOptions{}))
	pushLab := func(branch, start string) {
		MustReturn(writer.SwitchToNewBranch(ctx, branch, start))
		SaveNewCommit(t, writer, branch)
	}
	pushLab("lab/1", "main")
	pushLab("lab/2", "lab/1")
	measureMerge("origin/lab/1", bkv.ErrInvalid)
	measureMerge("origin/lab/2", nil)

	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	for _, path := range servers.GlobFiles(1, "store-*/heads/*/*") { // a copied entry is read again for two minutes
		MustSucceed(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	MustReturn(analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{}))
	pushLab("lab/3", "main")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/3"}))
	SaveNewCommit(t, writer, "after the loss")
	measureMerge("origin/lab/4", nil)
}
