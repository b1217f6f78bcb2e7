package slice

import (
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/reuse"
)

func TestHeaderWithTooLongReusePathsIsCorrupt(t *testing.T) {
	half := make(reuse.Path, reuse.MaxTotalPathLength/2)
	header := Header{ReusePaths: map[codec.ID]reuse.Path{{1}: half, {2}: half}}
	decodeHeader := func() error {
		encoded, err := Encode(header, nil)
		if err == nil {
			encoded.SetLocation(codec.ID{1}, 0)
			_, err = DecodeHeader(encoded.Address, encoded.Data)
		}
		return err
	}
	if err := decodeHeader(); err != nil {
		t.Errorf("paths at the limit: %v", err)
	}
	if header.ReusePaths[codec.ID{3}] = half[:1]; decodeHeader() == nil {
		t.Error("paths beyond the limit were accepted")
	}
}
