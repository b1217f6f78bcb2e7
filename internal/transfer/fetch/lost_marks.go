package fetch

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// maxNamedRefCount bounds the refs that the warning of lost pushes names.
const maxNamedRefCount = 10

// startLostMarkRead reads the lost marks beside the other requests of r, if the snapshot shows that there may be any. A failure gives
// none, since the heads do not depend on them.
func (r *reading) startLostMarkRead(ctx context.Context) (wait func() []commitlog.Mark) {
	var lost []commitlog.Mark
	var read sync.WaitGroup
	if r.MayHaveLostMarks() {
		read.Go(func() {
			_ = r.GetPrimary().RunMonitored(ctx, func(ctx context.Context, m *replica.Member) (err error) {
				lost, err = m.Files.ReadLostMarks(ctx)
				return err
			})
		})
	}
	return func() []commitlog.Mark {
		read.Wait()
		return lost
	}
}

// warnOfLostMarks names the selected refs of lost, unless the clone sees that the head has been restored.
func (r *reading) warnOfLostMarks(ctx context.Context, lost []commitlog.Mark) {
	var names []string
	for _, mark := range lost {
		if name := r.getSelectedName(mark.Ref); name != "" && !r.isRestored(ctx, name, mark) {
			names = append(names, name)
		}
	}
	if names = slices.Compact(names); len(names) > 0 {
		r.Config.Environment.OnWarning(fmt.Sprintf("at its last check, every server lacked a saved push to %s (%d in all); "+
			"run `bkv repair` in each clone that has made such a push", strings.Join(names[:min(len(names), maxNamedRefCount)], ", "), len(names)))
	}
}

// getSelectedName returns the name of ref, or the empty string if the patterns do not select it. Any glob may select a ref without a record.
func (r *reading) getSelectedName(ref commitlog.RefID) string {
	if index := slices.IndexFunc(r.patterns, func(pattern string) bool { return commitlog.GetRefID(pattern) == ref }); index >= 0 {
		return r.patterns[index]
	} else if name := r.GetPrimary().GetCachedRecord(ref).Name; name != "" && r.patterns.NewMatcher()(name) {
		return name
	} else if name == "" && slices.ContainsFunc(r.patterns, backend.IsGlob) {
		return "record " + ref.Digest.String()
	}
	return ""
}

func (r *reading) isRestored(ctx context.Context, name string, mark commitlog.Mark) bool {
	history := r.Config.Local.Graph
	return slices.ContainsFunc(r.ListUsable(), func(m *replica.Member) bool {
		head := r.refs[m][name].GetMove().Head
		if head == mark.Head || history == nil || !history.Contains(head) || !history.Contains(mark.Head) {
			return head == mark.Head
		}
		isAncestor, _ := history.IsAncestor(ctx, mark.Head, head) // A failure leaves the warning.
		return isAncestor
	})
}
