// Package staging turns edits that arrive in any order into the ascending stream that a tree takes,
// in bounded memory, and reads the values of a tree in batches.
package staging

import (
	"fmt"
	"iter"
	"sync"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

// sorterLimits sets the memory use of a Sorter, which is about 2 × blockSize × blockCount.
type sorterLimits struct {
	blockSize      int // bytes of edits that one goroutine sorts
	blockCount     int // sorted blocks that are merged into one spilled run
	spillBlockSize int // bytes that are read at a time from a spilled run
}

// Sorter is an external merge sort of edits. It is not safe for concurrent use.
type Sorter struct {
	limits    sorterLimits
	directory string
	unsorted  []byte
	inMemory  []run
	spilled   []run
	// At most one spill runs in the background. It owns spilled, file, fileSize and spillErr.
	spilling sync.WaitGroup
	spillErr error
	file     *TemporaryFile
	fileSize int64
}

// NewSorter returns a Sorter that puts its temporary file, if it needs one, in directory.
func NewSorter(directory string) *Sorter {
	return &Sorter{directory: directory, limits: pipeline.SelectBufferSize(sorterLimits{2 << 20, 20, 128 << 10}, sorterLimits{256 << 10, 4, 32 << 10})}
}

// Add records an edit, whose key must pass tree.ValidateKey and is not retained. It overrides earlier
// edits of that key.
func (s *Sorter) Add(edit tree.Entry) error {
	s.unsorted = appendEdit(s.unsorted, edit)
	if len(s.unsorted) < s.limits.blockSize {
		return nil
	}
	block, sorted := s.unsorted, make(chan []byte, 1)
	s.unsorted = make([]byte, 0, s.limits.blockSize+editOverhead+tree.MaxKeySize)
	go func() {
		sorted <- sortBlock(block)
		close(sorted)
	}()
	s.inMemory = append(s.inMemory, func() ([]byte, error) { return <-sorted, nil })
	if len(s.inMemory) < s.limits.blockCount {
		return nil
	}
	if err := s.waitForSpill(); err != nil {
		return err
	}
	runs := s.inMemory
	s.inMemory = nil
	s.spilling.Go(func() { s.spillErr = s.spillRuns(runs) })
	return nil
}

func (s *Sorter) waitForSpill() error {
	s.spilling.Wait()
	if s.spillErr != nil {
		return fmt.Errorf("write sorted keys to a temporary file: %w", s.spillErr)
	}
	return nil
}

// spillRuns merges runs into one run at the end of the temporary file.
func (s *Sorter) spillRuns(runs []run) (err error) {
	if s.file == nil {
		if s.file, err = CreateTemporaryFile(s.directory); err != nil {
			return err
		}
	}
	offsets := []int64{s.fileSize}
	var block []byte
	writeBlock := func() error {
		_, err := s.file.WriteAt(block, s.fileSize)
		s.fileSize += int64(len(block))
		offsets, block = append(offsets, s.fileSize), block[:0]
		return err
	}
	for edit, err := range mergeRuns(runs) {
		if err != nil {
			return err
		}
		if block = append(block, edit...); len(block) >= s.limits.spillBlockSize {
			if err := writeBlock(); err != nil {
				return err
			}
		}
	}
	if err := writeBlock(); err != nil {
		return err
	}
	s.spilled = append(s.spilled, func() ([]byte, error) {
		if len(offsets) == 1 {
			return nil, nil
		}
		// Each block gets a new buffer, because consumers keep keys that point into it.
		block := make([]byte, offsets[1]-offsets[0])
		if _, err := s.file.ReadAt(block, offsets[0]); err != nil {
			return nil, fmt.Errorf("read sorted keys from a temporary file: %w", err)
		}
		offsets = offsets[1:]
		return block, nil
	})
	return nil
}

// Drain empties the Sorter and returns the last edit of each key, in ascending key order. The
// sequence can be iterated once, before the next call of a method. Its keys stay valid.
func (s *Sorter) Drain() iter.Seq2[tree.Entry, error] {
	last := sortBlock(s.unsorted)
	if err := s.waitForSpill(); err != nil {
		return pipeline.Fail[tree.Entry](err)
	}
	runs := append(append(s.spilled, s.inMemory...), func() (block []byte, err error) {
		block, last = last, nil
		return block, nil
	})
	s.unsorted, s.inMemory, s.spilled, s.fileSize = s.unsorted[:0], nil, nil, 0
	return pipeline.Convert(mergeRuns(runs), decodeEdit)
}

// Close releases the temporary file.
func (s *Sorter) Close() error {
	s.spilling.Wait()
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
