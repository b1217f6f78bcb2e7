package bench

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"time"
)

const cpuLogInterval = 100 * time.Millisecond

// cpuReading is one line of a CPU log: the cumulative busy time of a machine's processors.
type cpuReading struct {
	Time       time.Time `json:"time"`
	CPUSeconds float64   `json:"cpu_seconds"`
}

// WriteCPULog writes a cpuReading of this machine at each cpuLogInterval, and a last one once ctx is done.
func WriteCPULog(ctx context.Context, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		isLast := ctx.Err() != nil
		cpuTime, err := ReadMachineCPUTime()
		if err != nil {
			return err
		}
		err = json.NewEncoder(file).Encode(cpuReading{Time: time.Now(), CPUSeconds: cpuTime.Seconds()})
		if err != nil || isLast {
			return err
		}
		_ = Sleep(ctx, cpuLogInterval) // The next iteration handles cancellation.
	}
}

// CPULog is the content of a file that WriteCPULog wrote.
type CPULog []cpuReading

// ReadCPULog decodes the file at path.
func ReadCPULog(path string) (CPULog, error) { return ReadResults[cpuReading](path) }

// GetCPUSeconds returns the busy time from start to end, if the log covers that interval.
func (l CPULog) GetCPUSeconds(start, end time.Time) (seconds float64, isCovered bool) {
	compareTime := func(reading cpuReading, target time.Time) int { return reading.Time.Compare(target) }
	startIndex, _ := slices.BinarySearchFunc(l, start, compareTime)
	endIndex, _ := slices.BinarySearchFunc(l, end, compareTime)
	if startIndex == 0 || endIndex == len(l) {
		return 0, false
	}
	return l[endIndex].CPUSeconds - l[startIndex-1].CPUSeconds, true
}
