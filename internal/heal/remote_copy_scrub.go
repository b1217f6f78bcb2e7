package heal

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
)

const (
	// defaultCopyScrubLimit replaces defaultScrubLimit for the only client of a copy. It hashes 1.5 TB in 22 days.
	defaultCopyScrubLimit = 64 << 30
	// copyScrubDuration is the time after which a run leaves the scrub to the next one.
	copyScrubDuration = 10 * time.Minute
)

// scrubMembers continues the scrub of the destination, which also writes again from the source what is corrupt. A slice without any
// intact copy is a problem.
func (c *remoteCopy) scrubMembers(ctx context.Context, budget *scrubBudget) error {
	err := c.runOn(ctx, c.session.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		copier, err := c.getCopier(ctx, m)
		if err != nil {
			return err
		}
		copier.ReserveSpace = nil
		progress, err := readScrubProgress(ctx, m)
		// The lost slices are tried again beyond the daily limit. A batch takes half of its budget.
		retryBudget := &scrubBudget{}
		for _, address := range progress.listLost() {
			retryBudget.limit += 2 * (address.Length + minHashBatchSize)
		}
		if retryBudget.limit <= max(budget.getRemaining(), 0) {
			retryBudget = budget
		}
		if err == nil {
			err = c.scrub(ctx, m, retryBudget, true)
		}
		if err != nil {
			return err
		}
		progress, err = readScrubProgress(ctx, m)
		for _, address := range slices.DeleteFunc(progress.listLost(), copier.Absent.HasSlice) {
			c.addProblem(m, getDataPath(m, address), object.Hash{},
				"%s is corrupt or missing, and was not found intact on the source; run `bkv repair` on the destination in a clone that has its commits", address)
		}
		return err
	})
	if err != nil && !isDeferred(err) {
		return err
	}
	return c.startNeededEpochs(ctx)
}
