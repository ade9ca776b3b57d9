package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// KeyFile is the path of an operator's key. Its next one has ".next" added.
type KeyFile string

func (k KeyFile) next() string { return string(k) + ".next" }

// Read returns the next key, or nil if there is none.
func (k KeyFile) Read() (*protocol.PrivateKey, error) {
	key, err := ReadKey(k.next())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return key, err
}

func (k KeyFile) handovers() string { return string(k) + ".committees" }

// Note puts handovers beside the key, so that the operator starts in its seat
// and at its addresses even with the first genesis file and an empty disk.
func (k KeyFile) Note(handovers []*protocol.Handover) error {
	return committees.Write(disk.OS{}, behindLinks(k.handovers()), handovers)
}

// Promote moves the next key over the old key, which erases the old key. It
// follows symbolic links in both paths, and empties any other hard links to the
// old key.
func (k KeyFile) Promote() error {
	last, next := behindLinks(string(k)), behindLinks(k.next())
	lastKey, _ := ReadKey(last) // nil if it has been removed
	nextKey, err := ReadKey(next)
	if err != nil || last == next { // one path may lead through the other
		return err
	}
	var retired *os.File
	var eraseErr error
	if lastKey != nil && lastKey.Public() != nextKey.Public() {
		retired, eraseErr = openIfHardLinked(last)
	}
	if retired != nil {
		defer retired.Close()
	}
	if err := moveFile(next, last); err != nil {
		return err
	}
	if retired != nil {
		eraseErr = errors.Join(retired.Truncate(0), retired.Sync())
	}
	return errors.Join(eraseErr, removeFile(k.next()), removeFile(k.next()+markerSuffix), removeFile(next+markerSuffix))
}

// seat adds the stored committees to o's genesis, and finds its number and its entry.
func (s Settings) seat(o *Operator) (err error) {
	if o.Genesis, err = committees.Read(disk.OS{}, KeyFile(s.Key).handovers(), o.Genesis, o.Logger); err != nil {
		return err
	}
	if o.Genesis, err = committees.Read(disk.PastBadSectors(disk.OS{}, s.DataDir), filepath.Join(s.DataDir, committees.File), o.Genesis, o.Logger); err != nil {
		return err
	}
	var member bool
	if o.Number, member = o.Genesis.Seat(o.Key.Public()); !member {
		return fmt.Errorf("key: %s holds the key %s, which is no operator's in %s; if a later committee has it, run tidewater committee fetch",
			s.Key, o.Key.Public(), s.Genesis)
	}
	latest := o.Genesis.Latest()
	o.Self = latest.Operators[o.Number]
	wanted := o.Self.Key
	next, err := KeyFile(s.Key).Read()
	if err != nil {
		return fmt.Errorf("the next key: %w", err)
	}
	if wanted == o.Key.Public() || next != nil && wanted == next.Public() {
		return nil
	}
	// Let an operator that has just left start, because it may hold the only copy
	// of the last handover.
	last, _ := o.Genesis.At(latest.Term() - 1)
	if was := last.Operators[o.Number]; was.Key == o.Key.Public() && was.Name != o.Self.Name {
		o.Self = was
		return nil
	}
	return fmt.Errorf("key: %s holds a retired key; in epoch %d its seat has the key %s", s.Key, latest.Epoch, wanted)
}

// Leaving says what is left to do for an operator that has been replaced, and is empty for any other.
func (o *Operator) Leaving() string {
	latest := o.Genesis.Latest()
	if holder := latest.Operators[o.Number].Name; holder != o.Self.Name {
		return fmt.Sprintf("key: %s has had this operator's seat since epoch %d, so the node only passes on the handover; stop it once tidewater status shows the others ready", holder, latest.Epoch)
	}
	return ""
}

// Propose drafts the committee after g's latest. A card with a member's name gives it a new key or
// new addresses. The other cards take the seats of leavers, in order. leaders is as for Assemble.
func Propose(g *protocol.Genesis, cards []Card, leavers, leaders []string) (*protocol.Committee, error) {
	last := g.Latest()
	next := last.Successor()
	seatOf := func(operators []protocol.Operator, name string) int {
		return slices.IndexFunc(operators, func(o protocol.Operator) bool { return o.Name == name })
	}
	changed := map[int]bool{}
	for _, card := range cards {
		if card.Network != g.Name {
			return nil, fmt.Errorf("the card of %s is for network %q, and this is %q", card.Name, card.Network, g.Name)
		}
		seat := seatOf(last.Operators, card.Name)
		if seat < 0 {
			if len(leavers) == 0 {
				return nil, fmt.Errorf("%s is no operator yet; say with --replace whose seat it takes", card.Name)
			}
			if seat = seatOf(last.Operators, leavers[0]); seat < 0 {
				return nil, fmt.Errorf("no operator has the name %q in epoch %d", leavers[0], last.Epoch)
			}
			leavers = leavers[1:]
		}
		if taken := seatOf(next.Operators, card.Name); changed[seat] || taken >= 0 && taken != seat {
			return nil, fmt.Errorf("two cards are for the seat of %s, or have the name %s", last.Operators[seat].Name, card.Name)
		}
		changed[seat], next.Operators[seat] = true, card.Operator
		if was := last.Operators[seat]; was.PeerAddress == card.PeerAddress && was.ClientURL == card.ClientURL {
			next.Operators[seat].PeerAddress, next.Operators[seat].ClientURL = "", ""
		}
	}
	if len(leavers) > 0 {
		return nil, fmt.Errorf("no new operator's card is left to replace %s", leavers[0])
	}
	var err error
	next.Leaders, err = putFirst(next.Operators, leaders, next.Leaders)
	return &next, err
}

// CheckProposal validates a committee, and holds each seat that it changes to what Assemble asks of a card.
// The other seats pass as they are, so that a flaw in a running network cannot hold up a rotation.
// These checks are not in Committee.Validate, which must accept every handover that is already stored.
func CheckProposal(g *protocol.Genesis, next *protocol.Committee) error {
	if err := next.Validate(g); err != nil {
		return err
	}
	last := Predecessor(g, next)
	members := next.Members(last)
	for seat, member := range members {
		if member == last.Operators[seat] {
			continue
		}
		if err := checkOperator(member); err != nil {
			return fmt.Errorf("operator %d: %w", seat, err)
		}
		for otherSeat, other := range members {
			if shared := clash(member, other); shared != "" && otherSeat != seat {
				return fmt.Errorf("%s and %s would have the same %s", member.Name, other.Name, shared)
			}
		}
	}
	return nil
}

// Predecessor returns the committee that a valid one follows.
func Predecessor(g *protocol.Genesis, next *protocol.Committee) *protocol.Genesis {
	last, _ := g.At(int(next.Epoch - g.Epoch - 1))
	return last
}

// putFirst returns an order of leaders with the named operators at its front.
func putFirst(operators []protocol.Operator, names []string, rest []int) (leaders []int, _ error) {
	for _, name := range names {
		number := slices.IndexFunc(operators, func(o protocol.Operator) bool { return o.Name == name })
		if number < 0 || slices.Contains(leaders, number) {
			return nil, fmt.Errorf("leader %q has no card, or is named twice", name)
		}
		leaders = append(leaders, number)
	}
	for _, number := range rest {
		if !slices.Contains(leaders, number) {
			leaders = append(leaders, number)
		}
	}
	return leaders, nil
}

// Approval is the file in which one operator approves a committee.
type Approval struct {
	Committee protocol.Hash    `json:"committee"`
	Edition   protocol.Edition `json:"edition,omitempty"`
	protocol.Vote
}

// ReadJSON reads a public file strictly.
func ReadJSON(path string, into any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := protocol.DecodeStrictly(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, ExplainJSON(text, err))
	}
	return nil
}

// ReplaceGenesis rewrites a genesis file with the handovers that g has learned.
func ReplaceGenesis(path string, g *protocol.Genesis) error {
	text, err := indent(g)
	if err != nil {
		return err
	}
	if err := replaceFile(path, text); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}
