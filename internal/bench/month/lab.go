package month

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// lab is a clone with its watcher, the directory "runs" of its instrument, and the directory "instrument" for calibrations.
type lab struct {
	*bench.Client
	workload *workload
	name     string
	random   *rand.Rand
	watcher  *bench.Process
	// events are those of the watchers that have ended.
	events []event
	// peakSize is the largest size of the clone between two runs, and peakMemory the largest resident size of a watcher.
	peakSize, peakMemory, killCount int64
}

// event is a line of a watcher's log.
type event struct {
	Level      string `json:"level"`
	Message    string `json:"msg"`
	Error      string `json:"error"`
	DataBytes  int64  `json:"data_bytes"`
	FreedBytes int64  `json:"freed_bytes"`
}

func (l *lab) getPath(elements ...string) string {
	return filepath.Join(append([]string{filepath.Dir(l.Directory)}, elements...)...)
}

func (l *lab) formatConfig(indentation string) string {
	return indentation + strings.ReplaceAll(fmt.Sprintf(`max-size = %d
[[import]]
directory = "../runs"
prefix = "%s/"
exclude = ["*.tmp"]
append-only = ["*.log"]
min-age = "200ms"
[[export]]
branch = "approved"
prefix = "calibration/"
directory = "../instrument"`, l.workload.MaxSize, l.name), "\n", "\n"+indentation) + "\n"
}

func (l *lab) enroll(ctx context.Context) error {
	if err := os.MkdirAll(l.getPath("runs"), 0o777); err != nil {
		return err
	} else if _, err := l.Clone(ctx, l.workload.pair.RootURLs, "--branch", l.name, "--lazy"); err != nil {
		return err
	} else if err := os.WriteFile(filepath.Join(l.Directory, ".bkv", "watch.toml"), []byte(l.formatConfig("")), 0o666); err != nil {
		return err
	}
	if l.workload.HistoryCount > 0 { // a file that precedes the first scan is not known to be new
		_, err := l.Run(ctx, "pull", "origin", historyBranch)
		if err := errors.Join(err, l.writeRun(0)); err != nil {
			return err
		}
	}
	l.startWatcher(ctx)
	return nil
}

func (l *lab) startWatcher(ctx context.Context) {
	interval := l.workload.DayDuration / runsPerDay
	l.watcher = bench.StartProcess(l.NewCommand(context.WithoutCancel(ctx), "--json", "sync", "--watch", "--interval", interval.String()))
	l.workload.environment.AddCleanup(l.watcher.Stop)
}

// killWatcher fails if the watcher has exited by itself.
func (l *lab) killWatcher() error {
	if err := bench.CheckRunning(l.watcher); err != nil {
		return err
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", l.watcher.GetID())) // only Linux has it
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, _ = fmt.Sscan(field, &kibibytes)
	l.watcher.Stop()
	events, err := bench.DecodeJSONLines[event](l.watcher.Wait().Stdout)
	l.events, l.peakMemory = append(l.events, events...), max(l.peakMemory, kibibytes<<10)
	return errors.Join(err, os.WriteFile(l.getPath(fmt.Sprintf("watcher-%d.jsonl", l.killCount)), l.watcher.Wait().Stdout, 0o666)) // for --keep
}

// runInstrument writes the files of each run at a random time, and sometimes kills and restarts the watcher, as a service manager would.
func (l *lab) runInstrument(ctx context.Context, start time.Time) error {
	period := l.workload.DayDuration / runsPerDay
	for run := range l.workload.DayCount * runsPerDay {
		if err := bench.Sleep(ctx, time.Until(start.Add(time.Duration(run)*period+time.Duration(l.random.Int64N(int64(period)))))); err != nil {
			return err
		}
		if l.random.Float64() < killRate {
			if err := l.killWatcher(); err != nil {
				return err
			}
			l.killCount++
			l.startWatcher(ctx)
		}
		size, err := bench.MeasureDirectory(l.Directory)
		if l.peakSize = max(l.peakSize, size); err != nil {
			return err
		} else if err := l.writeRun(run); err != nil {
			return err
		}
	}
	return nil
}

// writeRun adds a binary file, and extends a log and a plain table. It rotates the log each week.
func (l *lab) writeRun(run int) error {
	data := make([]byte, 0, int(l.workload.Turnover*float64(l.workload.MaxSize))/(l.workload.DayCount*runsPerDay)+8)
	for len(data)+8 <= cap(data) {
		data = binary.LittleEndian.AppendUint64(data, l.random.Uint64())
	}
	temporaryPath, logPath := l.getPath("runs", "run.tmp"), l.getPath("runs", "instrument.log")
	err := errors.Join(os.WriteFile(temporaryPath, data, 0o666), os.Rename(temporaryPath, l.getPath("runs", fmt.Sprintf("run-%04d.bin", run))))
	if run > 0 && run%(7*runsPerDay) == 0 {
		err = errors.Join(err, os.Rename(logPath, l.getPath("runs", fmt.Sprintf("instrument-%04d.log", run))))
	}
	for _, path := range []string{logPath, l.getPath("runs", "summary.csv")} {
		file, openErr := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
		if openErr != nil {
			return openErr
		}
		_, writeErr := file.Write(append(bench.GenerateCSV(l.random, 600), '\n'))
		err = errors.Join(err, writeErr, file.Close())
	}
	return err
}

// checkSettled returns an error unless the watcher has nothing left to do.
func (l *lab) checkSettled(ctx context.Context) error {
	var status struct {
		IsSaved   bool `json:"saved"`
		IsHealthy bool `json:"watch_healthy"`
	}
	if err := bench.Sleep(ctx, l.workload.DayDuration/runsPerDay); err != nil { // the checks start processes
		return err
	}
	listing, listErr := l.Run(ctx, "--json", "ls")
	entries, decodeErr := bench.DecodeJSONLines[struct {
		Key  string `json:"key"`
		Size int64  `json:"size"`
	}](listing.Stdout)
	result, statusErr := l.Run(ctx, "--json", "status")
	calibration, readErr := os.ReadFile(l.getPath("instrument", "gain"))
	size, sizeErr := bench.MeasureDirectory(l.Directory)
	unimportedSize, runsErr := bench.MeasureDirectory(l.getPath("runs"))
	if err := errors.Join(bench.CheckRunning(l.watcher), listErr, decodeErr, statusErr, json.Unmarshal(result.Stdout, &status), readErr, sizeErr, runsErr); err != nil {
		return err
	}
	for _, entry := range entries {
		unimportedSize -= entry.Size
	}
	if unimportedSize != 0 || !status.IsSaved || !status.IsHealthy || size > l.workload.MaxSize || string(calibration) != l.workload.calibration {
		return fmt.Errorf("%s has not imported %d bytes, has a clone of %d bytes, the calibration %q, and the status %s",
			l.name, unimportedSize, size, calibration, result.Stdout)
	}
	return nil
}
