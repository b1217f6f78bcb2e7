package storm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/transport"
)

// FloorCommand is the first argument with which the running executable must call RunFloor.
const FloorCommand = "storm-floor"

const floorTimeout = 2 * time.Minute

// RunFloor is the whole of one floor process. args are a local file, a path on the servers, and the
// servers' URLs. It appends the file to every server concurrently, and retries without delay.
func RunFloor(args []string) error {
	if len(args) < 3 {
		return fmt.Errorf("usage: %s FILE PATH URL", FloorCommand)
	}
	payload, err := os.ReadFile(args[0])
	if err != nil {
		return err
	}
	var requestCount atomic.Int64
	var group errgroup.Group
	for _, serverURL := range args[2:] {
		group.Go(func() error {
			server, err := bench.OpenTransport(serverURL, os.Getenv)
			if err != nil {
				return err
			}
			return retryRequest(context.Background(), func(ctx context.Context) error {
				requestCount.Add(1)
				return server.Append(ctx, args[1], payload)
			})
		})
	}
	err = group.Wait()
	serverCount := len(args) - 2
	fmt.Printf("{\"request_count\":%d,\"retry_count\":%d,\"data_bytes\":%d}\n", requestCount.Load(), requestCount.Load()-int64(serverCount), len(payload)*serverCount)
	return err
}

// retryRequest repeats request while its error is transient, for at most floorTimeout.
func retryRequest(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, floorTimeout)
	defer cancel()
	for {
		err := request(ctx)
		if err == nil || ctx.Err() != nil || errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrNoSpace) ||
			errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
			return err
		}
		if errors.Is(err, transport.ErrNoConnection) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// getFloorDirectory returns the directory on the servers that receives this run's floor appends.
func (s *storm) getFloorDirectory() string {
	return fmt.Sprintf("floor-%x", bench.NewRandom(s.Seed, s.Prefix).Uint64())
}

func (s *storm) getFloorPath(round, index int) string {
	return fmt.Sprintf("%s/%d-%d", s.getFloorDirectory(), round, index)
}

func (s *storm) newFloorCommands(ctx context.Context, round int) ([]*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	commands := make([]*exec.Cmd, len(s.labs))
	for index, lab := range s.labs {
		args := append([]string{FloorCommand, lab.getPayloadPath(), s.getFloorPath(round, index)}, s.urls...)
		commands[index] = s.environment.NewCommand(ctx, executable, args...)
	}
	return commands, nil
}

// applyToServers sends request for each index below count to every server. An error that matches
// ignored means that an earlier attempt was applied.
func (s *storm) applyToServers(ctx context.Context, count int, ignored error, request func(context.Context, transport.Transport, int) error) error {
	return bench.RunParallel(ctx, len(s.urls), len(s.urls), func(ctx context.Context, serverIndex int) error {
		server, err := bench.OpenTransport(s.urls[serverIndex], s.environment.GetVariable)
		if err != nil {
			return err
		}
		defer server.Close()
		return bench.RunParallel(ctx, count, 64, func(ctx context.Context, index int) error {
			err := retryRequest(ctx, func(ctx context.Context) error { return request(ctx, server, index) })
			if errors.Is(err, ignored) {
				return nil
			}
			return err
		})
	})
}

func (s *storm) createFloorDirectory(ctx context.Context) error {
	return s.applyToServers(ctx, 1, fs.ErrExist, func(ctx context.Context, server transport.Transport, _ int) error {
		return server.Mkdir(ctx, s.getFloorDirectory())
	})
}

// deleteFloorFiles deletes the appends of all rounds, and their directory. It runs after the last
// round, because on some file systems a recent deletion slows the creation of files.
func (s *storm) deleteFloorFiles(ctx context.Context) error {
	err := s.applyToServers(ctx, s.RoundCount*len(s.labs), fs.ErrNotExist, func(ctx context.Context, server transport.Transport, index int) error {
		return server.Delete(ctx, s.getFloorPath(1+index/len(s.labs), index%len(s.labs)))
	})
	if err != nil {
		return err
	}
	return s.applyToServers(ctx, 1, fs.ErrNotExist, func(ctx context.Context, server transport.Transport, _ int) error {
		return server.Delete(ctx, s.getFloorDirectory())
	})
}
