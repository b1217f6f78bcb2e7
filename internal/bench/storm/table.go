package storm

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/merge"
)

// Values of Options.TableRules.
const (
	rulesStored   = "stored"
	rulesExplicit = "explicit"
)

const (
	// tableKey has a row for each lab, with the number of that lab's earlier commits.
	tableKey   = "labs.csv"
	tableRules = `rule = [{pattern = "*.csv", merge = "csv", key = "lab", stable_rows = true}]`
)

func (b *build) getRulesPath() string { return b.environment.GetPath("rules.toml") }

// formatTable returns the table in which the row of each lab has the result of getCount.
func (b *build) formatTable(getCount func(labIndex int) int) string {
	var table strings.Builder
	table.WriteString("lab,commit_count\n")
	for index := range b.PusherCount {
		fmt.Fprintf(&table, "%s,%d\n", b.getLabName(index), getCount(index))
	}
	return table.String()
}

// createTable saves the table and its rules, from a client that has the head of the shared branch.
func (b *build) createTable(ctx context.Context, client *bench.Client) error {
	records := []bench.Record{{Key: tableKey, Value: b.formatTable(func(int) int { return 0 })}}
	if b.TableRules == rulesStored {
		records = append(records, bench.Record{Key: merge.RulesKey, Value: tableRules})
	} else if err := os.WriteFile(b.getRulesPath(), []byte(tableRules), 0o666); err != nil {
		return err
	}
	if err := client.Commit(ctx, "add the table", records...); err != nil {
		return err
	}
	_, err := client.Run(ctx, "push", "origin")
	return err
}

// commitOwnRow commits a change of the row of lab.
func commitOwnRow(ctx context.Context, lab *bench.Lab) error {
	table, err := lab.Run(ctx, "get", tableKey)
	if err != nil {
		return err
	}
	row := regexp.MustCompile("(?m)^" + regexp.QuoteMeta(lab.Name) + ",.*")
	edited := row.ReplaceAllLiteralString(string(table.Stdout), fmt.Sprintf("%s,%d", lab.Name, len(lab.Commits)))
	if err := lab.Commit(ctx, "edit the table", bench.Record{Key: tableKey, Value: edited}); err != nil {
		return err
	}
	lab.Head, err = lab.ResolveRevision(ctx, lab.Branch)
	lab.Commits = append(lab.Commits, lab.Head)
	return err
}

// checkTable requires that the merged table has the last edit of each lab.
func (b *build) checkTable(ctx context.Context) error {
	if _, err := b.labs[0].Run(ctx, "pull", "origin"); err != nil {
		return err
	}
	table, err := b.labs[0].Run(ctx, "get", tableKey)
	expected := b.formatTable(func(labIndex int) int { return len(b.labs[labIndex].Commits) - 1 })
	if err == nil && string(table.Stdout) != expected {
		return fmt.Errorf("data loss: %s is %.500q; expected %.500q", tableKey, table.Stdout, expected)
	}
	return err
}
