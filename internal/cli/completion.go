package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// maxCompletionScan is the number of keys that one completion reads at most.
const maxCompletionScan = 100_000

// completer returns candidates for an argument that starts with prefix. An error gives no candidates.
type completer func(ctx context.Context, repository *bkv.Repository, prefix string) []string

// completeArguments completes the first argument with first, and each later one with the optional later.
func (a *app) completeArguments(first completer, later ...completer) cobra.CompletionFunc {
	return func(command *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
		directive, complete := cobra.ShellCompDirectiveNoFileComp, first
		if len(args) > 0 {
			if len(later) == 0 {
				return nil, directive
			}
			complete = later[0]
		}
		repository, err := a.openRepository()
		if err != nil {
			return nil, directive
		}
		defer repository.Close()
		candidates := slices.DeleteFunc(complete(command.Context(), repository, prefix), func(candidate string) bool {
			// Some shells expand the candidates, so those with shell syntax are left out.
			return !strings.HasPrefix(candidate, prefix) || strings.ContainsFunc(candidate, isUnsafe) || strings.ContainsAny(candidate, "$`()<>;&|'\"\\")
		})
		if len(candidates) == 1 && strings.HasSuffix(candidates[0], "/") {
			directive |= cobra.ShellCompDirectiveNoSpace
		}
		return candidates, directive
	}
}

func completeRevisions(_ context.Context, repository *bkv.Repository, _ string) (names []string) {
	refs, _ := listAllRefs(repository)
	for _, ref := range refs {
		names = append(names, ref.Name)
	}
	return names
}

// completeKeys completes up to the next "/", like a path.
func completeKeys(ctx context.Context, repository *bkv.Repository, prefix string) (candidates []string) {
	snapshot, err := repository.OpenSnapshot(ctx, bkv.Staged)
	if err != nil {
		return nil
	}
	for entry, err := range limitCount(snapshot.List(ctx, prefix), maxCompletionScan) {
		if err != nil {
			return nil
		}
		candidate := entry.Key
		if index := strings.IndexByte(candidate[len(prefix):], '/'); index >= 0 {
			candidate = candidate[:len(prefix)+index+1]
		}
		candidates = append(candidates, candidate)
	}
	return slices.Compact(candidates)
}

func completeRemotes(_ context.Context, repository *bkv.Repository, _ string) (names []string) {
	remotes, _ := repository.ListRemotes()
	for _, remote := range remotes {
		names = append(names, remote.Name)
	}
	return names
}
