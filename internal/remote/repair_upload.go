package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

const (
	// labelName is the ref that label updates name. They are always refused, so no such tag arises.
	labelName = lengthlog.TagPrefix + "repair"
	// maxUpdateCount bounds the updates of one entry of a repair.
	maxUpdateCount = 2048
)

// IsUnavailable reports whether err says that an object or a slice is damaged or missing, as opposed
// to a failure of a server as a whole.
func IsUnavailable(err error) bool {
	var loss *LossError
	return errors.Is(err, failure.ErrCorrupt) && !errors.As(err, &loss)
}

// IsPackLost reports whether err ended an upload that can be repeated in another pack.
func IsPackLost(err error) bool {
	return errors.Is(err, errPackSealed) || errors.Is(err, errSharedPack)
}

// repairUpload is an upload that moves no ref. Instead it commits labels: refused updates that say
// which slice holds a commit's closure, so that an interrupted repair finds its slices again.
type repairUpload struct {
	*sender
	labelMutex sync.Mutex
	labels     []Link
}

// runUpload commits what write uploads, also if write fails, and then updates the audit and its graph.
// local.Reader must download what local.Store lacks.
func (a *Audit) runUpload(ctx context.Context, local Local, write func(*repairUpload) error) error {
	local.SaveMemory = func(*Server) error { return nil }
	u := &repairUpload{sender: &sender{upload: a.newUpload(ctx, local, a.drawID(), a.epoch), parts: a.listOrphanParts()}}
	u.upload.permit(true)
	finished := &transfer{upload: u.upload, cancel: func() {}, done: make(chan struct{})}
	close(finished.done)
	push := &Push{server: a.Server, current: finished}
	defer push.Abort()

	err := write(u)
	var loss *LossError
	if !IsPackLost(err) && !errors.As(err, &loss) && ctx.Err() == nil {
		err = cmp.Or(err, u.commitLabels(ctx))
	}
	if a.Memory.Parts = nil; err == nil || IsPackLost(err) {
		err = cmp.Or(err, push.Finish(ctx))
	}
	if err != nil {
		a.Memory.Packs = nil
		return err
	}
	if err := a.Update(ctx); err != nil {
		return err
	}
	return a.LoadGraph(ctx)
}

// addLabels commits labels and the proved slices, unless another commit is in progress.
func (u *repairUpload) addLabels(ctx context.Context, labels ...Link) error {
	u.labelMutex.Lock()
	u.labels = append(u.labels, labels...)
	u.labelMutex.Unlock()
	select {
	case u.upload.commitSlot <- struct{}{}:
		defer func() { <-u.upload.commitSlot }()
		return u.commitLabels(ctx)
	default:
		return nil
	}
}

func (u *repairUpload) commitLabels(ctx context.Context) error {
	u.labelMutex.Lock()
	labels := u.labels
	u.labels = nil
	u.labelMutex.Unlock()
	u.upload.mutex.Lock()
	isDue := len(labels) > 0 || len(u.upload.uncommitted) > 0
	u.upload.mutex.Unlock()
	for ; isDue; isDue = len(labels) > 0 {
		entry := lengthlog.Entry{Mergeable: true}
		for _, label := range labels[:min(len(labels), maxUpdateCount)] {
			update := lengthlog.Update{Name: labelName, Expected: u.upload.server.drawID(), Slice: label.Slice}
			copy(update.Head[:], label.Commit[:])
			entry.Updates = append(entry.Updates, update)
		}
		if _, err := u.upload.commit(ctx, entry, func() {}); err != nil {
			return err
		}
		labels = labels[len(entry.Updates):]
	}
	return nil
}

// SendCommits uploads the closures of heads object by object, from local.Reader. It plans from history,
// which may hold commits that local lacks. It adds to failures the cause for each head that it could not
// complete. It needs LoadGraph.
func (a *Audit) SendCommits(ctx context.Context, local Local, history object.Reader, heads []Head, failures map[object.Hash]error) error {
	written := map[object.Hash]*holder{}
	findHolder := func(commit object.Hash) *holder {
		if slice, found := a.FindHolder(commit); found {
			return &holder{KnownRef: KnownRef{Ref: lengthlog.Ref{Head: commit, Slice: slice}}}
		}
		return written[commit]
	}
	return a.runUpload(ctx, local, func(u *repairUpload) error {
		if err := u.readParts(ctx); err != nil {
			return err
		}
		for _, head := range heads {
			step, err := planCommits(ctx, history, head, findHolder)
			if err == nil {
				err = local.Reader.Prefetch(ctx, step.commits)
			}
			if err == nil && len(step.commits) > 0 {
				err = u.sendStep(ctx, step)
			}
			if IsUnavailable(err) {
				failures[head.Commit] = err
				continue
			} else if err != nil {
				return err
			}
			for _, commit := range step.commits {
				written[commit] = step.result
			}
			if err := u.addLabels(ctx, NewLink(findHolder(head.Commit).Slice, head.Commit)); err != nil {
				return err
			}
		}
		return nil
	})
}

// planCommits returns the step that writes the ancestors of head for which findHolder returns nil.
func planCommits(ctx context.Context, reader object.Reader, head Head, findHolder func(object.Hash) *holder) (*planStep, error) {
	step := &planStep{Head: head, result: &holder{KnownRef: KnownRef{Ref: lengthlog.Ref{Head: head.Commit}}}}
	isSeen := map[object.Hash]bool{head.Commit: true}
	for queue := []object.Hash{head.Commit}; len(queue) > 0; queue = queue[1:] {
		if source := findHolder(queue[0]); source != nil {
			step.dependencies = append(step.dependencies, planDependency{queue[0], source})
			continue
		}
		commit, err := object.ReadCommit(ctx, reader, queue[0])
		if err != nil {
			return nil, err
		}
		step.commits = append(step.commits, queue[0])
		for _, parent := range commit.Parents {
			if !isSeen[parent] {
				isSeen[parent], queue = true, append(queue, parent)
			}
		}
	}
	slices.Reverse(step.commits)
	return step, nil
}

// SendObjects commits objects from local.Reader in slices that nothing links to, where clients find
// them by hash. It returns the objects that are unavailable.
func (a *Audit) SendObjects(ctx context.Context, local Local, hashes []object.Hash) (unavailable []object.Hash, err error) {
	var records []hashedRecord
	err = a.runUpload(ctx, local, func(u *repairUpload) error {
		for batch := range slices.Chunk(hashes, relayBatchSize) {
			var missing []object.Hash
			if records, missing, err = local.readRecords(ctx, batch); err != nil {
				return err
			}
			if unavailable = append(unavailable, missing...); len(records) == 0 {
				continue
			}
			source := func(_ context.Context, chain *chainWriter) error { return chain.addRecords(records) }
			if _, _, err := u.upload.writeChain(ctx, source, func() Header { return Header{} }); err != nil {
				return err
			}
		}
		return nil
	})
	return unavailable, err
}

// readRecords returns the records of hashes, which it downloads if necessary, and the hashes of which
// no copy is intact.
func (l Local) readRecords(ctx context.Context, hashes []object.Hash) (records []hashedRecord, unavailable []object.Hash, err error) {
	if err := ignoreDamage(l.Reader.Prefetch(ctx, hashes)); err != nil {
		return nil, nil, err
	}
	for _, hash := range hashes {
		if record, err := l.Store.AppendRecord(nil, hash); err == nil {
			records = append(records, hashedRecord{hash, record})
		} else if IsUnavailable(err) {
			unavailable = append(unavailable, hash)
		} else {
			return nil, nil, err
		}
	}
	return records, unavailable, nil
}

// MoveRefs applies updates, whose slices must be complete. It leaves out those whose refs have
// changed since the last Update, and returns the others.
func (a *Audit) MoveRefs(ctx context.Context, updates []lengthlog.Update) (applied []lengthlog.Update, err error) {
	for batch := range slices.Chunk(updates, maxUpdateCount) {
		for len(batch) > 0 {
			result, err := a.commitEntry(ctx, a.newEntry(lengthlog.Entry{Push: a.drawID(), Updates: batch}), func() {})
			if err != nil {
				return applied, err
			}
			if result.outcome == lengthlog.Accepted {
				applied = append(applied, batch...)
				break
			} else if result.outcome == lengthlog.Voided {
				return applied, errPackSealed
			}
			batch = slices.DeleteFunc(slices.Clone(batch), func(update lengthlog.Update) bool {
				return result.state.Refs[update.Name].Token != update.Expected
			})
		}
	}
	return applied, nil
}
