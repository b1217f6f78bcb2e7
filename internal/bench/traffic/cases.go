package traffic

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	smallValueSize  = 200
	editedValueSize = 16
)

// measureSmallPushes prints the mean growth of the server's files for a push of one small value under a new key.
func (m *measurement) measureSmallPushes(ctx context.Context) error {
	const prefix = "results/"
	random, values := bench.NewRandom(1, m.name), map[string]string{}
	for index := range m.PushCount {
		key := fmt.Sprintf("%06d", index)
		values[key] = string(bench.GenerateCSV(random, smallValueSize))
		if err := pushValues(ctx, m.writer, "Add "+key, prefix, map[string]string{key: values[key]}); err != nil {
			return err
		}
	}
	if err := m.environment.WaitForMaintenance(ctx); err != nil {
		return err
	}
	var totalSize int64
	patterns := []string{"store-*/packs", "store-*/heads", "store-*/feeds", "store-*/buckets"}
	if _, err := os.Stat(filepath.Join(m.server.Root, "lengths")); err == nil { // --bkv is an earlier release
		patterns = []string{"packs/*.data", "packs/*.index", "lengths", "buckets"}
	}
	for _, pattern := range patterns {
		size, err := measureFiles(filepath.Join(m.server.Root, pattern))
		if err != nil {
			return err
		}
		m.environment.Printf("small push: %d bytes in %s\n", size/int64(m.PushCount), pattern)
		totalSize += size
	}
	m.environment.Printf("small push: %d bytes in total, the mean of %d\n", totalSize/int64(m.PushCount), m.PushCount)
	return m.checkNewClone(ctx, values, prefix)
}

func measureFiles(pattern string) (totalSize int64, err error) {
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		size, sizeErr := bench.MeasureDirectory(path)
		totalSize, err = totalSize+size, errors.Join(err, sizeErr)
	}
	return totalSize, err
}

// measureStoredValues prints the traffic of a rename, a copy and two reverts, over the size of their values.
func (m *measurement) measureStoredValues(ctx context.Context) error {
	random, values := bench.NewRandom(1, m.name), map[string]string{}
	for index := range m.StoredValueCount {
		content := make([]byte, m.StoredValueSize)
		for offset := range content {
			content[offset] = byte(random.Uint32())
		}
		values[fmt.Sprintf("%06d", index)] = string(content)
	}
	if err := pushValues(ctx, m.writer, "Add", "incoming/", values); err != nil {
		return err
	}
	lazy, err := m.cloneRemote(ctx, "lazy", "--lazy")
	if err != nil {
		return err
	}
	deletion := [][]string{{"rm", "--prefix", "rename/"}, {"commit", "-m", "Delete"}, {"push"}}
	revert := [][]string{{"pull"}, {"revert", "HEAD"}, {"push"}}
	for _, step := range []struct {
		label string
		// The writer runs preparation, which is not measured.
		preparation [][]string
		run         func() error
	}{
		{"rename", [][]string{{"rm", "--prefix", "incoming/"}}, func() error { return pushValues(ctx, m.writer, "Rename", "rename/", values) }},
		{"revert", deletion, func() error { return runCommands(ctx, m.writer, revert[1:]...) }},
		{"lazy revert", deletion, func() error { return runCommands(ctx, lazy, revert...) }},
		{"copy", [][]string{{"pull"}}, func() error { return pushValues(ctx, m.writer, "Copy", "copy/", values) }},
	} {
		if err := runCommands(ctx, m.writer, step.preparation...); err != nil {
			return err
		}
		byteCount, err := m.measureTraffic(ctx, step.run)
		if err != nil {
			return err
		}
		ratio := float64(byteCount) / float64(m.StoredValueCount*m.StoredValueSize)
		m.environment.Printf("%s: %d bytes, %.4f of the values\n", step.label, byteCount, ratio)
	}
	return m.checkNewClone(ctx, values, "rename/", "copy/")
}

// measureScatteredPull prints the traffic of a full clone's pull of one commit that edits random keys.
func (m *measurement) measureScatteredPull(ctx context.Context) error {
	getKey := func(index int) string { return fmt.Sprintf("results/%09d", index) }
	_, err := m.writer.Import(ctx, func(yield func(bench.Record) bool) {
		for index := range m.KeyCount {
			if !yield(bench.Record{Key: getKey(index), Value: "0"}) {
				return
			}
		}
	})
	if err == nil {
		err = pushValues(ctx, m.writer, "Add", "", nil)
	}
	if err != nil {
		return err
	}
	reader, err := m.cloneRemote(ctx, "reader")
	if err != nil {
		return err
	}
	random, edits := bench.NewRandom(1, m.name), map[string]string{}
	for len(edits) < min(m.EditCount, m.KeyCount) {
		edits[getKey(random.IntN(m.KeyCount))] = string(bench.GenerateCSV(random, editedValueSize))
	}
	if err := pushValues(ctx, m.writer, "Edit", "", edits); err != nil {
		return err
	}
	byteCount, err := m.measureTraffic(ctx, func() error { return runCommands(ctx, reader, []string{"pull"}) })
	if err != nil {
		return err
	}
	m.environment.Printf("pull of %d edits in %d keys: %d bytes\n", len(edits), m.KeyCount, byteCount)
	err = reader.Export(ctx, func(record bench.Record) error {
		if edits[record.Key] == record.Value {
			delete(edits, record.Key)
		}
		return nil
	})
	if err == nil && len(edits) > 0 {
		err = fmt.Errorf("the pull lacks %d edits", len(edits))
	}
	return err
}
