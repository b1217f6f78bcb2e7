package labservice

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// hangNextImport blocks the next scan that stores a file, after its listing, until resume is called. The test must not be parallel.
func hangNextImport(t *testing.T) (resume func()) {
	var hasHung atomic.Bool
	original, resumed := readSpace, make(chan struct{})
	readSpace = func(path string) (int64, int64) {
		if !hasHung.Swap(true) {
			<-resumed
		}
		return original(path)
	}
	t.Cleanup(func() { readSpace = original })
	return sync.OnceFunc(func() { close(resumed) })
}

func TestHungImportDelaysACollectionOnlyForItsTimeout(t *testing.T) {
	for _, collects := range []bool{false, true} {
		runWithOldFiles(t, func(t *testing.T) {
			l, content := newTestLab(t, newTestRemote(t, 1), ""), generateBytes(1, 100_000)
			l.writeFile("old", generateBytes(2, 100_000))
			l.saveFiles()
			l.writeFile("new", content)
			resume, scanResult := hangNextImport(t), make(chan error, 1)
			defer resume()
			go func() { scanResult <- l.scanFiles() }()
			if time.Sleep(time.Hour); collects {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if result, err := l.repository.CollectGarbage(ctx, bkv.GCOptions{MaxSize: 1}); err != nil || result.EvictedCount == 0 {
					t.Errorf("gc returned %+v and %v, expected an eviction", result, err)
				}
			}
			resume()
			if err := <-scanResult; (err != nil) != collects || collects && !strings.Contains(err.Error(), "did not respond") {
				t.Errorf("with collects=%v, the hung scan returned %v", collects, err)
			}
			l.saveFiles()
			ExpectValue(t, l.remote.OpenClone(false, testBranch), "HEAD", testPrefix+"new", content)
		})
	}
}

func TestCollectionWaitsForASlowImport(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		for index := range 10 { // one goroutine reads them
			l.writeFile(fmt.Sprint(index), generateBytes(index, 1000))
		}
		var collection sync.WaitGroup
		collection.Go(func() {
			time.Sleep(time.Second)
			MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{}))
		})
		defer collection.Wait()
		MustReturn(l.repository.ImportDirectory(t.Context(), l.directory, bkv.ImportOptions{AddProgress: func(int64) { time.Sleep(40 * time.Second) }}))
		ExpectValue(t, l.repository, bkv.Staged, "0", generateBytes(0, 1000))
	})
}

func TestConfigIsReloadedBesideAHungImport(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("hung", "1")
		resume := hangNextImport(t)
		ctx, cancel := context.WithCancel(t.Context())
		var service sync.WaitGroup
		service.Go(func() { l.job.Run(ctx) })
		defer service.Wait()
		defer cancel()
		defer resume()
		time.Sleep(time.Minute)
		l.directory = t.TempDir()
		l.writeFile("other", "2")
		l.writeConfig("", "")
		time.Sleep(time.Minute)
		l.expectValue("other", "2")
		resume()
		time.Sleep(time.Minute)
		if values := ReadAllValues(t, l.repository, "HEAD"); len(values) != 1 {
			t.Errorf("the branch has %q, expected only the file of the new directory", values)
		}
	})
}
