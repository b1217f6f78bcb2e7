package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/vfs"
)

const (
	// inventoryFlushCount is the number of objects whose index entries an inventory keeps in memory.
	inventoryFlushCount = 1 << 19
	// maxGapCount bounds the objects that one check of the closures reports.
	maxGapCount = 100_000
)

// inventory is a temporary store of a server's intact objects, in which each blob is an empty record.
// A walk of the closures needs no more, as it never reads a blob. It is safe for concurrent use.
type inventory struct {
	*store.Store
	// directory is empty if the store is in memory.
	directory   string
	recordCount atomic.Int64
}

// openInventory creates an inventory in a new directory under parent, or in memory if parent is empty.
func openInventory(parent string) (i *inventory, err error) {
	i = &inventory{}
	fileSystem, path := vfs.FS(vfs.NewMemory()), "/inventory"
	if parent != "" {
		if i.directory, err = os.MkdirTemp(parent, "bkv-inventory-"); err != nil {
			return nil, fmt.Errorf("create a temporary directory, which TMPDIR selects: %w", err)
		}
		fileSystem, path = vfs.OS, i.directory
	}
	if err = store.Init(fileSystem, path); err == nil {
		i.Store, err = store.Open(fileSystem, path)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(i.directory))
	}
	return i, nil
}

// remove deletes the inventory. Failing to do so leaves only temporary files.
func (i *inventory) remove() {
	_ = i.Close()
	_ = os.RemoveAll(i.directory)
}

func (i *inventory) addRecord(hash object.Hash, record []byte) error {
	if pack.GetRecordKind(record) == object.KindBlob {
		record = pack.AppendRecord(nil, object.KindBlob, nil)
	}
	if err := i.WriteRecord(hash, record); err != nil || i.recordCount.Add(1)%inventoryFlushCount != 0 {
		return err
	}
	return i.Flush()
}

// closureCheck collects the objects that closures need and that an inventory lacks.
type closureCheck struct {
	*inventory
	mutex sync.Mutex
	gaps  map[object.Hash]remote.Problem
}

// commitReader reads for the walk of one commit, and reports what is missing.
type commitReader struct {
	*closureCheck
	commit object.Hash
}

// Read implements object.Reader.
func (r commitReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := r.inventory.Read(ctx, hash)
	if errors.Is(err, object.ErrMissing) {
		r.addGap(hash, err)
	}
	return kind, body, err
}

func (r commitReader) addGap(hash object.Hash, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, found := r.gaps[hash]; !found && len(r.gaps) < maxGapCount {
		r.gaps[hash] = remote.Problem{Object: hash, Message: fmt.Sprintf("commit %.12s: %v", r.commit, cause)}
	}
}

// absorbDamage reports a malformed object, and returns any error that is not damage.
func (r commitReader) absorbDamage(err error) error {
	if !remote.IsUnavailable(err) {
		return err
	}
	if !errors.Is(err, object.ErrMissing) {
		r.addGap(r.commit, err)
	}
	return nil
}

func (r commitReader) checkPresence(hash object.Hash, _ object.Kind) error {
	found, err := r.Has(hash)
	if err == nil && !found {
		r.addGap(hash, object.NewMissingError(hash))
	}
	return err
}

// checkClosures returns, in hash order, the missing or malformed objects that heads lead to.
// It also returns the commits that they lead to, by GetCommitID.
func (i *inventory) checkClosures(ctx context.Context, heads []object.Hash,
) (gaps []remote.Problem, commits map[lengthlog.ID]bool, err error) {
	commits = map[lengthlog.ID]bool{}
	check := &closureCheck{inventory: i, gaps: map[object.Hash]remote.Problem{}}
	walks, walkContext := errgroup.WithContext(ctx)
	walks.SetLimit(runtime.GOMAXPROCS(0))
	for stack := slices.Clone(heads); len(stack) > 0 && walkContext.Err() == nil; {
		reader := commitReader{check, stack[len(stack)-1]}
		if stack = stack[:len(stack)-1]; commits[remote.GetCommitID(reader.commit)] {
			continue
		}
		commits[remote.GetCommitID(reader.commit)] = true
		commit, err := object.ReadCommit(ctx, reader, reader.commit)
		if err == nil {
			stack = append(stack, commit.Parents...)
		}
		walks.Go(func() error {
			if err == nil {
				err = remote.WalkCommit(walkContext, reader, reader.commit, reader.checkPresence)
			}
			return reader.absorbDamage(err)
		})
	}
	err = errors.Join(walks.Wait(), context.Cause(ctx))
	return slices.SortedFunc(maps.Values(check.gaps), func(a, b remote.Problem) int { return a.Object.Compare(b.Object) }), commits, err
}
