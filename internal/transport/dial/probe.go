package dial

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// cleanupTimeout bounds the deletion of the files of a probe that has failed.
const cleanupTimeout = 3 * time.Second

// selfTester is a transport with its own test, which takes fewer round trips than runChecks and can
// send requests that the seven operations do not.
type selfTester interface {
	FindStorageDefect(ctx context.Context, firstFile, secondFile, directory string, onStart func()) (defect string, err error)
}

// Probe checks that the existing directory of client appends, truncates and creates directories as package
// transport requires. Unsafe storage is transport.ErrRejected, with the reason. Probe uses uniquely
// named files, deletes them, and is retried like any request of client.
func Probe(ctx context.Context, client *reliable.Client, directory string) error {
	var mutex sync.Mutex
	var remainingNames []string
	_, err := reliable.Run(ctx, client, reliable.Request{IsWrite: true}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, client.UseTransport(ctx, func(ctx context.Context, server transport.Transport) error {
			names, err := probeOnce(ctx, server, directory)
			mutex.Lock()
			defer mutex.Unlock()
			remainingNames = append(remainingNames, names...)
			return err
		})
	})
	if err != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
	}
	var deletions errgroup.Group
	for _, name := range remainingNames {
		deletions.Go(func() error { return client.Delete(ctx, name) })
	}
	if err = cmp.Or(err, deletions.Wait()); err != nil {
		return fmt.Errorf("probe the storage: %w", err)
	}
	return nil
}

// probeOnce makes one attempt, and returns the names of the paths that it may have left.
func probeOnce(ctx context.Context, server transport.Transport, directory string) (remainingNames []string, _ error) {
	// A request of a failed attempt may still be applied, so each attempt has its own names.
	prefix := path.Join(directory, ".bkv-probe-"+rand.Text())
	names := []string{prefix + ".append", prefix + ".truncate", prefix + ".directory"}
	if tester, isTester := server.(selfTester); isTester {
		defect, err := tester.FindStorageDefect(ctx, names[0], names[1], names[2], func() { remainingNames = names })
		if defect != "" {
			err = transport.NewUnsafeStorageError("%s", defect)
		}
		if err != nil {
			return remainingNames, err
		}
		return nil, nil
	}
	// Stat connects first, so that a failure to connect leaves nothing to delete.
	if _, err := server.Stat(ctx, "."); err != nil {
		return nil, err
	}
	return names, runChecks(ctx, server, names)
}

func runChecks(ctx context.Context, server transport.Transport, names []string) error {
	var group sync.WaitGroup
	var results [3]error
	group.Go(func() { results[0] = checkAppend(ctx, server, names[0]) })
	group.Go(func() { results[1] = checkTruncate(ctx, server, names[1]) })
	group.Go(func() { results[2] = checkMkdir(ctx, server, names[2]) })
	group.Wait()
	for _, err := range results {
		if reliable.IsDefinite(err) {
			return err
		}
	}
	return errors.Join(results[:]...)
}

func checkContent(ctx context.Context, server transport.Transport, name, expected, operation string) error {
	content, err := server.Read(ctx, name, 0, 64)
	if err == nil && !bytes.Equal(content, []byte(expected)) {
		return transport.NewUnsafeStorageError("after %s, a test file contains %q, expected %q", operation, content, expected)
	}
	return err
}

func checkAppend(ctx context.Context, server transport.Transport, name string) error {
	for _, piece := range []string{"AAAA", "B"} {
		if err := server.Append(ctx, name, []byte(piece)); err != nil {
			return err
		}
	}
	return checkContent(ctx, server, name, "AAAAB", "two appends")
}

func checkTruncate(ctx context.Context, server transport.Transport, name string) error {
	if err := server.Replace(ctx, name, []byte("ABCD")); err != nil {
		return err
	}
	if err := server.Truncate(ctx, name, 2); err != nil {
		return err
	}
	return checkContent(ctx, server, name, "AB", "a replace and a truncate")
}

func checkMkdir(ctx context.Context, server transport.Transport, name string) error {
	if err := server.Mkdir(ctx, name); err != nil {
		return err
	}
	err := server.Mkdir(ctx, name)
	if err == nil {
		return transport.NewUnsafeStorageError("mkdir succeeded on an existing directory")
	}
	return failure.Ignore(err, fs.ErrExist)
}
