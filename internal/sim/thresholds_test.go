package sim

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
)

// lowThresholds has, by field of backend.Sizes, the values at which a schedule's few refs and pushes exceed that threshold.
var lowThresholds = map[string][]int64{
	"RollbackReplay":      {1, 4000},
	"ReturnHash":          {1, 16 << 10},
	"StatusMoveCount":     {1, 4},
	"QuickStatusRefCount": {1, 4},
	"EveryPassRefCount":   {1, 3},
	"SweptItemCount":      {1, 3},
	"StepNoteCount":       {1, 8},
	"StepWitnesses":       {128, 512},
	"StatusWitnesses":     {128, 512},
	"DirectoryBatchCount": {2, 8},
	"ComparedMoveCount":   {1, 2},
	"WindowMoveCount":     {1, 4},
	"ScannedMoveCount":    {1, 2},
	"WalkMoveCount":       {1, 4},
	"InventoryMoveCount":  {1, 2},
	"HashBatch":           {8 << 10, 32 << 10},
	"CopyWithoutLease":    {1, 2 << 10},
	"AncestryObjectCount": {1, 30},
	"AncestryLagCount":    {1, 3},
	"AncestryCommitCount": {1, 4},
	"FirstWindow":         {1, 2 << 10},
	"PreparedRefCount":    {1, 2},
	"MarkBatchCount":      {1, 3},
	"ScrubBytesPerSecond": {10},
	"MaxStepDuration":     {int64(100 * time.Millisecond), int64(time.Second)},
}

// drawnElsewhere are the fields of backend.Sizes that setUpSchedule and newOptions draw.
var drawnElsewhere = map[string]bool{"Part": true, "Pack": true, "EagerHistory": true, "ReadBack": true, "Reserve": true}

// drawThresholds lowers none of the thresholds of a large remote, some, or all. Its random numbers are not those of the schedule, so
// the flag -omit changes nothing else about a seed.
func (w *world) drawThresholds() {
	random := rand.New(rand.NewPCG(w.seed, 1))
	lowRate := []float64{0, 0.3, 0.7, 1}[random.IntN(4)]
	sizes := reflect.ValueOf(&w.sizes).Elem()
	for index := range sizes.NumField() {
		name := sizes.Type().Field(index).Name
		if values := lowThresholds[name]; len(values) > 0 {
			value, isLow := values[random.IntN(len(values))], random.Float64() < lowRate
			if isLow && !isOmittedByFlag(name) && !isOmittedByFlag("thresholds") {
				sizes.Field(index).SetInt(value)
				w.countEvent("threshold: " + name)
			}
		}
	}
	if w.sizes.MaxStepDuration > 0 { // A pass that takes many steps also has a long pause.
		w.sizes.ScrubBytesPerSecond = lowThresholds["ScrubBytesPerSecond"][0]
	}
	w.lacksMarkFeature = random.IntN(4) == 0 && !isOmittedByFlag("old-remote")
	w.printTrace("sizes: %+v", w.sizes)
}

// waitForDuePasses lets the pauses of the scrub end, which on a large remote take up to a week.
func (w *world) waitForDuePasses() {
	if w.sizes.ScrubBytesPerSecond > 0 || w.sizes.EveryPassRefCount > 0 {
		w.runForDays(7)
	}
	w.runFor(w.lockTimeout + time.Minute)
}

func TestSchedulesDrawEveryThreshold(t *testing.T) {
	for field := range reflect.TypeFor[backend.Sizes]().Fields() {
		if len(lowThresholds[field.Name]) == 0 && !drawnElsewhere[field.Name] {
			t.Errorf("lowThresholds has no values for Sizes.%s, so no schedule runs the code above that threshold", field.Name)
		}
	}
}
