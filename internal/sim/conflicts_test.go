package sim

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cuvela/bkv"
)

// maxResolutionCount exceeds the number of times that the other clients of a run can renew a conflict.
const maxResolutionCount = 50

// mergeAndResolve calls merge, a pull or a sync. After a conflict it calls merge again with resolutions,
// unless p.leavesConflicts is set.
func mergeAndResolve(p *process, r *bkv.Repository, merge func(bkv.MergeOptions) (bkv.MergeResult, error)) error {
	before, err := r.GetCurrentBranch()
	if err != nil {
		return err
	}
	options := mergeOptions
	for range maxResolutionCount {
		result, mergeErr := merge(options)
		if !errors.Is(mergeErr, bkv.ErrConflict) {
			return mergeErr
		}
		after, err := r.GetCurrentBranch()
		if err != nil {
			return err
		}
		p.addCheck(func() {
			p.world.countEvent("merge: conflict")
			p.world.require(after == before, "promise 5: the branch of %s has moved despite %v", p.name, mergeErr)
		})
		if p.leavesConflicts {
			return mergeErr
		}
		options.DiscardCleanEdits = true // a resolution overwrites every register of its key
		for _, conflict := range result.Conflicts {
			if conflict.Key == logKey && options.Rules == nil && strings.Contains(conflict.Reason, "--rules") {
				// Another branch has added the rule, which applies only if the user accepts it.
				if options.Rules, err = bkv.ParseRules([]byte(mergeRules)); err != nil {
					return err
				}
				continue
			}
			resolution, err := resolveConflict(p, conflict)
			if err != nil {
				return err
			}
			options.Resolutions = append(options.Resolutions, resolution)
		}
	}
	return fmt.Errorf("a conflict remains after %d resolutions", maxResolutionCount)
}

// resolveConflict gives each register of the conflicting key a value that no other write has.
func resolveConflict(p *process, conflict bkv.Conflict) (bkv.Resolution, error) {
	p.resolutionCount++
	content := fmt.Sprintf("%s%s-%d", resolvedPrefix, p.name, p.resolutionCount)
	resolution := bkv.Resolution{Key: conflict.Key, ConflictID: conflict.ID}
	switch {
	case strings.HasPrefix(conflict.Key, contestedPrefix):
		resolution.Value = []byte(content)
	case conflict.Key == documentKey || conflict.Key == tableKey:
		for _, part := range partNames {
			resolution.Value = setPart(resolution.Value, register{conflict.Key, part}, content)
		}
	default:
		return resolution, fmt.Errorf("key %q has a conflict that no edit explains: %s", conflict.Key, conflict.Reason)
	}
	return resolution, nil
}

// leaveConflicts makes the later steps of its process end at a conflict.
func leaveConflicts(p *process, _ *bkv.Repository) error {
	p.leavesConflicts = true
	return nil
}
