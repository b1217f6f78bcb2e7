package local

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cuvela/bkv/internal/bench"
)

func (w *workload) getTable(key string) string {
	random := bench.NewRandom(w.Seed, key)
	return string(bench.GenerateCSV(random, bench.GenerateSize(random, bench.StandardValueSize)))
}

func (w *workload) measureTablesAsJSONLines(ctx context.Context, client *bench.Client) error {
	w.environment.Printf("%d CSV values of about %d bytes, as unsorted JSON Lines\n", w.TableCount, bench.StandardValueSize)
	path, err := w.writeInput(w.generateRecords(w.TableCount, w.getTable))
	if err != nil {
		return err
	}
	if err := w.measureImport(ctx, client, path); err != nil {
		return err
	}
	if err := w.measureListing(ctx, client, w.TableCount, "export", "-"); err != nil {
		return err
	}
	return client.CheckExport(ctx, w.TableCount, w.getTable)
}

func (w *workload) measureTablesAsFiles(ctx context.Context, client *bench.Client) error {
	w.environment.Printf("the same values as a directory tree\n")
	directory := filepath.Join(w.InputDirectory, "tables")
	forEachTable := func(visit func(path, content string) error) error {
		return bench.RunParallel(ctx, w.TableCount, runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
			key := w.getKey(index)
			return visit(filepath.Join(directory, key), w.getTable(key))
		})
	}
	err := forEachTable(func(path, content string) error {
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			return err
		}
		return os.WriteFile(path, []byte(content), 0o666)
	})
	if err != nil {
		return err
	}
	if err := w.measureImport(ctx, client, directory); err != nil {
		return err
	}
	if _, err := w.measureCommands("export to a directory", client.NewCommand(ctx, "export", directory)); err != nil {
		return err
	}
	err = forEachTable(func(path, expected string) error {
		content, err := os.ReadFile(path)
		if err == nil && string(content) != expected {
			err = fmt.Errorf("exported file %s has wrong content", path)
		}
		return err
	})
	if err != nil {
		return err
	}
	if _, err := w.measureCommands("import again, unchanged", client.NewCommand(ctx, "import", directory, "--delete")); err != nil {
		return err
	}
	if err := w.measureListing(ctx, client, 0, "diff"); err != nil {
		return err
	}
	return os.RemoveAll(directory)
}
