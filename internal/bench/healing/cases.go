package healing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/bench"
)

// DefaultCases are all cases. Those that need the data files of the pushes precede the fills, which write range files.
var DefaultCases = []string{"short-pack", "backup", "outage", "scrub", "scrub-near", "rsync", "fill", "fill-4", "rsync-near", "fill-near", "copy"}

var cases = map[string]func(*workload, context.Context) (measurement, error){
	"short-pack": (*workload).healShortPack,
	"backup":     (*workload).healBackup,
	"outage":     (*workload).healOutage,
	"scrub":      (*workload).scrubByLabs,
	"scrub-near": (*workload).scrubNear,
	"rsync":      func(w *workload, ctx context.Context) (measurement, error) { return w.fillByRsync(ctx, w.shell) },
	"rsync-near": func(w *workload, ctx context.Context) (measurement, error) { return w.fillByRsync(ctx, w.near) },
	"fill":       func(w *workload, ctx context.Context) (measurement, error) { return w.fill(ctx, w.urls, 1) },
	"fill-4":     func(w *workload, ctx context.Context) (measurement, error) { return w.fill(ctx, w.urls, 4) },
	"fill-near": func(w *workload, ctx context.Context) (measurement, error) {
		return w.fill(ctx, []string{w.roots[0], w.near.GetURL(w.roots[1])}, 1)
	},
	"copy": (*workload).copyRemote,
}

const (
	pollInterval = 250 * time.Millisecond
	caseTimeout  = 2 * time.Hour
)

// waitForSecond returns once the second server alone serves every generated branch at the head of the first.
func (w *workload) waitForSecond(ctx context.Context) error {
	listStored := func(root string) ([]bkv.RemoteRef, error) {
		listing, err := bkv.ListRemote(ctx, []string{root}, libraryOptions.Remote)
		return slices.DeleteFunc(listing.Branches, func(ref bkv.RemoteRef) bool { return !strings.HasPrefix(ref.Name, "stored/") }), err
	}
	expected, err := listStored(w.roots[0])
	for err == nil {
		if actual, err := listStored(w.roots[1]); err == nil && slices.Equal(actual, expected) {
			return nil
		}
		err = bench.Sleep(ctx, pollInterval)
	}
	return err
}

// runRepairs times clientCount concurrent repairs, until the second server is in service or window has passed.
func (w *workload) runRepairs(ctx context.Context, urls []string, clientCount int, window time.Duration, flags ...string) (result measurement, err error) {
	clients := make([]*bench.Client, clientCount)
	for index := range clients {
		if clients[index], err = w.newOperator(ctx, urls); err != nil {
			return result, err
		}
	}
	windowContext, cancel := context.WithTimeout(ctx, cmp.Or(window, caseTimeout))
	defer cancel()
	var peakBytes atomic.Int64
	result.start = time.Now()
	err = bench.RunParallel(windowContext, clientCount+1, clientCount+1, func(ctx context.Context, index int) error {
		if index == clientCount {
			defer func() { result.end = time.Now() }()
			return w.waitForSecond(ctx)
		}
		repair, peak := bench.RunWithPeakMemory(clients[index].NewCommand(ctx, append([]string{"repair", "origin", "--quick"}, flags...)...))
		if index == 0 {
			peakBytes.Store(peak)
		}
		return repair.Err()
	})
	if result.details = fmt.Sprintf("repair ended after %.1f s, with %d MiB", time.Since(result.start).Seconds(), peakBytes.Load()>>20); window > 0 && windowContext.Err() != nil {
		err = ctx.Err()
	}
	return result, err
}

// replaceSecond gives the second server the content of directory, or none if that does not exist.
func (w *workload) replaceSecond(ctx context.Context, directory string) error {
	previous := w.GetPath("previous")
	if err := errors.Join(os.MkdirAll(directory, 0o777), os.Rename(w.roots[1], previous), os.Rename(directory, w.roots[1])); err != nil {
		return err
	}
	return bench.WaitUntil(ctx, time.Minute, func() error { return os.RemoveAll(previous) })
}

// measurePacks returns the size of the files of the packs in a server's root.
func measurePacks(root string) (byteCount int64, _ error) {
	paths, _ := filepath.Glob(filepath.Join(root, "store-*", "packs")) // the pattern is valid
	for _, path := range paths {
		size, err := bench.MeasureDirectory(path)
		if byteCount += size; err != nil {
			return 0, err
		}
	}
	return byteCount, nil
}

// describeCopy adds the size of the packs in directory, and their rate, to result.
func (w *workload) describeCopy(result *measurement, directory string) error {
	var sizes [2]int64
	for index, root := range []string{w.roots[0], directory} {
		var err error
		if sizes[index], err = measurePacks(root); err != nil {
			return err
		}
	}
	rate := float64(min(sizes[0], sizes[1])) / result.end.Sub(result.start).Seconds()
	result.details = strings.TrimSuffix(fmt.Sprintf("%d of %d MB, %.1f MB/s, %.0f%% of the link; %s",
		sizes[1]/1e6, sizes[0]/1e6, rate/1e6, 100*rate/float64(w.Link.Bandwidth), result.details), "; ")
	return nil
}

// refillNear empties the second server, lets measure use its space, and fills it again without a timing.
func (w *workload) refillNear(ctx context.Context, measure func() (measurement, error)) (measurement, error) {
	if err := w.replaceSecond(ctx, w.GetPath("empty")); err != nil {
		return measurement{}, err
	}
	result, err := measure()
	if err = errors.Join(err, os.RemoveAll(w.GetPath("copy"))); err != nil {
		return result, err
	}
	return result, w.runOperator(ctx, w.roots, "repair origin --admit --quick")
}

func (w *workload) fill(ctx context.Context, urls []string, clientCount int) (measurement, error) {
	return w.refillNear(ctx, func() (measurement, error) {
		var flags []string
		if clientCount == 1 {
			flags = []string{"--admit"}
		} else if err := w.runOperator(ctx, w.roots, "repair origin --admit --start"); err != nil {
			return measurement{}, err
		}
		result, err := w.runRepairs(ctx, urls, clientCount, w.Window, flags...)
		return result, cmp.Or(err, w.describeCopy(&result, w.roots[1]))
	})
}

// timeCopy times a command that fills the directory "copy", for at most Window.
func (w *workload) timeCopy(ctx context.Context, isAllowed func(exitCode int) bool, program string, args ...string) (measurement, error) {
	windowContext, cancel := context.WithTimeout(ctx, cmp.Or(w.Window, caseTimeout))
	defer cancel()
	command := w.NewCommand(windowContext, program, args...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // rsync then ends its children
	process, peakBytes := bench.RunWithPeakMemory(command)
	if windowContext.Err() == nil && !isAllowed(process.ExitCode) {
		return measurement{}, process.Err()
	}
	result := measurement{start: process.Start, end: process.End, details: fmt.Sprintf("%d MiB", peakBytes>>20)}
	return result, w.describeCopy(&result, w.GetPath("copy"))
}

// fillByRsync copies the first server over one link, whereas a repair needs two.
func (w *workload) fillByRsync(ctx context.Context, server *bench.SSHServer) (measurement, error) {
	const exitVanished = 24 // a lab has deleted a temporary file
	host, port, _ := strings.Cut(server.GetAddress(), ":")
	shell := fmt.Sprintf("ssh -F /dev/null -o BatchMode=yes -o IdentitiesOnly=yes -p %s -i %s -o UserKnownHostsFile=%s", port, w.GetVariable("BKV_SSH_KEY"), w.GetVariable("BKV_KNOWN_HOSTS"))
	return w.refillNear(ctx, func() (measurement, error) {
		return w.timeCopy(ctx, func(exitCode int) bool { return exitCode == 0 || exitCode == exitVanished },
			"rsync", "-a", "--fsync", "-e", shell, w.roots[0]+"/", host+":"+w.GetPath("copy"))
	})
}

// copyRemote times `remote copy` to a third server, and then a repeat.
func (w *workload) copyRemote(ctx context.Context) (measurement, error) {
	return w.refillNear(ctx, func() (measurement, error) {
		url := w.shell.GetURL(w.GetPath("copy"))
		if _, err := w.RunBKV(ctx, "remote", "init", url); err != nil {
			return measurement{}, err
		}
		result, err := w.timeCopy(ctx, func(exitCode int) bool { return exitCode == 0 }, w.BKVPath, "remote", "copy", w.urls[0], url)
		if err == nil {
			_, err = w.RunBKV(ctx, "remote", "copy", w.roots[0], w.GetPath("copy"))
		}
		if err != nil {
			return result, err
		}
		repeat, err := w.RunBKV(ctx, "remote", "copy", w.urls[0], url)
		result.details += fmt.Sprintf("; a repeat takes %.1f s", repeat.GetDuration().Seconds())
		return result, cmp.Or(err, w.checkValues(ctx, w.GetPath("copy")))
	})
}

// healShortPack removes the end of the pack that a lab has written last, so that a push takes the server out of service.
func (w *workload) healShortPack(ctx context.Context) (measurement, error) {
	paths, _ := filepath.Glob(filepath.Join(w.roots[1], "store-*", "packs", "*", "*.data")) // the pattern is valid
	var newest os.FileInfo
	var newestPath string
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && (newest == nil || info.ModTime().After(newest.ModTime())) {
			newest, newestPath = info, path
		}
	}
	if newest == nil {
		return measurement{}, errors.New("the second server has no data file")
	}
	start := time.Now()
	if err := os.Truncate(newestPath, newest.Size()-bench.SmallValueSize/4); err != nil {
		return measurement{}, err
	}
	if err := bench.WaitUntil(ctx, time.Minute, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !slices.ContainsFunc(w.pushes, func(push bench.Result) bool { return push.ExitCode == bench.ExitPartial }) {
			return fmt.Errorf("no push has noticed that %s is short", newestPath)
		}
		return nil
	}); err != nil {
		return measurement{}, err
	}
	result, err := w.runRepairs(ctx, w.urls, 1, 0)
	result.start = start
	return result, err
}

// healBackup restores a backup that lacks LostMegabytes. Its packs are hard links, which saves the space of a third copy.
func (w *workload) healBackup(ctx context.Context) (measurement, error) {
	const script = `mkdir -p backup/store-$$ && cp -a "$0"/format backup/ && cp -a "$0"/store-*/state "$0"/store-*/heads "$0"/store-*/tags backup/store-$$/ &&
		cd "$0"/store-* && find packs -type f ! -name '.bkv-tmp-*' -exec cp -al --parents -t "$OLDPWD"/backup/store-$$ {} +`
	if err := bench.StartProcess(w.NewCommand(ctx, "sh", "-c", script, w.roots[1])).Wait().Err(); err != nil {
		return measurement{}, err
	}
	lostBytes, err := w.addStoredBranches(ctx, w.BranchCount, w.LostMegabytes)
	if err = cmp.Or(err, w.replaceSecond(ctx, w.GetPath("backup"))); err != nil {
		return measurement{}, err
	}
	result, err := w.runRepairs(ctx, w.urls, 1, 0, "--admit")
	result.details = fmt.Sprintf("%d MB were lost, which take the link %.1f s; %s", lostBytes/1e6, float64(lostBytes)/float64(w.Link.Bandwidth), result.details)
	return result, err
}

// healOutage leaves the copy of MissedPushes to the maintenance steps that the labs' pushes start.
func (w *workload) healOutage(ctx context.Context) (measurement, error) {
	w.far[1].Stop()
	template := branch{pushCount: max(1, w.MissedPushes/w.BranchCount), valueCount: bench.SmallValueCount, valueSize: bench.SmallValueSize}
	if _, err := w.addBranches(ctx, w.roots[:1], w.BranchCount, template); err != nil {
		return measurement{}, err
	}
	start := time.Now()
	err := cmp.Or(w.far[1].Restart(ctx), w.waitForSecond(ctx))
	return measurement{start, time.Now(), fmt.Sprintf("%d missed pushes", w.BranchCount*template.pushCount)}, err
}

// readScrubbedPercent returns the progress of the second server's pass.
func readScrubbedPercent(ctx context.Context, client *bench.Client) (int, error) {
	result, err := client.Run(ctx, "--json", "remote", "status", "origin")
	statuses, decodeErr := bench.DecodeJSONLines[struct{ Servers []bkv.ServerStatus }](result.Stdout)
	if len(statuses) != 1 || len(statuses[0].Servers) != 2 {
		return 0, errors.Join(err, decodeErr, errors.New("the status lacks the second server"))
	}
	return statuses[0].Servers[1].ScrubbedPercent, nil
}

// scrubByLabs lets each lab spend one day's limit on the second server, whose return to service has started a pass. The limit is
// lowered if the labs would otherwise hash more than half of the store.
func (w *workload) scrubByLabs(ctx context.Context) (measurement, error) {
	const defaultLimit, fleetSize, storeSize = 256 << 20, 600, 1.5e12
	limit := min(defaultLimit, w.Megabytes*1e6/w.LabCount/2)
	observer, err := w.newOperator(ctx, w.roots)
	if err == nil {
		_, err = w.refillNear(ctx, func() (measurement, error) { return measurement{}, nil })
	}
	if err != nil {
		return measurement{}, err
	}
	result, percent := measurement{start: time.Now(), end: time.Now()}, 0
	// The labs take turns, so the limits are spent once the pass has stood still for longer than one lab's turn.
	idleTimeout := 10*time.Second + bench.ConvertSeconds(float64(limit+w.Megabytes*1e6/100)/float64(w.Link.Bandwidth))
	err = w.runOperator(ctx, w.roots, fmt.Sprint("remote config origin scrub-bytes-per-day ", limit))
	for err == nil && time.Since(result.end) < idleTimeout {
		for _, lab := range w.labs {
			_, stepErr := lab.Run(ctx, "maintain", "origin", "--step")
			err = errors.Join(err, stepErr)
		}
		next, statusErr := readScrubbedPercent(ctx, observer)
		if err = errors.Join(err, statusErr); next != percent {
			percent, result.end = next, time.Now()
		}
	}
	hashedShare := float64(percent) / 100 * float64(w.Megabytes) * 1e6 / float64(limit*w.LabCount)
	result.details = fmt.Sprintf("%d daily limits of %d MB hash %d%% of one server, so %d labs would need %.0f days for two copies of 1.5 TB",
		w.LabCount, limit/1e6, percent, fleetSize, 2*storeSize/(fleetSize*defaultLimit*hashedShare))
	return result, errors.Join(err, w.runOperator(ctx, w.roots, "remote config origin scrub-bytes-per-day 0"))
}

// scrubNear times a whole pass over both servers from local paths. It must correct a changed byte.
func (w *workload) scrubNear(ctx context.Context) (measurement, error) {
	paths, _ := filepath.Glob(filepath.Join(w.roots[1], "store-*", "packs", "*", "*")) // the pattern is valid
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil && len(data) > storedValueCount*bench.StandardValueSize && !strings.HasSuffix(path, ".index") {
			data[bench.StandardValueSize]++
			if err := os.WriteFile(path, data, 0o666); err != nil {
				return measurement{}, err
			}
			break
		}
	}
	start := time.Now()
	err := w.runOperator(ctx, w.roots, "repair origin")
	return measurement{start, time.Now(), fmt.Sprintf("%.0f MB/s for each server", float64(w.Megabytes)/time.Since(start).Seconds())}, err
}
