package aging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	secondsPerDay = 24 * 3600
	// retirementDay is the day from which one lab in fifty pushes no more, and another pulls no more.
	retirementDay = 3
)

// hourlyRates are the pushes an hour of four equal groups of labs.
var hourlyRates = []float64{1, 0.25, 2.25, 0.5}

// head is a commit with a model of its history, so that a merge needs neither a search nor the code that is measured.
type head struct {
	hash, root object.Hash
	generation int64
	// commitCounts has the number of commits of each branch in the history, and keyCounts the number of keys of each lab.
	commitCounts, keyCounts []int
	// link names the commit, once that is pushed.
	link slice.Link
}

func (h head) containsHead(other head) bool {
	for index, count := range other.commitCounts {
		if count > h.commitCounts[index] {
			return false
		}
	}
	return true
}

// branch has one writer, which pushes after each change.
type branch struct {
	head
	refState
	name  string
	index int
	// unpushed are the commits of the next slice, and links name their other parents.
	unpushed []object.Hash
	links    []slice.Link
	// lastPullDay and lastValueDay are the days on which a lab has last pulled, and last added keys.
	lastPullDay, lastValueDay int
}

// fleet simulates the labs and the analysts.
type fleet struct {
	writer
	random         *rand.Rand
	labs, analysts []*branch
	main           *branch
	// startTime is in Unix seconds, and elapsed counts the simulated seconds since then.
	startTime, elapsed int64
	// firstFullDay is the day from which every push of a lab adds keys. Before that, one a day does.
	firstFullDay int
	// isHeldBack stops the pulls of the first two labs, which Measure runs instead.
	isHeldBack bool
}

func (f *fleet) createBranches(ctx context.Context) error {
	analystCount := (f.BranchCount-1)/LabsPerAnalyst + 1
	f.main = &branch{name: MainBranch, index: f.BranchCount + analystCount}
	f.main.head = head{root: tree.EmptyRoot, commitCounts: make([]int, f.main.index+1), keyCounts: make([]int, f.BranchCount)}
	err := errors.Join(f.writeCommit(ctx, f.main, object.Commit{Author: MainBranch, Time: f.startTime}, nil, []string{rootKey}), f.pushBranch(ctx, f.main))
	for index := range f.main.index {
		next := &branch{name: GetBranch(index), index: index, lastValueDay: -1}
		if next.setHead(f.main.head); index < f.BranchCount {
			f.labs = append(f.labs, next)
		} else {
			next.name, f.analysts = fmt.Sprintf("analyst/%02d", index-f.BranchCount), append(f.analysts, next)
		}
	}
	return err
}

func (b *branch) setHead(source head) {
	b.head = source
	b.commitCounts, b.keyCounts = slices.Clone(source.commitCounts), slices.Clone(source.keyCounts)
}

// writeCommit makes commit the head of b. Its tree is that of b with keys, which are sorted.
func (f *fleet) writeCommit(ctx context.Context, b *branch, commit object.Commit, parents []head, keys []string) (err error) {
	entries := make([]tree.Entry, len(keys))
	for index, key := range keys {
		entries[index].Key = []byte(key)
		if entries[index].Value, err = value.WriteBytes(&f.objects, []byte(f.GetValue(key))); err != nil {
			return err
		}
	}
	if len(keys) > 0 {
		if b.root, err = tree.Apply(ctx, &f.objects, b.root, pipeline.IterateSlice(entries)); err != nil {
			return err
		}
	}
	for _, parent := range parents {
		commit.Parents, commit.Generation = append(commit.Parents, parent.hash), max(commit.Generation, parent.generation)
		if !parent.link.Address.IsZero() {
			b.links = append(b.links, parent.link)
		}
	}
	commit.Tree, commit.Generation = b.root, commit.Generation+1
	b.hash, err = f.objects.Write(object.KindCommit, commit.Encode())
	b.generation, b.link, b.unpushed = commit.Generation, slice.Link{}, append(b.unpushed, b.hash)
	b.commitCounts[b.index]++
	return err
}

// addKeys raises the key count of lab in b to count, and returns keys with the added ones.
func (b *branch) addKeys(keys []string, lab, count int) []string {
	for ; b.keyCounts[lab] < count; b.keyCounts[lab]++ {
		keys = append(keys, GetKey(lab, b.keyCounts[lab]))
	}
	return keys
}

// mergeBranches merges sources into b. Each lab only adds keys of its own, so the result has the most keys of each.
func (f *fleet) mergeBranches(ctx context.Context, b *branch, sources ...*branch) error {
	var parents []head
	for _, source := range append([]*branch{b}, sources...) {
		if !slices.ContainsFunc(parents, func(parent head) bool { return parent.containsHead(source.head) }) {
			parents = append(slices.DeleteFunc(parents, source.containsHead), source.head)
		}
	}
	b.setHead(slices.MaxFunc(parents, func(a, b head) int { return cmp.Compare(sumCounts(a.keyCounts), sumCounts(b.keyCounts)) }))
	if len(parents) == 1 {
		return nil
	}
	var keys []string
	for _, parent := range parents {
		for index, count := range parent.commitCounts {
			b.commitCounts[index] = max(b.commitCounts[index], count)
		}
		for lab, count := range parent.keyCounts {
			keys = b.addKeys(keys, lab, count)
		}
	}
	slices.Sort(keys)
	slices.SortFunc(parents, func(a, b head) int { return a.hash.Compare(b.hash) })
	// The record is that of version 1, without rules or resolutions.
	return f.writeCommit(ctx, b, object.Commit{Message: fmt.Sprintf("Merge %d heads", len(parents)), MergeRecord: []byte{1, 0, 0, 0, 0}}, parents, keys)
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func (f *fleet) pushBranch(ctx context.Context, b *branch) error {
	if b.hash == b.move.Head {
		return nil
	}
	name, now := "heads/"+b.name, f.startTime+f.elapsed
	if len(b.unpushed) > 0 {
		if err := f.writeSlice(ctx, &b.refState, b.unpushed, b.links); err != nil {
			return err
		}
		b.link = slice.Link{Address: b.lastSlice, Commit: slice.Abbreviate(b.hash), Ref: commitlog.GetRefID(name).Digest, Sequence: b.move.Sequence + 1}
		b.unpushed, b.links = nil, nil
	}
	return f.writeMove(name, &b.refState, commitlog.Move{
		Kind: commitlog.MovePush, Sequence: b.move.Sequence + 1, Head: b.hash, Generation: b.generation, Previous: slice.Abbreviate(b.move.Head),
		Slice: b.link.Address, IsMirrored: true, EarliestTime: now, LatestTime: now, Order: now*1000 + int64(f.PushCount%1000), Author: b.name,
	})
}

// runLab makes one push of b. Of ten labs, six pull MainBranch daily, three their analyst's branch, and one nothing.
func (f *fleet) runLab(ctx context.Context, b *branch) error {
	day, pullDay := int(f.elapsed/secondsPerDay), int((f.elapsed+int64(b.index*7%24*3600))/secondsPerDay)
	if day >= retirementDay && b.index%50 == 49 {
		return nil
	}
	isPulling := b.index%10 != 1 && (day < retirementDay || b.index%50 != 48) && (!f.isHeldBack || b.index > 1)
	if source := f.main; isPulling && b.lastPullDay < pullDay {
		if b.lastPullDay = pullDay; b.index%10 >= 7 {
			source = f.analysts[b.index/LabsPerAnalyst]
		}
		if err := f.mergeBranches(ctx, b, source); err != nil {
			return err
		}
	}
	var keys []string
	if day >= f.firstFullDay || b.lastValueDay < day {
		b.lastValueDay, keys = day, b.addKeys(nil, b.index, b.keyCounts[b.index]+ValuesPerPush)
	}
	commit := object.Commit{Author: b.name, Time: f.startTime + f.elapsed, Message: "Add the readings"}
	return errors.Join(f.writeCommit(ctx, b, commit, []head{b.head}, keys), f.pushBranch(ctx, b))
}

// runMinute advances the time. Once a day each analyst merges MainBranch and its labs, and five hours later MainBranch merges the analyst.
func (f *fleet) runMinute(ctx context.Context) (err error) {
	for _, lab := range f.labs {
		if err == nil && (f.elapsed == 0 || f.random.Float64()*60 < hourlyRates[lab.index/10%len(hourlyRates)]) {
			err = f.runLab(ctx, lab)
		}
	}
	for index, analyst := range f.analysts {
		switch (f.elapsed/60 + 24*60 - int64(index*24*60/len(f.analysts))) % (24 * 60) {
		case 60:
			labs := f.labs[index*LabsPerAnalyst : min((index+1)*LabsPerAnalyst, len(f.labs))]
			err = errors.Join(err, f.mergeBranches(ctx, analyst, append([]*branch{f.main}, labs...)...), f.pushBranch(ctx, analyst))
		case 6 * 60:
			err = errors.Join(err, f.mergeBranches(ctx, f.main, analyst), f.pushBranch(ctx, f.main))
		}
	}
	f.elapsed += 60
	return cmp.Or(err, ctx.Err())
}
