package bkv

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Item is a key with its value, as Scan yields it.
type Item struct {
	Entry
	// Value reads the Size bytes of the value. It is valid only until the iteration continues or ends.
	Value io.Reader
}

// Scan is ListMatching with the values. It reads ahead on all cores, and a lazy clone downloads the values
// in batches. Large values are streamed, so memory does not depend on the number or size of the values.
// An error ends the sequence. Reading an Item's Value can fail too.
func (s *Snapshot) Scan(ctx context.Context, prefix string, patterns ...string) iter.Seq2[Item, error] {
	selection, err := repo.NewKeySelection([]string{prefix}, patterns)
	if err != nil {
		return pipeline.Fail[Item](err)
	}
	reader := s.core.NewValueReader()
	readGroup := func(ctx context.Context, entries []tree.Entry) ([]Item, error) {
		return readSmallValues(ctx, reader, entries)
	}
	items := pipeline.Flatten(tree.MapValues(ctx, reader, reader.ResolveEach(ctx, s.core.ScanSelection(ctx, selection)), readGroup))
	return func(yield func(Item, error) bool) {
		items(func(item Item, err error) bool {
			if err == nil && item.Value == nil {
				stream := startStream(ctx, reader, item.Entry)
				defer stream.Close()
				item.Value = stream
			}
			return yield(item, err)
		})
	}
}

// OpenValue returns a reader of the value of key, which may have any size. ctx also applies to the reads.
// The caller must close the reader before the Repository. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) OpenValue(ctx context.Context, key string) (io.ReadCloser, error) {
	reader, ref, err := s.findContent(ctx, key)
	if err != nil {
		return nil, err
	}
	items, err := readSmallValues(ctx, reader, []tree.Entry{{Key: []byte(key), Value: ref}})
	if err != nil {
		return nil, err
	}
	if items[0].Value == nil {
		return startStream(ctx, reader, items[0].Entry), nil
	}
	return io.NopCloser(items[0].Value), nil
}

// readSmallValues returns an Item for each of entries. Its Value is nil if it must be streamed.
func readSmallValues(ctx context.Context, reader *segment.Reader, entries []tree.Entry) ([]Item, error) {
	items := make([]Item, len(entries))
	for index, entry := range entries {
		items[index].Entry = describeEntry(entry)
		if entry.Value.Size > tree.GroupSize {
			continue
		}
		content, err := reader.ReadAll(ctx, entry.Value, tree.GroupSize)
		if err != nil {
			return nil, fmt.Errorf("read key %q: %w", entry.Key, err)
		}
		items[index].Value = bytes.NewReader(content)
	}
	return items, nil
}

// valueStream reads a value that a goroutine copies into pipe.
type valueStream struct {
	io.Reader
	pipe   *io.PipeReader
	cancel context.CancelFunc
	copier sync.WaitGroup
}

func startStream(ctx context.Context, reader *segment.Reader, entry Entry) *valueStream {
	ctx, cancel := context.WithCancel(ctx)
	pipe, output := io.Pipe()
	// The buffer holds one chunk, so that short reads do not each switch goroutines.
	stream := &valueStream{Reader: bufio.NewReaderSize(pipe, value.MaxBlobSize), pipe: pipe, cancel: cancel}
	stream.copier.Go(func() {
		err := reader.Copy(ctx, output, value.Ref{Hash: entry.Hash, Size: entry.Size})
		if err != nil {
			err = fmt.Errorf("read key %q: %w", entry.Key, err)
		}
		output.CloseWithError(err)
	})
	return stream
}

// Close cancels the copy, and waits until it no longer uses the repository.
func (v *valueStream) Close() error {
	defer v.copier.Wait()
	v.cancel()
	return v.pipe.Close()
}
