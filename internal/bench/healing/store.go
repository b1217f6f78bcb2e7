package healing

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/bench"
)

// workerCount is the number of branches that are generated or checked at once.
const workerCount = 4

// branch is generated content: pushCount pushes of valueCount incompressible values. Its name seeds the values.
type branch struct {
	name                             string
	pushCount, valueCount, valueSize int
}

func getKey(push, number int) string { return fmt.Sprintf("%08d/%d", push, number) }

func (b branch) newRandom() *rand.ChaCha8 { return rand.NewChaCha8(sha256.Sum256([]byte(b.name))) }

// The generator and the check use the library on local paths, since 20 GB through the command line would take longer than the healing.
var libraryOptions = bkv.Options{Author: "generator", Remote: bkv.RemoteOptions{
	AllowPartial: true, StartUpkeep: func(string, string, time.Duration) error { return nil },
}}

// addBranches pushes count branches like template to roots, which may be one server of the pair, and returns the bytes of their values.
func (w *workload) addBranches(ctx context.Context, roots []string, count int, template branch) (byteCount int64, _ error) {
	start := len(w.branches)
	for range count {
		template.name = fmt.Sprint("stored/", len(w.branches))
		w.branches = append(w.branches, template)
	}
	err := bench.RunParallel(ctx, count, workerCount, func(ctx context.Context, index int) error {
		return w.branches[start+index].push(ctx, w.GetPath(fmt.Sprint("generator-", index)), roots)
	})
	return int64(count*template.pushCount*template.valueCount) * int64(template.valueSize), err
}

func (b branch) push(ctx context.Context, directory string, roots []string) (err error) {
	repository, err := bkv.Init(directory, libraryOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, repository.Close(), os.RemoveAll(directory)) }()
	random, value := b.newRandom(), make([]byte, b.valueSize)
	err = repository.AddRemote(ctx, bkv.DefaultRemote, roots...)
	for push := 0; err == nil && push < b.pushCount; push++ {
		err = repository.Update(ctx, func(batch *bkv.Batch) (err error) {
			for number := 0; err == nil && number < b.valueCount; number++ {
				_, _ = random.Read(value) // it cannot fail
				err = batch.PutBytes(getKey(push, number), value)
			}
			return err
		})
		if err == nil {
			_, err = repository.Commit(ctx, "results")
		}
		if err == nil {
			if _, err = repository.Push(ctx, bkv.PushOptions{Branches: []string{"HEAD:" + b.name}}); len(roots) == 1 && errors.Is(err, bkv.ErrPartial) {
				err = nil
			}
		}
	}
	return err
}

// checkValues compares every value of the generated branches with a clone from root alone.
func (w *workload) checkValues(ctx context.Context, root string) error {
	return bench.RunParallel(ctx, len(w.branches), workerCount, func(ctx context.Context, index int) error {
		if err := w.branches[index].check(ctx, w.GetPath(fmt.Sprint("check-values-", index)), root); err != nil {
			return fmt.Errorf("branch %s on %s: %w", w.branches[index].name, root, err)
		}
		return nil
	})
}

func (b branch) check(ctx context.Context, directory, root string) (err error) {
	repository, _, err := bkv.Clone(ctx, []string{root}, directory, bkv.CloneOptions{Options: libraryOptions, Branches: []string{b.name}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, repository.Close(), os.RemoveAll(directory)) }()
	snapshot, err := repository.OpenSnapshot(ctx, "origin/"+b.name)
	random, expected := b.newRandom(), make([]byte, b.valueSize)
	for index := 0; err == nil && index < b.pushCount*b.valueCount; index++ {
		key := getKey(index/b.valueCount, index%b.valueCount)
		_, _ = random.Read(expected) // it cannot fail
		var actual []byte
		if actual, err = snapshot.Get(ctx, key); err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("key %q has a value that was never committed", key)
		}
	}
	return err
}
