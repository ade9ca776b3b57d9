package executor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// ErrStopped means that the executor has reached Config.StopAt. Close it, and open its folder with the new rules.
var ErrStopped = errors.New("the venue has reached the position at which it stops")

// rules are the settings on which results depend.
type rules struct {
	Name        string        `json:"name"`
	FormerNames []string      `json:"former_names,omitempty"`
	Origins     []string      `json:"origins"`
	Version     int           `json:"version"`
	Keys        int           `json:"keys"`
	Grants      int           `json:"grants"`
	Orders      int           `json:"orders"`
	Delay       time.Duration `json:"delay"`
}

// oldRules says how long a folder follows this package's rules of release 0.7.0.
type oldRules struct {
	// Until is Config.NewRulesFrom, or zero if none has been given.
	Until uint64 `json:"until"`
	// Logged is how far that release wrote the log.
	Logged int64 `json:"logged"`
}

const nameNewRulesFrom = "NewRulesFrom (the book's -new-rules-from)"

var errTooEarly = errors.New(nameNewRulesFrom + " is too early")

// NewRules reports whether to follow this release's rules, and not those of release 0.7.0. Only a venue whose own rules changed
// with that release needs it, and must ask only where the two give other results. So copies of both keep
// the same hashes and event numbers for as long as they agree.
func (x *Executor) NewRules() bool {
	old := x.oldRules
	switch {
	case x.state.NewRules:
		return true
	case old == nil:
	case x.state.Next <= old.Until && x.cause.position < old.Until: // on an idle feed, that release went on to the takers before the call at Until
		return false
	case x.logged() < old.Logged:
		if old.Until > 0 {
			x.fail(fmt.Errorf("%w: release 0.7.0 has told other results at position %d. Start this copy from another's folder, or give every copy a later position", errTooEarly, x.state.Next))
		}
		return false
	case old.Until == 0:
		x.fail(fmt.Errorf("the rules of release 0.7.0 and the new ones differ at position %d: give every copy the same %s. "+
			"It can be that position, unless a copy of 0.7.0 has run past it", x.state.Next, nameNewRulesFrom))
		return false
	}
	if x.state.NewRules = true; old != nil {
		x.state.OldKeys, x.state.OldTime = x.nonces.signers.Highest(), x.state.Time
	}
	x.beginHistory()
	return true
}

// isOldKey reports whether the old rules have had a key. They may have pushed its counters out.
func (x *Executor) isOldKey(key flat.Ref) bool { return key <= x.state.OldKeys || x.followsOldRules() }

func (x *Executor) followsOldRules() bool { return x.oldRules != nil && !x.state.NewRules }

// chooseOldRules applies Config.NewRulesFrom, which a folder remembers. A stored folder that is running may have told more than its snapshot has.
func (x *Executor) chooseOldRules(stored, running bool) error {
	if x.oldRules = x.saver.kept.OldRules; x.saver.isOld {
		x.oldRules = &oldRules{Logged: x.log.end()}
	}
	from, old := x.config.NewRulesFrom, oldRules{}
	if x.oldRules != nil {
		old = *x.oldRules
	}
	switch undecided := x.oldRules != nil && old.Until == 0 || x.running == tooEarlyFile; {
	case from == 0 || from == old.Until:
		return nil
	case x.state.NewRules:
		return fmt.Errorf("it already follows the new rules, so %s cannot change", nameNewRulesFrom)
	case stored && from < x.state.Next:
		return fmt.Errorf("it has reached position %d, which is past %s: start this copy from another's folder, or give every copy a later position", x.state.Next, nameNewRulesFrom)
	case stored && running && !undecided:
		return fmt.Errorf("it may have events past its snapshot: run it with its last %s until it has caught up, and stop it cleanly", nameNewRulesFrom)
	}
	x.oldRules = &oldRules{from, old.Logged}
	return nil
}

// beginHistory marks a change of rules. Copies that change at other positions get other hashes, and refuse each other's readers.
func (x *Executor) beginHistory() {
	s := &x.state
	s.History = sha256.Sum256(fmt.Appendln(s.historyName(), s.Next, s.Released, s.NewRules))
	if x.flush(); x.publisher != nil {
		x.publisher.send(job{history: s.History})
	}
}

// historyName covers the rules, and where they have changed.
func (s *state) historyName() []byte {
	r := &s.Rules
	return fmt.Appendf(nil, "%v %v %q %q %d %d %d %d %d", s.Network, s.History, r.Name, r.Origins, r.Version, r.Keys, r.Grants, r.Orders, r.Delay)
}

// change takes on new settings, unless the state cannot be trusted under them.
func (x *Executor) change(wanted rules) error {
	stored, guests := &x.state.Rules, x.nonces.guests.Len()
	lasting := x.nonces.signers.Len() - guests
	if keys := max(lasting, guests); keys > wanted.Keys {
		return fmt.Errorf("it has %d keys, so Keys cannot be %d", keys, wanted.Keys)
	}
	if x.orders != nil {
		if err := x.orders.checkLimit(); err != nil {
			return err
		}
	}
	isDropped := func(name string) bool { return !slices.Contains(wanted.FormerNames, name) }
	switch {
	case slices.ContainsFunc(stored.FormerNames, isDropped) || !isDropped(wanted.Name):
		return fmt.Errorf("the venue's FormerNames must keep %q, and none can be its Name again", stored.FormerNames)
	case wanted.Name != stored.Name: // every grant that was withheld is void
		x.refusedRevocation = false
	case x.refusedRevocation && wanted.Grants > stored.Grants:
		return fmt.Errorf("it has reached its limit of %d grants, and may since have refused revocations. "+
			"To raise that limit, give the venue a new Name, with %q among its FormerNames", stored.Grants, stored.Name)
	}
	if lasting >= stored.Keys && wanted.Keys > lasting {
		x.state.Forgotten, x.state.OldKeys = x.state.Time+freshTime+protocol.Millisecond, x.nonces.signers.Highest()
	}
	x.state.Rules = wanted
	return nil
}
