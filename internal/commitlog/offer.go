package commitlog

import (
	"iter"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

// ItemKind is the type of an item in an offers file. It is the first byte of the item's frame.
type ItemKind byte

// The kinds of item.
const (
	// ItemOffer lets any leader merge Head.
	ItemOffer ItemKind = kindConfirmation + 1 + iota
	// ItemHeartbeat says that the leader with ID is working.
	ItemHeartbeat
	// ItemClaim precedes the push of a merge of Offers, which only counts if no cancellation of one precedes the claim.
	ItemClaim
	// ItemCancellation withdraws Offers.
	ItemCancellation
	// ItemReceipt ends the attempt of the leader with ID. Servers durably have a merge of Offers, and Rejected are left to their
	// authors. Only a receipt without Servers says that no entry of that attempt has been accepted, or will be.
	ItemReceipt
)

// Item is one append to an offers file.
type Item struct {
	Kind ItemKind
	// ID is random. The items of one attempt of a leader share it.
	ID codec.ID
	// Servers are in commit order. Those of an offer have acknowledged its closure.
	Servers [2]bool
	// Scope is a digest of the epochs and the collection count under which Servers counts.
	Scope codec.ID

	// Head is the commit of an offer, or the merge of a receipt with Offers.
	Head object.Hash

	// These fields belong to an offer. Rules is the digest of its explicit merge rules, or zero for the stored ones.
	Address slice.Address
	Rules   codec.ID
	// RoundTripMilliseconds is that of its author, who may become the leader.
	UnixTime, RoundTripMilliseconds int64

	// Offers and Rejected are the IDs of offers.
	Offers, Rejected []codec.ID
}

// Encode returns the frame of i.
func (i Item) Encode() []byte {
	body := append([]byte{byte(i.Kind)}, i.ID[:]...)
	if i.Kind == ItemOffer || i.Kind == ItemReceipt {
		body = append(codec.AppendBool(codec.AppendBool(body, i.Servers[0]), i.Servers[1]), i.Scope[:]...)
		body = append(body, i.Head[:]...)
	}
	if i.Kind == ItemOffer {
		body = append(slice.AppendAddress(body, i.Address), i.Rules[:]...)
		return encodeFrame(codec.AppendInt(codec.AppendInt(body, i.UnixTime), i.RoundTripMilliseconds), 0)
	}
	for _, ids := range [][]codec.ID{i.Offers, i.Rejected} {
		body = codec.AppendInt(body, len(ids))
		for _, id := range ids {
			body = append(body, id[:]...)
		}
	}
	return encodeFrame(body, 0)
}

// IterateItems yields the valid items of data, each after the offset of its end there.
func IterateItems(data []byte) iter.Seq2[int, Item] {
	return func(yield func(int, Item) bool) {
		for next := range iterateFrames(data) {
			fields := next.fields
			item := Item{Kind: ItemKind(next.kind), ID: fields.ReadID()}
			if item.Kind == ItemOffer || item.Kind == ItemReceipt {
				item.Servers, item.Scope = [2]bool{fields.ReadBool(), fields.ReadBool()}, fields.ReadID()
				fields.ReadInto(item.Head[:])
			}
			if item.Kind == ItemOffer {
				item.Address, item.Rules = slice.ReadAddress(fields), fields.ReadID()
				item.UnixTime, item.RoundTripMilliseconds = fields.ReadInt(), fields.ReadInt()
			} else {
				item.Offers = readIDs(fields)
				item.Rejected = readIDs(fields)
			}
			if item.Kind >= ItemOffer && item.Kind <= ItemReceipt && !fields.HasFailed() && !yield(next.end, item) {
				return
			}
		}
	}
}

func readIDs(fields *codec.Decoder) (ids []codec.ID) {
	for range fields.ReadCount(codec.IDSize) {
		ids = append(ids, fields.ReadID())
	}
	return ids
}
