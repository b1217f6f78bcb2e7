package healing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/bench"
)

const (
	// The rate of a lab is proportional to 1 / (its index + rankOffset).
	rankOffset = 10
	// maxActivePushCount bounds the pushes in progress during a case.
	maxActivePushCount = 32
)

// labFleet is the labs' repositories, each of which is open only during a push. It is safe for concurrent use.
type labFleet struct {
	directory string
	roots     []string
	valueSize int
	// cumulativeRates has the sum of the rates up to each lab, and locks the lock of each one's repository.
	cumulativeRates []float64
	locks           []sync.Mutex
	// savedCounts has the number of each lab's commits in the generated state.
	savedCounts []int

	mutex  sync.Mutex
	random *rand.Rand
}

func newLabFleet(directory string, options FleetOptions) *labFleet {
	f := &labFleet{
		directory: directory, roots: []string{filepath.Join(directory, "first"), filepath.Join(directory, "second")}, valueSize: options.ValueSize,
		locks: make([]sync.Mutex, options.LabCount), savedCounts: slices.Repeat([]int{1}, options.LabCount), random: bench.NewRandom(0, "fleet"),
	}
	for index, sum := 0, 0.0; index < options.LabCount; index++ {
		sum += 1 / float64(index+rankOffset)
		f.cumulativeRates = append(f.cumulativeRates, sum)
	}
	for range options.StoredPushCount + options.MissedPushCount - options.LabCount { // runPushes draws the same labs.
		f.savedCounts[f.drawLab()]++
	}
	f.random = bench.NewRandom(0, "fleet")
	return f
}

func (f *labFleet) drawLab() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, _ := slices.BinarySearch(f.cumulativeRates, f.random.Float64()*f.cumulativeRates[len(f.cumulativeRates)-1])
	return index
}

func getLabName(labIndex int) string { return fmt.Sprint("lab", labIndex) }

// generateValue returns the incompressible value of key in a lab's branch.
func (f *labFleet) generateValue(labIndex int, key string) []byte {
	value := make([]byte, f.valueSize)
	_, _ = branch{name: getLabName(labIndex) + "/" + key}.newRandom().Read(value) // it cannot fail
	return value
}

// createLabs creates the repositories, and saves one commit of each.
func (f *labFleet) createLabs(ctx context.Context) error {
	return bench.RunParallel(ctx, len(f.locks), workerCount, func(ctx context.Context, labIndex int) error {
		repository, err := bkv.Init(filepath.Join(f.directory, getLabName(labIndex)), libraryOptions)
		if err != nil {
			return err
		} else if err := errors.Join(repository.AddRemote(ctx, bkv.DefaultRemote, f.roots...), repository.Close()); err != nil {
			return err
		}
		return f.pushCommit(ctx, labIndex)
	})
}

// pushCommit makes the next small push of a lab.
func (f *labFleet) pushCommit(ctx context.Context, labIndex int) (err error) {
	f.locks[labIndex].Lock()
	defer f.locks[labIndex].Unlock()
	directory := filepath.Join(f.directory, getLabName(labIndex))
	repository, err := bkv.Open(directory, libraryOptions)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(repository.Close(), err) }()
	// A lab whose steps never run would end a push with one. Its history of them is only a hint.
	histories, _ := filepath.Glob(filepath.Join(directory, ".bkv", "*", "maintenance-*")) // the pattern is valid
	for _, path := range histories {
		_ = os.Remove(path)
	}
	counterPath := directory + ".count"
	counter, _ := os.ReadFile(counterPath) // It is absent before the first commit.
	if err := repository.Update(ctx, func(batch *bkv.Batch) (err error) {
		for number := 0; err == nil && number < bench.SmallValueCount; number++ {
			key := getKey(len(counter), number)
			err = batch.PutBytes(key, f.generateValue(labIndex, key))
		}
		return err
	}); err != nil {
		return err
	} else if _, err := repository.Commit(ctx, "results"); err != nil {
		return err
	} else if err := os.WriteFile(counterPath, append(counter, '.'), 0o666); err != nil {
		return err
	}
	_, err = repository.Push(ctx, bkv.PushOptions{Branches: []string{"HEAD:" + getLabName(labIndex)}})
	return err
}

// runPushes saves pushCount pushes without a pause.
func (f *labFleet) runPushes(ctx context.Context, pushCount int) error {
	return bench.RunParallel(ctx, pushCount, workerCount, func(ctx context.Context, _ int) error { return f.pushCommit(ctx, f.drawLab()) })
}

var errSaved = errors.New("a push has been saved")

// pushUntilSaved pushes at the given rate until a push is saved on both servers, and returns the number of the partial ones.
func (f *labFleet) pushUntilSaved(ctx context.Context, pushesPerSecond int) (partialCount int64, _ error) {
	var count atomic.Int64
	ticker := time.NewTicker(time.Second / time.Duration(pushesPerSecond))
	defer ticker.Stop()
	err := bench.RunParallel(ctx, maxActivePushCount, maxActivePushCount, func(ctx context.Context, _ int) error {
		for {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-ticker.C:
			}
			if err := f.pushCommit(ctx, f.drawLab()); !errors.Is(err, bkv.ErrPartial) {
				return cmp.Or(err, errSaved)
			}
			count.Add(1)
		}
	})
	if errors.Is(err, errSaved) {
		err = nil
	}
	return count.Load(), err
}

// checkSavedValues compares every value of the generated state with a clone from root alone.
func (f *labFleet) checkSavedValues(ctx context.Context, directory, root string) (valueCount int, err error) {
	repository, _, err := bkv.Clone(ctx, []string{root}, directory, bkv.CloneOptions{Options: libraryOptions, Branches: []string{"*"}})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, repository.Close(), os.RemoveAll(directory)) }()
	for labIndex, savedCount := range f.savedCounts {
		snapshot, err := repository.OpenSnapshot(ctx, "origin/"+getLabName(labIndex))
		for index := 0; err == nil && index < savedCount*bench.SmallValueCount; index, valueCount = index+1, valueCount+1 {
			key := getKey(index/bench.SmallValueCount, index%bench.SmallValueCount)
			var actual []byte
			if actual, err = snapshot.Get(ctx, key); err == nil && !bytes.Equal(actual, f.generateValue(labIndex, key)) {
				err = fmt.Errorf("key %q has a value that was never committed", key)
			}
		}
		if err != nil {
			return 0, fmt.Errorf("branch %s on %s: %w", getLabName(labIndex), root, err)
		}
	}
	return valueCount, nil
}
