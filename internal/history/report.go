package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

const maxPrintedViolations = 5

// Report checks operations, and prints their outcomes and the verdict on each promise. It returns an
// error if a promise was violated.
func Report(output io.Writer, operations []*Operation, options Options) error {
	printOutcomes(output, operations)
	verdict := Check(operations, options)
	for _, promise := range Promises {
		violations := slices.DeleteFunc(slices.Clone(verdict.Violations), func(violation Violation) bool { return violation.Promise != promise.Name })
		result := "ok"
		if len(violations) > 0 {
			result = fmt.Sprintf("FAILED %d", len(violations))
		} else if verdict.CheckCounts[promise.Name] == 0 {
			result = "untested"
		}
		fmt.Fprintf(output, "%-12s %-10s %8d checks  %s\n", promise.Name, result, verdict.CheckCounts[promise.Name], promise.Statement)
		for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
			fmt.Fprintf(output, "    %s\n", violation.Description)
		}
	}
	fmt.Fprintf(output, "summary operations=%d violations=%d\n", len(operations), len(verdict.Violations))
	if len(verdict.Violations) > 0 {
		return fmt.Errorf("the history has %d violations", len(verdict.Violations))
	}
	return nil
}

func printOutcomes(output io.Writer, operations []*Operation) {
	counts := map[Kind]map[string]int{}
	for _, operation := range operations {
		if counts[operation.Kind] == nil {
			counts[operation.Kind] = map[string]int{}
		}
		if operation.Fault != "" {
			counts[operation.Kind][operation.Fault]++
		}
		if operation.End.IsZero() {
			counts[operation.Kind]["unfinished"]++
		} else if operation.ExitCode != exitKilled && operation.Kind != KindConnection && operation.Kind != KindAgent {
			counts[operation.Kind][fmt.Sprint("exit", operation.ExitCode)]++
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%-12s", kind)
		for _, outcome := range slices.Sorted(maps.Keys(counts[kind])) {
			fmt.Fprintf(output, " %s=%d", outcome, counts[kind][outcome])
		}
		fmt.Fprintln(output)
	}
}
