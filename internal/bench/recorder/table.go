package recorder

import (
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// All clients edit one table on the shared branch, each in its own row, and a stored rule merges it.
// The record treats each row as a key, so the checker needs no merge implementation.
const (
	tableKey    = "table.csv"
	tableHeader = "client,value\n"
	rulesKey    = ".bkv-merge.toml"
	rules       = "[[rule]]\npattern = \"" + tableKey + "\"\nmerge = \"csv\"\nkey = \"client\"\n"
)

// addDigests adds the digest of record to content: for the table, one for each line.
func addDigests(content map[string]string, record bench.Record) {
	if record.Key != tableKey {
		content[record.Key] = history.DigestValue(record.Value)
		return
	}
	for line := range strings.Lines(record.Value) {
		content[getRowKey(line)] += history.DigestValue(line) // a duplicate row matches no write
	}
}

func getRowKey(line string) string {
	name, _, _ := strings.Cut(line, ",")
	return tableKey + "#" + name
}

// commitRowAndSync writes a new, unique value to this client's row.
func (c *client) commitRowAndSync(ctx context.Context) error {
	if err := c.switchBranch(ctx, sharedBranch); err != nil {
		return err
	}
	table, err := c.runRequired(ctx, history.KindLocal, "get", tableKey)
	if err != nil {
		return err
	}
	row, lines := c.name+","+c.recorder.generateName()+"\n", slices.Collect(strings.Lines(string(table.Stdout)))
	if index := slices.IndexFunc(lines, func(line string) bool { return getRowKey(line) == getRowKey(row) }); index >= 0 {
		lines[index] = row
	} else {
		lines = append(lines, row)
	}
	records := []bench.Record{{Key: tableKey, Value: strings.Join(lines, "")}}
	if err := c.commitRecords(ctx, records, map[string]string{getRowKey(row): history.DigestValue(row)}); err != nil {
		return err
	}
	return c.sync(ctx)
}

// commitRules commits the rules and the empty table.
func (c *client) commitRules(ctx context.Context) error {
	records, edits := []bench.Record{{Key: rulesKey, Value: rules}, {Key: tableKey, Value: tableHeader}}, map[string]string{}
	for _, record := range records {
		addDigests(edits, record)
	}
	return c.commitRecords(ctx, records, edits)
}
