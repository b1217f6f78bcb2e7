package healing

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// formatPhases returns a table of the healing phases that have begun in trace, the output of BKV_TRACE, before end. Each event has the
// cumulative counters of its session, and a phase lasts until the next event.
func formatPhases(trace []byte, end time.Time) string {
	type event struct {
		Time     time.Time
		Phase    string
		Counters map[string]float64
	}
	var previous event
	var names []string
	totals, columns := map[string]map[string]float64{}, map[string]bool{}
	for line := range bytes.Lines(trace) {
		var next event
		if json.Unmarshal(line, &next) != nil || next.Phase == "" {
			continue
		} else if previous.Time.After(end) {
			break
		} else if previous.Phase != "" {
			if totals[previous.Phase] == nil {
				totals[previous.Phase], names = map[string]float64{}, append(names, previous.Phase)
			}
			total := totals[previous.Phase]
			total["count"]++
			total["seconds"] += next.Time.Sub(previous.Time).Seconds()
			for name, value := range next.Counters {
				columns[name], total[name] = true, total[name]+max(value-previous.Counters[name], 0)
			}
		}
		previous = next
	}
	var table strings.Builder
	writer, counterNames := tabwriter.NewWriter(&table, 0, 0, 2, ' ', tabwriter.AlignRight), slices.Sorted(maps.Keys(columns))
	fmt.Fprintf(writer, "phase\tcount\tseconds\t%s\t\n", strings.Join(counterNames, "\t"))
	for _, name := range names {
		fmt.Fprintf(writer, "%s\t%.0f\t%.1f\t", name, totals[name]["count"], totals[name]["seconds"])
		for _, column := range counterNames {
			fmt.Fprintf(writer, "%.0f\t", totals[name][column])
		}
		fmt.Fprintln(writer)
	}
	_ = writer.Flush() // A strings.Builder does not fail.
	return table.String()
}
