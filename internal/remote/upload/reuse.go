package upload

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

const (
	// partCheckBatchSize is the number of parts whose tables checkParts holds in memory.
	partCheckBatchSize = 64
	// maxPartAge is the time after which a push forgets the parts of another, unfinished one, which enlarge ServerState.
	maxPartAge = 30 * 24 * time.Hour
)

var (
	errCorruptEarlierUpload = errors.New("an earlier upload that the plan relies on is corrupt")
	errCorruptPart          = errors.New("a part of an interrupted push is corrupt")
)

// listReliedUploads returns the unsaved uploads behind those closure slices of the plan that isSelected accepts.
func (t *Transfer) listReliedUploads(ctx context.Context, isSelected func(*closureSlice) bool) ([]remote.OwnUpload, error) {
	var heads []object.Hash
	for _, relied := range t.Plan.relied {
		if isSelected(relied) {
			heads = append(heads, relied.Head)
		}
	}
	return t.server.State.ListUploadsOf(ctx, t.local, heads)
}

func (c *closureSlice) isUnreferenced() bool { return c.name == "" }

// startReuseCheck starts to read the refused uploads that the plan relies on, concurrently with the new upload.
func (t *Transfer) startReuseCheck(ctx context.Context) error {
	uploads, err := t.listReliedUploads(ctx, (*closureSlice).isUnreferenced)
	t.reused = PackContents{Epoch: t.epoch, Uploads: uploads, isForReuse: true}
	if len(uploads) > 0 {
		StartPackReads(ctx, t.server, &t.reusedReads, t.reused)
	}
	return err
}

// finishReuseCheck returns errCorruptEarlierUpload if the server lacks part of those uploads. The next plan then sends
// their objects again.
func (t *Transfer) finishReuseCheck(ctx context.Context) error {
	verdict, err := ConfirmPacks(ctx, t.server, t.reused, &t.reusedReads)
	if verdict == VerdictSaved {
		err = t.readReusedUploads(ctx)
	}
	if verdict != VerdictLost && !errors.Is(err, errCorruptEarlierUpload) {
		return err
	}
	isUnusable := map[lengthlog.Slice]bool{}
	for _, upload := range t.reused.Uploads {
		isUnusable[upload.GetLastSlice()] = true
	}
	for _, relied := range t.Plan.relied {
		isUnusable[relied.Slice] = true
	}
	// The uploads stay in UnsavedUploads, since another client may still merge an offer.
	state := t.server.State
	state.Unreferenced = slices.DeleteFunc(state.Unreferenced, func(ref remote.KnownRef) bool { return isUnusable[ref.Slice] })
	return errCorruptEarlierUpload
}

// readReusedUploads reads back the commits of t.reused that this session has not verified. It returns
// errCorruptEarlierUpload if an object is unreadable.
func (t *Transfer) readReusedUploads(ctx context.Context) error {
	readBack := t.sender.readBack
	commits, err := readBack.listCommits(ctx, listRanges(t.reused.Uploads), t.server.State.IsVerified)
	if err != nil || len(commits) == 0 {
		return err
	}
	check, err := readBack.newObjectCheck(ctx, t.runWithSession)
	if err != nil {
		return err
	}
	var unreadable []object.Hash
	err = t.runWithCommits(ctx, func(ctx context.Context) (err error) {
		unreadable, err = check.listUnreadableIn(ctx, commits, listHints(t.reused.Uploads))
		return err
	})
	if err != nil || len(unreadable) > 0 {
		return cmp.Or(err, errCorruptEarlierUpload)
	}
	t.server.State.RecordVerified(commits)
	return nil
}

// splitParts returns those of parts that were written for a ref or a commit of p, and those that a push of other heads may
// still resume.
func (p *Plan) splitParts(parts []remote.OwnSlice) (own, others []remote.OwnSlice) {
	isOwn := map[remote.Head]bool{{}: true}
	for _, part := range parts {
		head := part.Purpose.Head
		if _, found := isOwn[head]; !found {
			isOwn[head] = slices.ContainsFunc(p.steps, func(step *planStep) bool {
				return step.Name == head.Name || slices.Contains(step.commits, head.Commit)
			})
		}
		if isOwn[head] {
			own = append(own, part)
		} else if time.Since(time.Unix(part.Purpose.UnixTime, 0)) < maxPartAge {
			others = append(others, part)
		}
	}
	return own, others
}

// checkParts reads back each of usedParts that this session has not verified, and returns errCorruptPart if one is
// corrupt. It follows the upload of the other objects, so that a push which is killed again has made progress.
func (s *sender) checkParts(ctx context.Context, usedParts map[int32]bool) error {
	var keys []object.Hash
	indexes := map[object.Hash]int32{}
	for _, index := range slices.Sorted(maps.Keys(usedParts)) {
		if _, isChecked := s.isCorruptPart.Load(index); !isChecked && !s.parts[index].IsVerified {
			key := object.ComputeHash(object.KindBlob, s.parts[index].Append(nil))
			keys, indexes[key] = append(keys, key), index
		}
	}
	if len(keys) == 0 {
		return nil
	}
	listCorrupt := func(keys []object.Hash) (corrupt []object.Hash, err error) {
		var mutex sync.Mutex
		for batch := range slices.Chunk(keys, partCheckBatchSize) {
			selected := make([]lengthlog.Slice, len(batch))
			for position, key := range batch {
				selected[position] = s.parts[indexes[key]].Slice
			}
			err := download.CheckSlices(ctx, s.upload.server, selected, func(position int, checked *download.CheckedSlice) error {
				if !checked.IsIntact() {
					mutex.Lock()
					defer mutex.Unlock()
					corrupt = append(corrupt, batch[position])
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
		return corrupt, nil
	}
	corrupt, err := s.readBack.readResumably(ctx, s.upload.runWithSession, keys, slotCount, listCorrupt)
	if err != nil {
		return err
	}
	for key, index := range indexes {
		s.isCorruptPart.Store(index, slices.Contains(corrupt, key))
	}
	if len(corrupt) > 0 {
		s.upload.server.Warnf("%v, and is sent again; run `bkv repair`", errCorruptPart)
		return errCorruptPart
	}
	return nil
}

// isPartExcluded reports whether checkParts has found the part at index to be corrupt. It is safe for concurrent use.
func (s *sender) isPartExcluded(index int32) bool {
	isCorrupt, _ := s.isCorruptPart.Load(index)
	return isCorrupt == true
}

// selectIntactParts returns those of parts whose samples server has. It is safe for concurrent use.
func selectIntactParts(ctx context.Context, server *remote.Server, parts []remote.OwnSlice) ([]remote.OwnSlice, error) {
	var samples []remote.Sample
	for _, part := range parts {
		samples = append(samples, part.ListSamples(false)...)
	}
	mismatched, err := findMismatches(ctx, server, samples, nil)
	return slices.DeleteFunc(parts, func(part remote.OwnSlice) bool { return mismatched.checkSamples(part.ListSamples(false)) != nil }), err
}
