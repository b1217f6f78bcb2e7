package cli

import (
	"context"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// levelEntry is a line of `ls --delimiter`.
type levelEntry struct {
	Key  string   `json:"key"`
	Size int64    `json:"size"`
	Hash bkv.Hash `json:"hash,omitzero"`
	// IsPrefix is set if Key stands for all selected keys that start with it.
	IsPrefix bool `json:"is_prefix,omitempty"`
}

// collapseLevel yields entries, which start with prefix, with one levelEntry for all those in each directory below prefix.
func collapseLevel(entries iter.Seq2[bkv.Entry, error], prefix string) iter.Seq2[levelEntry, error] {
	return func(yield func(levelEntry, error) bool) {
		var previous levelEntry
		for entry, err := range entries {
			next := levelEntry{Key: entry.Key, Size: entry.Size, Hash: entry.Hash}
			if name, _, isPrefix := strings.Cut(strings.TrimPrefix(entry.Key, prefix), "/"); isPrefix {
				next = levelEntry{Key: prefix + name + "/", IsPrefix: true}
			}
			if (err != nil || next != previous) && !yield(next, err) {
				return
			}
			previous = next
		}
	}
}

func newDiskUsageCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "du [PREFIX] [--depth N] [--at REV]",
		Short: "Count the keys and bytes under each prefix",
		Long: `Count the keys and the bytes of their values in each directory under PREFIX, and last in PREFIX itself.
The sizes are those of an export, before compression and deduplication.`,
		Example: `  bkv du lab/
  bkv du lab/ --changed-since 'origin/main@{1 week ago}' --at origin/main`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeKeys),
	}
	depth := command.Flags().Uint16P("depth", "d", 1, "list the directories at most `N` levels below PREFIX")
	a.addChangedSinceFlag(command)
	command.RunE = a.withSnapshot(command, func(ctx context.Context, snapshot *bkv.Snapshot, args []string) error {
		prefix := getArgument(args, 0, "")
		if !a.expectsEmptySelection {
			a.warnOfUnmatchedPrefixes(ctx, args, snapshot)
		}
		return printList(a, snapshot.MeasureUsage(ctx, prefix, int(*depth)), func(usage bkv.PrefixUsage) {
			name := a.formatKey(usage.Prefix)
			if usage.Prefix == prefix {
				name = strings.TrimLeft(name+" (total)", " ")
			}
			a.printf("%10s  %13s  %s\n", formatBytes(usage.Bytes), formatCount(usage.KeyCount, "key"), name)
		})
	})
	return command
}
