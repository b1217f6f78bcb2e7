package commitlog

import (
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

// MoveKind says what has set a head.
type MoveKind uint8

// The kinds of move. A catch-up keeps the kind of the moves that it copies.
const (
	MovePush    MoveKind = 1
	MoveHealing MoveKind = 2 // a head that no push has set on this ref, such as that of a recovered/ branch
	MoveUpgrade MoveKind = 3
	// MoveRemoval makes the ref absent again, after a repair has found its only, unsaved head lost. Its head is a placeholder.
	MoveRemoval MoveKind = 4
)

// Move is one change of a ref's head. A push writes the same move to both servers.
type Move struct {
	Kind MoveKind
	// Sequence increases within a record.
	Sequence   int64
	Head       object.Hash
	Generation int64
	// Previous abbreviates the head that this move replaces. If the preceding move has another head, moves are missing there.
	Previous codec.ID
	// Slice reaches the closure of Head.
	Slice slice.Address
	// IsMirrored is set if both servers had acknowledged Slice and its parts.
	IsMirrored bool
	// EarliestTime and LatestTime bound the time of the move, in Unix seconds. LatestTime is 0 if it is unknown.
	EarliestTime, LatestTime int64
	// ClockLead is the author's clock at the time of the entry, minus EarliestTime.
	ClockLead int64
	// RunStart is the sequence of the last move whose time precedes its predecessor's, or 0.
	RunStart int64
	// Order is a hybrid logical clock for all refs: the time in Unix milliseconds, but greater than that of each move that the author
	// has seen. A commit thus has its lowest Order on the ref that had it first.
	Order  int64
	Author string
}

const (
	// MaxClockSkew is the difference in seconds up to which two clocks agree.
	MaxClockSkew = 2
	// UnknownTime is the time in a receipt that bounds nothing.
	UnknownTime = 1<<35 - 1
)

// SkipSequence gives m, which is in no record yet, the next sequence. That shows that the record lacks a move.
func (m *Move) SkipSequence() {
	if m.RunStart == m.Sequence {
		m.RunStart++
	}
	m.Sequence++
}

// BoundTime records that m had happened by unixTime, unless that is 0 or UnknownTime. A time before the author's own reading refutes the
// author's clock, so that only the servers' clocks remain in LatestTime.
func (m *Move) BoundTime(unixTime int64) {
	if unixTime == 0 || unixTime >= UnknownTime {
		return
	}
	if clientTime := m.EarliestTime + m.ClockLead; m.Kind == MovePush && m.ClockLead > 0 && unixTime+MaxClockSkew < clientTime && m.LatestTime >= clientTime {
		m.LatestTime -= m.ClockLead
	}
	if m.LatestTime == 0 || unixTime < m.LatestTime {
		m.LatestTime = unixTime
	}
}

// Update is the payload of an entry in a ref's record.
type Update struct {
	// Name starts with "heads/" or "tags/". The reader compares it with the path of the record.
	Name string
	// Epoch is that of the member to which the entry was sent.
	Epoch codec.ID
	// IsOnPeer is set if the other server had acknowledged and accepted the head.
	IsOnPeer bool
	// IsRepeat is set if the entry only repeats the previous move, so that its author knows that move to be durable.
	IsRepeat bool
	// Moves is never empty, and ends with the head.
	Moves []Move
}

// GetLastMove returns the move that gives the head.
func (u Update) GetLastMove() Move { return u.Moves[len(u.Moves)-1] }

// Encode returns the payload for EncodeEntry.
func (u Update) Encode() []byte {
	buffer := append(codec.AppendBytes(nil, u.Name), u.Epoch[:]...)
	buffer = codec.AppendInt(codec.AppendBool(codec.AppendBool(buffer, u.IsOnPeer), u.IsRepeat), len(u.Moves))
	for _, move := range u.Moves {
		buffer = AppendMove(buffer, move)
	}
	return buffer
}

// DecodeUpdate decodes the result of Update.Encode.
func DecodeUpdate(payload []byte) (Update, error) {
	decoder := codec.NewDecoder(payload)
	u := Update{Name: string(decoder.ReadBytes()), Epoch: decoder.ReadID(), IsOnPeer: decoder.ReadBool(), IsRepeat: decoder.ReadBool()}
	u.Moves = make([]Move, decoder.ReadCount(object.HashSize))
	for index := range u.Moves {
		move := ReadMove(decoder)
		u.Moves[index] = move
		if move.Kind == 0 || move.Head.IsZero() || move.Slice.IsZero() || (index > 0 && move.Sequence <= u.Moves[index-1].Sequence) {
			decoder.Fail()
		}
	}
	if len(u.Moves) == 0 {
		decoder.Fail()
	}
	return u, decoder.Finish("entry of a ref's record")
}

// AppendMove appends the encoding of move.
func AppendMove(buffer []byte, move Move) []byte {
	buffer = append(codec.AppendInt(append(buffer, byte(move.Kind)), move.Sequence), move.Head[:]...)
	buffer = append(codec.AppendInt(buffer, move.Generation), move.Previous[:]...)
	buffer = codec.AppendBool(slice.AppendAddress(buffer, move.Slice), move.IsMirrored)
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, move.EarliestTime), move.LatestTime), move.RunStart)
	buffer = codec.AppendInt(buffer, move.ClockLead<<1^move.ClockLead>>63) // zigzag encoding
	return codec.AppendBytes(codec.AppendInt(buffer, move.Order), move.Author)
}

// ReadMove decodes the result of AppendMove.
func ReadMove(decoder *codec.Decoder) (move Move) {
	move.Kind, move.Sequence = MoveKind(decoder.ReadBounded(int(MoveRemoval))), decoder.ReadInt()
	decoder.ReadInto(move.Head[:])
	move.Generation, move.Previous = decoder.ReadInt(), decoder.ReadID()
	move.Slice, move.IsMirrored = slice.ReadAddress(decoder), decoder.ReadBool()
	move.EarliestTime, move.LatestTime, move.RunStart = decoder.ReadInt(), decoder.ReadInt(), decoder.ReadInt()
	zigzag := decoder.ReadInt()
	move.ClockLead = zigzag>>1 ^ -(zigzag & 1)
	move.Order, move.Author = decoder.ReadInt(), string(decoder.ReadBytes())
	return move
}
