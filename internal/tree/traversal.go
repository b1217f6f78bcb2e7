package tree

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
)

// batchLimits bounds the memory that a traversal uses for each level.
type batchLimits struct {
	// taskCount is the number of incomplete tasks at which a batch is prefetched.
	taskCount int
	// weight is the sum of task weights at which a batch is prefetched, if that comes first.
	weight int
	// groupSize is the number of tasks that are expanded concurrently, between checks of the above.
	groupSize int
}

// limits is a variable only so that tests can cross batch boundaries with small trees.
var limits = batchLimits{taskCount: 4096, weight: 1 << 17, groupSize: 256}

// minTasksPerWorker keeps small operations on the calling goroutine.
const minTasksPerWorker = 4

// task is the work that a traversal has to do in one key range.
type task interface {
	// isComplete reports whether the task holds a result and needs no expansion.
	isComplete() bool
	// appendReads appends the nodes that expanding the task reads.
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
	var hashes []object.Hash
	var incomplete []T
	for _, current := range tasks {
		if !current.isComplete() {
			hashes, incomplete = current.appendReads(hashes), append(incomplete, current)
		}
	}
	if err := prefetchNodes(ctx, t.reader, hashes); err != nil {
		return err
	}
	next := batch[T]{traversal: t}
	var expansions [][]T
	for index, current := range tasks {
		replacements := tasks[index : index+1]
		if !current.isComplete() {
			if len(expansions) == 0 {
				group := incomplete[:min(len(incomplete), limits.groupSize)]
				incomplete = incomplete[len(group):]
				var err error
				if expansions, err = mapConcurrently(ctx, group, t.expand); err != nil {
					return err
				}
				clear(group)
			}
			replacements, expansions = expansions[0], expansions[1:]
		}
		for _, replacement := range replacements {
			if err := next.addTask(ctx, replacement); err != nil {
				return err
			}
		}
		clear(tasks[index : index+1])
	}
	return next.flushTasks(ctx)
}

// batch accumulates tasks in key order, and runs them whenever they reach the limits.
type batch[T task] struct {
	traversal               traversal[T]
	tasks                   []T
	incompleteCount, weight int
}

func (b *batch[T]) addTask(ctx context.Context, added T) error {
	if !added.isComplete() {
		b.incompleteCount++
	} else if len(b.tasks) == 0 {
		return b.traversal.emit(added)
	}
	b.tasks = append(b.tasks, added)
	b.weight += added.getWeight()
	if b.incompleteCount < limits.taskCount && b.weight < limits.weight {
		return nil
	}
	return b.flushTasks(ctx)
}

func (b *batch[T]) flushTasks(ctx context.Context) error {
	tasks := b.tasks
	if len(tasks) == 0 {
		return nil
	}
	b.tasks, b.incompleteCount, b.weight = tasks[:0], 0, 0
	return b.traversal.runTasks(ctx, tasks)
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

// mapConcurrently applies transform to each input. It returns the error of the first input that fails.
func mapConcurrently[Input, Output any](ctx context.Context, inputs []Input, transform func(Input) (Output, error)) ([]Output, error) {
	outputs, errs := make([]Output, len(inputs)), make([]error, len(inputs))
	var nextIndex atomic.Int64
	runWorker := func() {
		for {
			index := nextIndex.Add(1) - 1
			if index >= int64(len(inputs)) {
				return
			}
			if outputs[index], errs[index] = transform(inputs[index]); errs[index] != nil {
				nextIndex.Store(int64(len(inputs)))
			}
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(inputs)/minTasksPerWorker) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
	return outputs, cmp.Or(cmp.Or(errs...), ctx.Err())
}
