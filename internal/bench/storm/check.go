package storm

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/bench"
)

// checkAnswers requires that each saved push is on both servers, and each partial push on the server
// that did not fail. It runs after every phase, because a later push would upload a lost commit again
// and hide the loss.
func (b *build) checkAnswers(ctx context.Context, samples []Sample) error {
	return bench.RunParallel(ctx, len(b.urls), len(b.urls), func(ctx context.Context, serverIndex int) error {
		var saved []*bench.Lab
		for index, sample := range samples {
			isPartial := sample.ExitCode == bench.ExitPartial && !sample.IsFalsePartial
			isOnSurvivor := isPartial && b.ServerFault != "" && serverIndex != b.FaultyServer
			if sample.ExitCode == bench.ExitOK || isOnSurvivor {
				saved = append(saved, b.labs[index])
			}
		}
		if len(saved) == 0 {
			return nil
		}
		if b.ServerFault == faultExternal {
			// The operator may not have restored the server yet.
			err := bench.WaitUntil(ctx, completionTimeout, func() error {
				_, err := b.listRefs(ctx, b.urls[serverIndex])
				return err
			})
			if err != nil {
				return err
			}
		}
		return b.checkHeads(ctx, serverIndex, saved)
	})
}

func (b *build) listRefs(ctx context.Context, url string) ([]bench.Report, error) {
	return b.newClient(".").List(ctx, "ls-remote", url)
}

// checkHeads requires that one server alone lists the head of each of labs.
func (b *build) checkHeads(ctx context.Context, serverIndex int, labs []*bench.Lab) error {
	url := b.urls[serverIndex]
	if b.SharedBranch != "" {
		return bench.CheckClone(ctx, b.newClient(fmt.Sprint("check-", serverIndex)), url, labs, "", "--lazy")
	}
	refs, err := b.listRefs(ctx, url)
	if err != nil {
		return err
	}
	heads := map[string]string{}
	for _, ref := range refs {
		heads[ref.Name] = ref.Commit
	}
	for _, lab := range labs {
		if heads[lab.Branch] != lab.Head {
			return fmt.Errorf("data loss: %s has %s at %q; expected %s", url, lab.Branch, heads[lab.Branch], lab.Head)
		}
	}
	return nil
}

func (b *build) finishRun(ctx context.Context) error {
	if b.TableRules != "" {
		if err := b.checkTable(ctx); err != nil {
			return err
		}
	}
	return b.environment.CheckLabs(ctx, b.phase, b.urls, b.labs, b.Prefix)
}
