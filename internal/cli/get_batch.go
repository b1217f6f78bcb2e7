package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/jsonl"
)

// runGetBatch writes a JSON Lines record for each key on stdin. Each key ends with terminator.
func (a *app) runGetBatch(ctx context.Context, snapshot *bkv.Snapshot, terminator byte) error {
	var keyCount, missingCount int
	var firstMissingKey string
	for keys, err := range jsonl.ReadKeys(a.stdin, terminator) {
		if err != nil {
			return err
		}
		missingKeys, err := snapshot.ExportKeys(ctx, a.stdout, keys)
		if err := errors.Join(err, a.stdout.Flush()); err != nil {
			return err
		}
		if missingCount == 0 && len(missingKeys) > 0 {
			firstMissingKey = missingKeys[0]
		}
		keyCount += len(keys)
		missingCount += len(missingKeys)
	}
	if missingCount == 0 {
		return nil
	}
	message := fmt.Sprintf("%d of %s not found, first %q", missingCount, formatCount(keyCount, "key"), firstMissingKey)
	if strings.Trim(firstMissingKey, " \t\"'") != firstMissingKey || strings.Contains(firstMissingKey, "\r") {
		message += "; spaces, quotes and a CR without LF are part of the key"
	}
	return failure.Errorf(bkv.ErrKeyNotFound, "%s", message)
}
