// Package compression is the codec workload: it measures the sizes and speeds of the columnar codec
// on a corpus of real files.
package compression

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// Options configure Run.
type Options struct {
	// CorpusDirectory holds, as SET/COMMIT/KEY, the files that each commit of each set adds or changes.
	CorpusDirectory string
	SetPattern      string
	CutSizes        []int
	CPUTime         time.Duration
	RepeatCount     int
}

// reportRow is one line of a table.
type reportRow struct {
	// label holds the cells, separated by tabs, that have no mean.
	label string
	// figures holds NaN where there was nothing to measure.
	figures []float64
}

// Run prints one table for the replayed sets, and one for each of options.CutSizes.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if options.CPUTime <= 0 || slices.Min(append([]int{options.RepeatCount}, options.CutSizes...)) < 1 {
		return errors.New("--cpu-time, --repeats and --cut-sizes must be positive")
	}
	sets, err := bench.ListCorpusDirectories(options.CorpusDirectory, options.SetPattern)
	if err != nil {
		return err
	}
	var pushRows []reportRow
	cutRows := map[int][]reportRow{}
	for _, directory := range sets {
		set, err := readDataSet(directory)
		if err != nil {
			return err
		}
		row, err := measurePushes(ctx, environment, set, options)
		if err != nil {
			return fmt.Errorf("%s: %w", set.name, err)
		}
		pushRows = append(pushRows, row)
		for _, size := range options.CutSizes {
			pieces := slices.Collect(slices.Chunk(set.largestFile[:len(set.largestFile)/size*size], size))
			if len(pieces) == 0 {
				continue
			}
			result, err := measureCodec(ctx, pieces, options)
			if err != nil {
				return fmt.Errorf("%s in pieces of %d bytes: %w", set.name, size, err)
			}
			cutRows[size] = append(cutRows[size], result.formatRow(set.name))
		}
	}

	printTable(environment, "pushes", codecHeader+"\tbkv/git", pushRows)
	for _, size := range options.CutSizes {
		printTable(environment, fmt.Sprintf("pieces of %d bytes", size), codecHeader, cutRows[size])
	}
	return nil
}

// measurePushes measures the codec on set, and the growth of a server.
func measurePushes(
	ctx context.Context, environment *bench.Environment, set *dataSet, options Options,
) (reportRow, error) {
	result, err := measureCodec(ctx, set.blobs, options)
	if err != nil {
		return reportRow{}, err
	}
	gitSize, err := replayWithGit(ctx, environment, set)
	if err != nil {
		return reportRow{}, err
	}
	row := result.formatRow(set.name)
	serverGrowth, err := replayWithBKV(ctx, environment, set)
	row.figures = append(row.figures, float64(serverGrowth)/float64(gitSize))
	return row, err
}

func printTable(environment *bench.Environment, title, header string, rows []reportRow) {
	if len(rows) == 0 {
		return
	}
	writer := tabwriter.NewWriter(environment.Output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(writer, "%s\t%s\n", title, header)
	for _, row := range append(rows, computeGeometricMeans(rows)) {
		fmt.Fprint(writer, row.label)
		for _, figure := range row.figures {
			if figure < 10 {
				fmt.Fprintf(writer, "\t%.3f", figure)
			} else {
				fmt.Fprintf(writer, "\t%.0f", figure)
			}
		}
		fmt.Fprintln(writer)
	}
	fmt.Fprintln(writer)
	writer.Flush()
}

func computeGeometricMeans(rows []reportRow) reportRow {
	means := reportRow{label: "geometric mean\t\t\t\t"}
	for column := range rows[0].figures {
		var logSum, count float64
		for _, row := range rows {
			if figure := row.figures[column]; !math.IsNaN(figure) {
				logSum += math.Log(figure)
				count++
			}
		}
		means.figures = append(means.figures, math.Exp(logSum/count))
	}
	return means
}
