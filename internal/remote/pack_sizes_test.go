package remote

import (
	"path"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// A marker has the sizes of the whole pack, whereas a push checks only the prefix that it links to.
func TestShortPackMarkerAppliesToAPrefixOfThePack(t *testing.T) {
	accepted := shortPack{sizes: lengthlog.Lengths{Data: 100, Index: 1000}}
	marker := transport.FileInfo{Name: path.Base(accepted.getMarkerPath())}
	prefix := lengthlog.Lengths{Data: 500, Index: 300}
	for sizes, expected := range map[lengthlog.Lengths]bool{
		{Data: 100, Index: 1000}: true,
		{Data: 101, Index: 1000}: true,
		{Data: 99, Index: 1000}:  false,
		{Data: 100, Index: 299}:  false,
	} {
		pack := shortPack{committed: prefix, sizes: LimitLengths(sizes, prefix)}
		if actual := pack.isAcceptedBy(marker); actual != expected {
			t.Errorf("isAcceptedBy(%q) is %t for sizes %+v, expected %t", marker.Name, actual, sizes, expected)
		}
	}
}
