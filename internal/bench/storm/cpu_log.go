package storm

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const cpuLogInterval = 100 * time.Millisecond

// cpuReading is one line of a CPU log: the cumulative busy time of a machine's processors.
type cpuReading struct {
	Time       time.Time `json:"time"`
	CPUSeconds float64   `json:"cpu_seconds"`
}

// writeCPULog writes a cpuReading of this machine at each cpuLogInterval, and a last one once ctx is done.
func writeCPULog(ctx context.Context, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		isLast := ctx.Err() != nil
		cpuTime, err := bench.ReadMachineCPUTime()
		if err != nil {
			return err
		}
		err = json.NewEncoder(file).Encode(cpuReading{Time: time.Now(), CPUSeconds: cpuTime.Seconds()})
		if err != nil || isLast {
			return err
		}
		_ = bench.Sleep(ctx, cpuLogInterval) // The next iteration handles cancellation.
	}
}

// applyCPULog adds to each of phases the CPU time that the log at path shows from its release to its last exit.
func applyCPULog(path string, phases [][]Sample) error {
	readings, err := readResults[cpuReading](path)
	if err != nil {
		return err
	}
	compareTime := func(reading cpuReading, target time.Time) int { return reading.Time.Compare(target) }
	for _, samples := range phases {
		start, _, end := getPhaseTimes(samples)
		startIndex, _ := slices.BinarySearchFunc(readings, start, compareTime)
		endIndex, _ := slices.BinarySearchFunc(readings, end, compareTime)
		if startIndex == 0 || endIndex == len(readings) {
			return fmt.Errorf("%s does not cover phase %s of round %d", path, samples[0].Phase, samples[0].Round)
		}
		addServerCPUTime(samples, readings[endIndex].CPUSeconds-readings[startIndex-1].CPUSeconds)
	}
	return nil
}
