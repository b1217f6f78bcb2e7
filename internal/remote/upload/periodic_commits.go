package upload

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// runWithCommits calls run, and meanwhile commitIfDue four times in each lock timeout. No verified slice then stays
// uncommitted for long enough to be rolled back, whether run writes another pack, reads or waits.
func (u *upload) runWithCommits(ctx context.Context, run func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	timerContext, stopTimer := context.WithCancel(ctx)
	group.Go(func() error {
		defer stopTimer()
		return run(ctx)
	})
	group.Go(func() error {
		for reliable.Sleep(timerContext, u.server.GetLockTimeout()/4) == nil && u.waitForPermit(timerContext) == nil {
			if err := u.commitIfDue(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// commitBetweenSteps calls commitIfDue, unless sending the uncommitted slices again would cost little more than an entry.
func (u *upload) commitBetweenSteps(ctx context.Context) error {
	var byteCount int64
	u.mutex.Lock()
	for _, slice := range u.uncommitted {
		byteCount += slice.DataLength
	}
	u.mutex.Unlock()
	if byteCount < int64(min(minTimedPartSize, u.sizer.maxSize)) {
		return nil
	}
	if err := u.commitIfDue(ctx); !errors.Is(err, errUploadStopped) {
		return err
	}
	return nil
}

// writtenStep is a step with the slices that have been written for it.
type writtenStep struct {
	*planStep
	upload remote.OwnUpload
}

// recordUnsaved stores what later pushes need in order to check s.
func (s writtenStep) recordUnsaved(state *remote.ServerState) {
	state.AddUpload(s.upload)
	state.AddUnsavedRange(s.Name, s.upload.CommitRange)
}

func (u *upload) addWrittenStep(step writtenStep) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.writtenSteps = append(u.writtenSteps, step)
}

// takeCommittedSteps follows a commit. It removes the committed steps from u.writtenSteps, and records them in ServerState.
func (u *upload) takeCommittedSteps() (committed []writtenStep) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for ; len(u.writtenSteps) > 0; u.writtenSteps = u.writtenSteps[1:] {
		step := u.writtenSteps[0]
		if slices.Contains(u.uncommitted, step.upload.GetLastSlice()) {
			break
		}
		step.recordUnsaved(u.server.State)
		u.server.State.RecordVerified(step.commits)
		committed = append(committed, step)
	}
	return committed
}
