package tree

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// batchLimits bounds the memory that a traversal uses for each level.
type batchLimits struct {
	// taskCount is the number of incomplete tasks at which a batch is prefetched.
	taskCount int
	// weight is the sum of task weights at which a batch is prefetched, if that comes first.
	weight int
	// minGroupSize is the fewest tasks that one goroutine expands. A smaller batch starts no goroutine.
	minGroupSize int64
	// slowPrefetchTime is the duration of a prefetch from which the later ones overlap.
	slowPrefetchTime time.Duration
}

// limits is a variable only so that tests can cross batch boundaries with small trees.
var limits = batchLimits{taskCount: 4096, weight: 1 << 17, minGroupSize: 4, slowPrefetchTime: 50 * time.Millisecond}

// maxGroupSize is the most tasks that one goroutine expands.
const maxGroupSize = 32

// task is the work that a traversal has to do in one key range.
type task interface {
	// isComplete reports whether the task holds a result and needs no expansion.
	isComplete() bool
	// appendReads appends the nodes that expanding the task reads: none if it is complete.
	appendReads(hashes []object.Hash) []object.Hash
	// getWeight estimates the task's memory, in items.
	getWeight() int
}

// traversal expands tasks breadth-first within a batch and depth-first across batches. So it needs
// few Prefetch calls and bounded memory, and emits results in key order.
type traversal[T task] struct {
	reader object.Reader
	// expand returns the tasks that replace an incomplete one, in key order. It must leave its
	// argument incomplete. Calls are concurrent.
	expand func(T) ([]T, error)
	// emit receives each complete task, on the goroutine that called runTasks.
	emit func(T) error
}

func (t traversal[T]) runTasks(ctx context.Context, tasks []T) error {
	if err := t.prefetchTasks(ctx, tasks); err != nil {
		return err
	}
	return t.expandTasks(ctx, tasks)
}

func (t traversal[T]) prefetchTasks(ctx context.Context, tasks []T) error {
	var hashes []object.Hash
	for _, current := range tasks {
		hashes = current.appendReads(hashes)
	}
	return prefetchNodes(ctx, t.reader, hashes)
}

// expandTasks runs tasks whose nodes have been prefetched.
func (t traversal[T]) expandTasks(ctx context.Context, tasks []T) error {
	var incompleteCount int64
	for _, current := range tasks {
		incompleteCount += countIncomplete(current)
	}
	remaining := func(yield func(T, error) bool) {
		for index, current := range tasks {
			clear(tasks[index : index+1]) // Releases the task's memory once it is expanded.
			if !yield(current, nil) {
				return
			}
		}
	}
	var expansions iter.Seq2[[]T, error]
	if incompleteCount <= limits.minGroupSize {
		expansions = func(yield func([]T, error) bool) { yield(t.expandGroup(ctx, tasks)) }
	} else {
		groupSize := min(max(incompleteCount/64, limits.minGroupSize), maxGroupSize)
		expansions = pipeline.Map(ctx, pipeline.Group(remaining, groupSize, countIncomplete), t.expandGroup)
	}
	next := batch[T]{traversal: t}
	defer next.stopPrefetch()
	for replacement, err := range pipeline.Flatten(expansions) {
		if err == nil {
			err = next.addTask(ctx, replacement)
		}
		if err != nil {
			return err
		}
	}
	return next.flushTasks(ctx)
}

func countIncomplete[T task](current T) int64 {
	if current.isComplete() {
		return 0
	}
	return 1
}

// expandGroup returns tasks, with each incomplete one replaced by its expansion.
func (t traversal[T]) expandGroup(_ context.Context, tasks []T) ([]T, error) {
	expanded := make([]T, 0, len(tasks))
	for _, current := range tasks {
		if current.isComplete() {
			expanded = append(expanded, current)
			continue
		}
		replacements, err := t.expand(current)
		if err != nil {
			return nil, err
		}
		expanded = append(expanded, replacements...)
	}
	return expanded, nil
}

// batch accumulates tasks in key order, and runs them whenever they reach the limits.
type batch[T task] struct {
	traversal               traversal[T]
	tasks                   []T
	incompleteCount, weight int

	// Once a prefetch has been slow, a full batch is held while its nodes are prefetched beside the
	// previous one's, so that the link is busy during retries and expansion.
	isOverlapped bool
	held         *heldBatch[T]
}

type heldBatch[T task] struct {
	tasks  []T
	cancel context.CancelFunc
	result chan error
}

func (b *batch[T]) addTask(ctx context.Context, added T) error {
	if !added.isComplete() {
		b.incompleteCount++
	} else if len(b.tasks) == 0 && b.held == nil {
		return b.traversal.emit(added)
	}
	b.tasks = append(b.tasks, added)
	b.weight += added.getWeight()
	if b.incompleteCount < limits.taskCount && b.weight < limits.weight {
		return nil
	}
	return b.submitTasks(ctx)
}

// flushTasks runs every task that has been added.
func (b *batch[T]) flushTasks(ctx context.Context) error {
	if len(b.tasks) > 0 {
		if err := b.submitTasks(ctx); err != nil {
			return err
		}
	}
	return b.replaceHeld(ctx, nil)
}

// submitTasks runs the accumulated tasks, or else holds them and runs those that were held.
func (b *batch[T]) submitTasks(ctx context.Context) error {
	tasks := b.tasks
	b.tasks, b.incompleteCount, b.weight = nil, 0, 0
	if b.isOverlapped {
		prefetchContext, cancel := context.WithCancel(ctx)
		next := &heldBatch[T]{tasks, cancel, make(chan error, 1)}
		go func() { next.result <- b.traversal.prefetchTasks(prefetchContext, tasks) }()
		return b.replaceHeld(ctx, next)
	}
	start := time.Now()
	if err := b.traversal.prefetchTasks(ctx, tasks); err != nil {
		return err
	}
	b.tasks, b.isOverlapped = tasks[:0], time.Since(start) >= limits.slowPrefetchTime
	return b.traversal.expandTasks(ctx, tasks)
}

// replaceHeld holds next, which may be nil, and runs the batch that was held.
func (b *batch[T]) replaceHeld(ctx context.Context, next *heldBatch[T]) error {
	previous := b.held
	if b.held = next; previous == nil {
		return nil
	}
	defer previous.cancel()
	if err := <-previous.result; err != nil {
		return err
	}
	return b.traversal.expandTasks(ctx, previous.tasks)
}

// stopPrefetch ends the prefetch of a batch that an error has left held.
func (b *batch[T]) stopPrefetch() {
	if b.held != nil {
		b.held.cancel()
		<-b.held.result //nolint:errcheck // the caller has an earlier error
	}
}

// prefetchNodes announces the distinct members of hashes, in their order. It modifies hashes.
func prefetchNodes(ctx context.Context, reader object.Reader, hashes []object.Hash) error {
	if err := ctx.Err(); err != nil || len(hashes) == 0 {
		return err
	}
	seen := make(map[object.Hash]struct{}, len(hashes))
	return reader.Prefetch(ctx, slices.DeleteFunc(hashes, func(hash object.Hash) bool {
		count := len(seen)
		seen[hash] = struct{}{}
		return len(seen) == count
	}))
}
