package heal

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/docker/go-units"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transfer/push"
)

// defaultSettings has every setting of a remote. Each is a number of bytes.
var defaultSettings = map[string]int64{push.MaxSizeSetting: push.DefaultMaxSize, ScrubLimitSetting: defaultScrubLimit}

// Configure implements backend.Administrator.
func (h *Healer) Configure(ctx context.Context, name, value string) (settings map[string]string, _ error) {
	if _, isKnown := defaultSettings[name]; name != "" && !isKnown {
		return nil, failure.Errorf(failure.ErrInvalid, "a remote has no setting %q; expected one of %q", name, slices.Sorted(maps.Keys(defaultSettings)))
	} else if size, err := units.RAMInBytes(value); value != "" && (err != nil || size < 0 || len(value) > 32) {
		return nil, failure.Errorf(failure.ErrInvalid, "%s is %.40q; expected a number of bytes, such as 500M", name, value)
	}
	t, err := h.runTask(ctx, func(ctx context.Context, t *task) error {
		if value == "" || len(t.ListUsable()) == 0 || t.GetSnapshot().Settings[name] == value {
			return nil
		}
		return t.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
			next.Settings[name] = value
			return nil
		})
	})
	settings = map[string]string{}
	for name, size := range defaultSettings {
		settings[name] = fmt.Sprintf("%dM", size>>20)
	}
	maps.Copy(settings, t.GetSnapshot().Settings)
	_, err = t.finish(ctx, err, "reached")
	return settings, err
}
