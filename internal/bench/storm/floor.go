package storm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/transport"
)

// FloorCommand is the first argument with which the running executable must call RunFloor.
const FloorCommand = "storm-floor"

const (
	floorTimeout = 2 * time.Minute
	// A warm floor is timed until floorEndEvent, and exits floorLingerDuration later.
	floorEndEvent       = "floor appended"
	floorLingerDuration = 2 * time.Second
)

// The first argument of RunFloor.
const (
	floorCold = "cold"
	floorWarm = "warm"
)

// RunFloor is the whole of one floor process. args are floorCold or floorWarm, a local file, a path on the
// servers, and the servers' URLs. It appends the file to every server concurrently, and retries without
// delay. Before the gate, a warm process makes an untimed append, which grows the TCP windows as an earlier push does.
func RunFloor(args []string) error {
	if len(args) < 4 {
		return fmt.Errorf("usage: %s cold|warm FILE PATH URL", FloorCommand)
	}
	mode, payloadPath, remotePath, urls := args[0], args[1], args[2], args[3:]
	servers, err := openTransports(urls, os.Getenv)
	if err != nil {
		return err
	}
	if mode == floorWarm {
		if _, err := appendPayload(servers, payloadPath, remotePath); err != nil {
			return err
		}
		if err := waitAtGate(); err != nil {
			return err
		}
	}
	report, err := appendPayload(servers, payloadPath, remotePath)
	if mode == floorWarm { // An agent's connections outlive a push, and ending a session costs sshd more than the append.
		slog.New(slog.NewJSONHandler(os.Stderr, nil)).Info(floorEndEvent)
		time.Sleep(floorLingerDuration)
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}

// appendPayload appends a local file to each of servers, with the packets and the window of a push.
func appendPayload(servers []transport.Transport, payloadPath, remotePath string) (bench.Report, error) {
	payload, err := os.ReadFile(payloadPath)
	if err != nil {
		return bench.Report{}, err
	}
	request := transport.Request{
		Operation: transport.OperationAppend, Path: remotePath, Data: payload,
		IsBulk: true, BytesPerSecond: bench.GetStandardLink().Bandwidth, WindowSize: upload.GetWindowSize(len(payload)),
	}
	var requestCount atomic.Int64
	err = sendToServers(context.Background(), servers, func(ctx context.Context, server transport.Transport) error {
		requestCount.Add(1)
		_, err := transport.SendPipeline(ctx, server, []transport.Request{request})
		return err
	})
	return bench.Report{
		RequestCount: requestCount.Load(), RetryCount: requestCount.Load() - int64(len(servers)),
		DataBytes: int64(len(payload) * len(servers)),
	}, err
}

// openTransports performs no I/O: each transport connects on first use.
func openTransports(urls []string, getVariable func(name string) string) ([]transport.Transport, error) {
	var servers []transport.Transport
	for _, url := range urls {
		server, err := bench.OpenTransport(url, getVariable)
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	return servers, nil
}

type serverRequest func(ctx context.Context, server transport.Transport) error

// sendToServers sends request to all servers concurrently, with retries.
func sendToServers(ctx context.Context, servers []transport.Transport, request serverRequest) error {
	return bench.RunParallel(ctx, len(servers), len(servers), func(ctx context.Context, index int) error {
		return retryRequest(ctx, func(ctx context.Context) error { return request(ctx, servers[index]) })
	})
}

// retryRequest repeats request while its error is transient, for at most floorTimeout.
func retryRequest(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, floorTimeout)
	defer cancel()
	for {
		err := request(ctx)
		if err == nil || ctx.Err() != nil || errors.Is(err, transport.ErrRejected) ||
			errors.Is(err, transport.ErrNoSpace) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
			return err
		}
		if errors.Is(err, transport.ErrNoConnection) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// floor is a program that sends the stored bytes of each push as one synced append, with no protocol.
// Each pusher appends to its own file, as it does to its own pack.
type floor struct {
	*storm
	executable string
}

// getRemoteDirectory returns the directory on the servers that receives this run's appends.
func (f *floor) getRemoteDirectory() string {
	return fmt.Sprintf("floor-%x", bench.NewRandom(f.Seed, f.Prefix).Uint64())
}

func (f *floor) getRemotePath(index int) string {
	return fmt.Sprintf("%s/%d", f.getRemoteDirectory(), index)
}

func (f *floor) getPayloadPath(index int) string {
	return f.environment.GetPath(phaseFloor, fmt.Sprint(index))
}

// sendUntimed sends request to every server, on connections that it then closes.
func (f *floor) sendUntimed(ctx context.Context, request serverRequest) error {
	servers, err := openTransports(f.URLs, f.environment.GetVariable)
	if err != nil {
		return err
	}
	for _, server := range servers {
		defer server.Close()
	}
	return sendToServers(ctx, servers, request)
}

func (f *floor) createClients(ctx context.Context) (err error) {
	if f.executable, err = os.Executable(); err != nil {
		return err
	}
	if err := os.Mkdir(f.environment.GetPath(phaseFloor), 0o777); err != nil {
		return err
	}
	return f.sendUntimed(ctx, func(ctx context.Context, server transport.Transport) error {
		return failure.Ignore(server.Mkdir(ctx, f.getRemoteDirectory()), fs.ErrExist)
	})
}

func (f *floor) runRound(ctx context.Context, round int) error {
	err := f.runForEachPusher(ctx, func(_ context.Context, index int) error {
		payload, err := os.Create(f.getPayloadPath(index))
		if err != nil {
			return err
		}
		_, err = f.getBatch(round, false).WriteStoredValues(payload, f.getLabName(index))
		return errors.Join(err, payload.Close())
	})
	if err != nil {
		return err
	}
	newCommand := func(index int) *exec.Cmd { return f.newAppendCommand(ctx, index) }
	_, err = f.timePhase(ctx, phase{round: round, name: phaseFloor, newCommand: newCommand})
	return err
}

func (f *floor) newAppendCommand(ctx context.Context, index int) *exec.Cmd {
	newCommand := func(mode string) *exec.Cmd {
		args := append([]string{FloorCommand, mode, f.getPayloadPath(index), f.getRemotePath(index)}, f.URLs...)
		return f.environment.NewCommand(ctx, f.executable, args...)
	}
	if f.Warm {
		return newCommand(floorWarm)
	}
	return addGateWait(newCommand(floorCold))
}

// finishRun deletes the appended files and their directory.
func (f *floor) finishRun(ctx context.Context) error {
	return f.sendUntimed(ctx, func(ctx context.Context, server transport.Transport) error {
		deletePath := func(ctx context.Context, remotePath string) error {
			err := retryRequest(ctx, func(ctx context.Context) error { return server.Delete(ctx, remotePath) })
			return failure.Ignore(err, fs.ErrNotExist)
		}
		err := f.runForEachPusher(ctx, func(ctx context.Context, index int) error {
			return deletePath(ctx, f.getRemotePath(index))
		})
		if err != nil {
			return err
		}
		return deletePath(ctx, f.getRemoteDirectory())
	})
}
