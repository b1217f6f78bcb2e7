package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// cellFlags holds the flags that select a part of a value.
type cellFlags struct {
	command          *cobra.Command
	location         bkv.CellLocation
	field, rulesPath string
}

var cellFlagNames = []string{"row", "column", "occurrence", "field", "rules"}

func addCellFlags(command *cobra.Command) *cellFlags {
	flags := &cellFlags{command: command}
	command.Flags().StringArrayVar(&flags.location.Row, "row", nil, "select the row whose key cell, or else number, is `R`; repeat it for each key column")
	command.Flags().StringVar(&flags.location.Column, "column", "", "select the column `C`")
	command.Flags().IntVar(&flags.location.Occurrence, "occurrence", 0, "select the `N`th of the rows with that key")
	command.Flags().StringVar(&flags.field, "field", "", "select the JSON field at `POINTER`, such as /limits/maximum")
	addRulesFlag(command, &flags.rulesPath)
	return flags
}

func (f *cellFlags) isSet() bool {
	return slices.ContainsFunc(cellFlagNames, f.command.Flags().Changed)
}

func (f *cellFlags) readQuery(key string) (query bkv.CellQuery, err error) {
	if query.Key, query.CellLocation = key, f.location; f.command.Flags().Changed("field") {
		query.Field = &f.field
	}
	query.Rules, err = readRules(f.rulesPath)
	return query, err
}

func newBlameCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "blame KEY [--row R] [--column C] [--at REV]",
		Short: "Show the commit that gave each cell, field or line its value",
		Example: `  bkv blame calibration/gains.csv --row ch7 --column gain
  bkv blame settings.json --field /limits --at v12
  bkv blame calibration/gains.csv --format csv > authors.csv`,
		Args:              acceptArguments(1, 1),
		ValidArgsFunction: a.completeArguments(completeKeys),
	}
	revision, cell, format := a.addRevisionFlag(command, "HEAD"), addCellFlags(command), addFormatFlag(command, "csv")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		query, err := cell.readQuery(args[0])
		if err != nil {
			return err
		}
		snapshot, err := repository.OpenSnapshot(ctx, string(*revision))
		if err != nil {
			return err
		}
		attributions, err := snapshot.Blame(ctx, query)
		if err != nil {
			return err
		}
		return a.printAttributions(attributions, format.isSet, func(next bkv.Attribution) string { return formatLocation(next.CellLocation) })
	})
	return command
}

// printCellLog is `log` for one cell or field.
func (a *app) printCellLog(ctx context.Context, repository *bkv.Repository, flags *logFlags, filter bkv.LogFilter, revisions []string) error {
	query, err := flags.cell.readQuery(flags.key)
	if err != nil {
		return err
	}
	filter.Key, filter.ExpectedCount = nil, 0
	changes, err := repository.LogCell(ctx, query, filter, revisions...)
	if err != nil {
		return err
	} else if len(changes) == 0 {
		a.printWarning(fmt.Sprintf("found no selected commit that changes that part of %q; `bkv blame` lists its cells and fields", flags.key))
	} else if flags.maxCount >= 0 {
		changes = changes[:min(len(changes), flags.maxCount)]
	}
	return a.printAttributions(changes, flags.format.isSet, func(bkv.Attribution) string { return "" })
}

// printAttributions prints a line for each of attributions. As text, the result of getLabel precedes the value.
func (a *app) printAttributions(attributions []bkv.Attribution, isCSV bool, getLabel func(bkv.Attribution) string) error {
	if isCSV {
		a.printText("commit,author,time,value,deleted,row,occurrence,column,field,line,message\n")
	}
	formatAuthor := func(next bkv.Attribution) string { return formatLine(getSubject(cmp.Or(next.Author, "(merge)"))) }
	authorWidth := 0
	for _, next := range attributions {
		authorWidth = max(authorWidth, len(formatAuthor(next)))
	}
	return printList(a, iterateSlice(attributions, nil), func(next bkv.Attribution) {
		if isCSV {
			var occurrence, line string
			if len(next.Row) > 0 {
				occurrence = fmt.Sprint(max(next.Occurrence, 1))
			} else if len(next.Lines) > 0 {
				line = fmt.Sprint(next.Lines[0])
			}
			a.printCSVRecord(next.Commit.String(), next.Author, formatCSVTime(next.Time), *cmp.Or(next.Value, new("")), fmt.Sprint(next.Value == nil),
				strings.Join(next.Row, "/"), occurrence, next.Column, *cmp.Or(next.Field, new("")), line, next.Message)
			return
		}
		text := formatElement(next.Value, next.Row != nil)
		if label := getLabel(next); label != "" {
			text = label + ": " + text
		}
		a.printf("%.12s  %s  %-*s  %s\n", next.Commit, next.Time.Local().Format(time.DateTime), authorWidth, formatAuthor(next), text)
	})
}
