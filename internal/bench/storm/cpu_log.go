package storm

import (
	"fmt"

	"github.com/cuvela/bkv/internal/bench"
)

// applyCPULog adds to each of phases the CPU time that the log at path shows from its release to its last exit.
func applyCPULog(path string, phases [][]Sample) error {
	log, err := bench.ReadCPULog(path)
	if err != nil {
		return err
	}
	for _, samples := range phases {
		start, _, end := getPhaseTimes(samples)
		seconds, isCovered := log.GetCPUSeconds(start, end)
		if !isCovered {
			return fmt.Errorf("%s does not cover phase %s of round %d", path, samples[0].Phase, samples[0].Round)
		}
		addServerCPUTime(samples, seconds)
	}
	return nil
}
