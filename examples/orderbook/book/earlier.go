package book

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater/client"
	"tidewater/executor"
	"tidewater/grant"
	"tidewater/protocol"
)

const (
	earlierFile = "state.json"
	// earlierAccounts is how many accounts release 0.6.0 took before it refused counters.
	earlierAccounts = 10_000
)

// Earlier says how to go on from a folder of release 0.6.0 or before.
type Earlier struct {
	// KeepResults accepts a folder whose results a replay would not reach.
	KeepResults bool
	// Follow must give the feed's calls from a position on, until handle fails.
	Follow func(from uint64, handle func(protocol.Entry, protocol.Call) error) error
}

// earlierState is the file of versions 1 to 3.
type earlierState struct {
	Version int           `json:"version"`
	Network protocol.Hash `json:"network"`
	Next    uint64        `json:"next"`
	Logged  int64         `json:"logged"`
	Shelved uint32        `json:"shelved"`
	Book    struct {
		// Each side is sorted best first.
		Bids   []earlierOrder                  `json:"bids"`
		Asks   []earlierOrder                  `json:"asks"`
		Spent  map[protocol.PublicKey][]uint64 `json:"spent"`
		Guests map[protocol.PublicKey][]uint64 `json:"guests"`
		Takers client.Delay[earlierAction]     `json:"takers"`
		Time   protocol.Stamp                  `json:"time"`
		Keys   grant.Table                     `json:"keys"`
	} `json:"book"`
}

type earlierOrder struct {
	Account  protocol.PublicKey `json:"account"`
	Nonce    uint64             `json:"nonce"`
	Quantity uint64             `json:"quantity"`
	Price    uint64             `json:"price"`
	Position uint64             `json:"position"`
}

// name has no key, so any of the owner's keys cancels the order.
func (o earlierOrder) name() executor.Name { return executor.Name{Owner: o.Account, Nonce: o.Nonce} }

func (o earlierOrder) terms(sells bool) terms {
	return terms{Quantity: o.Quantity, Price: o.Price, Sells: sells}
}

type earlierAction struct {
	Verb  string       `json:"verb"`
	Order earlierOrder `json:"order"`
}

func decodeEarlier(text []byte) (*earlierState, error) {
	var summed struct { // before version 3, the file was the bare state
		State json.RawMessage `json:"state"`
		CRC32 uint32          `json:"crc32"`
	}
	if err := json.Unmarshal(text, &summed); err != nil {
		return nil, err
	}
	if summed.State != nil {
		if text = summed.State; crc32.ChecksumIEEE(text) != summed.CRC32 {
			return nil, executor.ErrDamaged
		}
	}
	s := new(earlierState)
	if err := json.Unmarshal(text, s); err != nil {
		return nil, err
	}
	if s.Version < 1 || s.Version > 3 || (s.Version == 3) != (summed.State != nil) {
		return nil, fmt.Errorf("it is damaged or has version %d, and releases wrote 1 to 3: empty the folder to replay the feed", s.Version)
	}
	return s, nil
}

// adopt fills a folder that has no snapshot from its earlier state, if it has one.
func (b *Book) adopt(config executor.Config, earlier Earlier) error {
	text, err := os.ReadFile(filepath.Join(config.Dir, earlierFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s, err := decodeEarlier(text)
	if err != nil {
		return fmt.Errorf("%s: %w", earlierFile, err)
	} else if s.Network != config.Venue.Network {
		return errors.New("it belongs to another network")
	}
	if !earlier.KeepResults {
		if differs, err := s.differsFromReplay(config.Dir, earlier); err != nil {
			return err
		} else if differs {
			return fmt.Errorf("earlier rules executed its first %d positions, so a copy that replays the feed may disagree with it: "+
				"run once with -keep-results and start every other copy from a copy of this folder, or empty it to replay the feed", s.Next)
		}
	}
	return errors.Join(b.Import(s.past()), b.adoptOrders(s))
}

// retire removes an earlier state that a snapshot has replaced. An earlier program then refuses the folder.
func retire(dir string) error {
	if err := os.Remove(filepath.Join(dir, earlierFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *earlierState) past() executor.Past {
	past := executor.Past{Next: s.Next, Time: s.Book.Time, Nonces: map[protocol.PublicKey][]uint64{}, Logged: s.Logged, Grants: s.Book.Keys}
	maps.Copy(past.Nonces, s.Book.Guests)
	maps.Copy(past.Nonces, s.Book.Spent)
	switch s.Version {
	case 1: // it saved no spent nonces
		for _, o := range slices.Concat(s.Book.Bids, s.Book.Asks) {
			past.Nonces[o.Account] = append(past.Nonces[o.Account], o.Nonce)
		}
	case 3: // it has a shelf
		past.Shelved = &s.Shelved
	}
	return past
}

func (b *Book) adoptOrders(s *earlierState) error {
	firstHeld := uint64(math.MaxUint64)
	for _, held := range s.Book.Takers.Held {
		var err error
		if a := held.Item; a.Verb == "cancel" {
			err = b.orders.ImportCancel(a.Order.name(), held.Entry)
		} else {
			firstHeld = min(firstHeld, held.Entry.Position)
			err = b.orders.ImportTaker(a.Order.name(), held.Entry, a.Order.terms(a.Verb == "sell"))
		}
		if err != nil {
			return err
		}
	}
	for sells, side := range [][]earlierOrder{s.Book.Bids, s.Book.Asks} {
		for arrival, earlier := range side {
			o, err := b.orders.Import(earlier.name(), earlier.Position, earlier.terms(sells == 1))
			if err != nil {
				return err
			}
			kind := uint8(released) // any taker may have it
			if o.Position > firstHeld {
				kind = direct
			}
			b.enqueue(o, kind, uint64(arrival))
		}
	}
	return nil
}

var errFoundNew, errNoneNew = errors.New("a payload has a meaning now"), errors.New("no payload has a meaning now")

// differsFromReplay reports whether today's rules may make something else of the positions that a state has executed.
func (s *earlierState) differsFromReplay(dir string, earlier Earlier) (bool, error) {
	if s.Version < 3 || s.Shelved != 0 || len(s.Book.Spent) >= earlierAccounts {
		return s.Next > 0, nil
	}
	first, last, differs, err := scanLog(filepath.Join(dir, "events.log"), s.Logged)
	if err != nil || differs || first > last {
		return differs, err
	}
	// Anybody could send today's payloads before they had a meaning. A plain key's "cancel NONCE of KEY" still has none.
	err = earlier.Follow(first, func(entry protocol.Entry, call protocol.Call) error {
		var r request
		if r.parse(call.Payload); r.verb >= cancelAll || r.terms.Market != 0 && r.verb != junk && r.verb != cancelOf {
			return errFoundNew
		} else if entry.Position >= last {
			return errNoneNew
		}
		return nil
	})
	if errors.Is(err, errFoundNew) || errors.Is(err, errNoneNew) || protocol.CodeOf(err) == protocol.CodePruned { // other nodes may still have what is pruned
		return !errors.Is(err, errNoneNew), nil
	}
	return false, err
}

// scanLog returns the first and last positions that an earlier book took for no order, and whether it shows a rule that has changed since:
// a limit that was reached, a taker that met a later order, or the cancel of a taker that may have.
func scanLog(path string, size int64) (first, last uint64, differs bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, 0, false, err
	}
	defer file.Close()
	first = math.MaxUint64
	lines := bufio.NewScanner(io.LimitReader(file, size))
	var next uint64               // above the position of every line so far
	remains := map[string]bool{}  // of takers, by name
	placed := map[string]uint64{} // the positions of orders that have rested
	for lines.Scan() && !differs {
		word, rest, _ := strings.Cut(lines.Text(), " ")
		position, err := strconv.ParseUint(word, 10, 64)
		if err != nil {
			continue
		}
		verb, subject, _ := strings.Cut(rest, " ")
		switch name, reason, _ := strings.Cut(subject, ": "); {
		case reason == errNoOrder.Error():
			first, last = min(first, position), position
		case verb == "resting" && position < next:
			remains[name] = true
		case verb == "resting":
			placed[name] = position
		case verb == "trade" && position+1 < next:
			taker, maker, _ := strings.Cut(reason, " takes from ")
			remains[taker], differs = true, placed[maker] > position
		case verb == "cancelled", verb == "nothing":
			differs = remains[strings.TrimPrefix(name, "to cancel at ")]
			delete(placed, name)
		default:
			differs = verb == "dropped" || reason == executor.ErrNonceTooLow.Error() || strings.Contains(reason, "grant")
		}
		next = max(next, position+1)
	}
	return first, last, differs, lines.Err()
}
