package dial

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// probeTimeout bounds all attempts together, unless the context ends earlier.
	probeTimeout        = 30 * time.Second
	probeAttemptTimeout = 15 * time.Second
	// maxConnectAttempts ends a probe early when nothing listens at the address.
	maxConnectAttempts = 3
	cleanupTimeout     = 3 * time.Second
)

// selfTester is a transport with its own test, which takes fewer round trips than runChecks and can
// send requests that the seven operations do not.
type selfTester interface {
	FindStorageDefect(ctx context.Context, firstFile, secondFile, directory string, onStart func()) (defect string, err error)
}

// Probe checks that the existing directory at location appends, truncates and creates directories
// as package transport requires. Unsafe storage is transport.ErrRejected, with the reason. Probe
// uses uniquely named files, deletes them, and retries transient errors.
func Probe(ctx context.Context, location string, options transport.Options) error {
	server, err := Open(location, options)
	if err != nil {
		return err
	}
	defer server.Close()
	return ProbeTransport(ctx, server)
}

// ProbeTransport is Probe on the result of Open, whose connection then serves later requests too.
func ProbeTransport(ctx context.Context, server transport.Transport) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var createdNames []string
	err := retryTransient(ctx, func(ctx context.Context) error {
		// A request of a failed attempt may still be applied, so each attempt has its own names.
		prefix := ".bkv-probe-" + rand.Text()
		names := []string{prefix + ".append", prefix + ".truncate", prefix + ".directory"}
		earlierCount := len(createdNames)
		recordNames := func() { createdNames = append(createdNames, names...) }
		if tester, isTester := server.(selfTester); isTester {
			defect, err := tester.FindStorageDefect(ctx, names[0], names[1], names[2], recordNames)
			if defect != "" {
				return newUnsafeStorageError("%s", defect)
			} else if err == nil {
				createdNames = createdNames[:earlierCount]
			}
			return err
		}
		// Stat connects first, so that a failure to connect leaves nothing to delete.
		if _, err := server.Stat(ctx, "."); err != nil {
			return err
		}
		recordNames()
		return runChecks(ctx, server, names)
	})
	if err != nil {
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
	}
	if err = cmp.Or(err, deletePaths(ctx, server, createdNames)); err != nil {
		return fmt.Errorf("probe the storage: %w", err)
	}
	return nil
}

// retryTransient repeats attempt with jittered backoff until it succeeds or fails permanently.
func retryTransient(ctx context.Context, attempt func(context.Context) error) error {
	backoff := 50 * time.Millisecond
	for attemptCount := 1; ; attemptCount++ {
		attemptContext, cancel := context.WithTimeout(ctx, probeAttemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || isPermanent(err) || errors.Is(err, transport.ErrNoConnection) && attemptCount >= maxConnectAttempts {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w (last error: %w)", ctx.Err(), err)
		case <-time.After(mathrand.N(backoff)):
			backoff = min(2*backoff, time.Second)
		}
	}
}

func isPermanent(err error) bool {
	return errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrNoSpace) || errors.Is(err, fs.ErrNotExist)
}

func newUnsafeStorageError(format string, arguments ...any) error {
	return failure.Errorf(transport.ErrRejected, "this storage would lose data: %s; use OpenSSH or bkv-fileserver on a local disk of the server",
		fmt.Sprintf(format, arguments...))
}

func runChecks(ctx context.Context, server transport.Transport, names []string) error {
	var group sync.WaitGroup
	var results [3]error
	group.Go(func() { results[0] = checkAppend(ctx, server, names[0]) })
	group.Go(func() { results[1] = checkTruncate(ctx, server, names[1]) })
	group.Go(func() { results[2] = checkMkdir(ctx, server, names[2]) })
	group.Wait()
	for _, err := range results {
		if isPermanent(err) {
			return err
		}
	}
	return errors.Join(results[:]...)
}

func checkContent(ctx context.Context, server transport.Transport, name, expected, operation string) error {
	content, err := server.Read(ctx, name, 0, 64)
	if err == nil && !bytes.Equal(content, []byte(expected)) {
		return newUnsafeStorageError("after %s, a test file contains %q, expected %q", operation, content, expected)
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
		return newUnsafeStorageError("mkdir succeeded on an existing directory")
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func deletePaths(ctx context.Context, server transport.Transport, names []string) error {
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error {
			err := retryTransient(ctx, func(ctx context.Context) error { return server.Delete(ctx, name) })
			if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
