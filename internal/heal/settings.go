package heal

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transfer/push"
)

// defaultSettings has every setting of a remote. Each is a number of bytes, and the free space may be a percentage.
var defaultSettings = map[string]string{
	push.MaxSizeSetting: fmt.Sprintf("%dM", push.DefaultMaxSize>>20), push.MinFreeSetting: push.DefaultMinFree,
	ScrubLimitSetting: fmt.Sprintf("%dM", defaultScrubLimit>>20),
}

// Configure implements backend.Administrator.
func (h *Healer) Configure(ctx context.Context, name, value string) (settings map[string]string, _ error) {
	if _, isKnown := defaultSettings[name]; name != "" && !isKnown {
		return nil, failure.Errorf(failure.ErrInvalid, "a remote has no setting %q; expected one of %q", name, slices.Sorted(maps.Keys(defaultSettings)))
	} else if _, isValid := push.ParseMinFree(value, 0); value != "" &&
		(!isValid || len(value) > 32 || (strings.HasSuffix(value, "%") && name != push.MinFreeSetting)) {
		return nil, failure.Errorf(failure.ErrInvalid, "%s is %.40q; expected a number of bytes, such as 500M", name, value)
	}
	t, err := h.runTask(ctx, func(ctx context.Context, t *task) error {
		if value == "" || len(t.session.ListUsable()) == 0 || t.session.GetSnapshot().Settings[name] == value {
			return nil
		}
		return t.session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
			next.Settings[name] = value
			return nil
		})
	})
	if err == nil && value != "" {
		t.session.StoreSettings()
	}
	settings = maps.Clone(defaultSettings)
	maps.Copy(settings, t.session.GetSnapshot().Settings)
	_, err = t.finish(ctx, err, "reached")
	return settings, err
}
