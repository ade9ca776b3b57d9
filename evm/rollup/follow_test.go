package rollup

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"tidewater/protocol"
)

// network is a feed whose rules call for the ration from one position.
type network struct {
	entries    []protocol.Entry
	calls      []protocol.Call
	seams      seams
	rationFrom uint64
}

func (n *network) size() uint64 { return uint64(len(n.entries)) }
func (n *network) handOver()    { n.seams = append(n.seams, n.size()) }

// slot orders calls that share a block.
func (n *network) slot(calls ...[]protocol.Call) {
	time := protocol.Stamp(n.size()) * slotLength
	for _, call := range slices.Concat(calls...) {
		n.entries, n.calls = append(n.entries, protocol.Entry{Position: n.size(), Time: time}), append(n.calls, call)
	}
}

func (n *network) follow(_ context.Context, from uint64, handle func(entries) error, settled func(*protocol.Certificate) error) error {
	for page := range slices.Chunk(n.entries[from:], 100) {
		if err := handle(func(yield func(protocol.Entry, protocol.Call) bool) {
			for _, entry := range page {
				yield(entry, n.calls[entry.Position])
			}
		}); err != nil {
			return err
		}
	}
	return settled(&protocol.Certificate{Commit: protocol.Commit{Result: protocol.Result{Time: protocol.MaxStamp}}})
}

// stopper stops an executor once it has shown the network's last certificate.
type stopper struct {
	*reader
	stop func()
}

func (s stopper) Saved(cursor uint64, outcomes []Outcome) {
	if s.reader.Saved(cursor, outcomes); s.chain.Time() == protocol.MaxStamp {
		s.stop()
	}
}

// run is what one start of an executor did.
type run struct {
	head                common.Hash
	executed, unchecked []uint64
	checks              int64
	asked               int
	err                 error
}

// execute takes a folder to the end of the feed, with a rollup file that names no ration.
func (n *network) execute(t *testing.T, dir string) run { return n.executeWith(t, dir, config) }

func (n *network) executeWith(t *testing.T, dir string, file Config) (result run) {
	chain := must(Open(dir, file, protocol.Hash{}))
	defer chain.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	observer := stopper{readerOf(t, chain), stop}
	signer := &countingSigner{Signer: chain.Signer}
	chain.Signer = signer
	result.err = chain.follow(ctx, source{n.follow, func() seams { return n.seams }, func(_ context.Context, position uint64) (bool, error) {
		result.asked++
		return position >= n.rationFrom, nil
	}}, observer)
	for _, outcome := range observer.seen {
		if outcome.Skipped == nil {
			result.executed = append(result.executed, outcome.Position)
		} else if errors.Is(outcome.Skipped, ErrUnchecked) {
			result.unchecked = append(result.unchecked, outcome.Position)
		}
	}
	result.head, result.checks = chain.CurrentHeader().Hash(), signer.recoveries.Load()
	return result
}

// executeAsReleased is execute by 0.5.0, which checks everything and keeps no record of a ration.
func (n *network) executeAsReleased(t *testing.T, dir string) {
	unrationed := *n
	unrationed.rationFrom = never
	must(0, unrationed.execute(t, dir).err)
	chain := must(Open(dir, config, protocol.Hash{}))
	for _, call := range n.calls {
		must(0, chain.db.Delete(creditKey(call.Account)))
	}
	must(0, errors.Join(chain.db.Delete(rationKey), chain.Close()))
}

func TestJunkCostsFewChecksInAChainWhoseFileNamesNoRation(t *testing.T) {
	const count = 1000
	n, dir := new(network), t.TempDir()
	n.slot(carried('a', 0, 1), junk(unpaidPerHalving, oneKey))
	if got := n.execute(t, dir); got.err != nil || got.asked > 0 {
		t.Errorf("with no flood, it asked for the edition %d times: %v", got.asked, got.err)
	}
	n.slot(junk(count, oneKey), carried('a', 1, 1))
	if got := n.execute(t, dir); got.checks > count/2 || len(got.executed) != 1 {
		t.Errorf("%d unpaid payloads cost %d checks, and %d of 1 paid were executed: %v", count, got.checks, len(got.executed), got.err)
	}
}

func TestAChainKeepsItsResultsUntilItsNetworksEditionRations(t *testing.T) {
	n, dir := &network{rationFrom: 2 * 301}, t.TempDir()
	for term, want := range []int{1, 1, 0} {
		n.slot(junk(300, freshKeys), carried(byte(term), uint64(term), 1))
		if got := n.execute(t, dir); len(got.executed) != want || got.asked != 1 || got.err != nil {
			t.Errorf("term %d executed %v after %d questions: %v", term, got.executed, got.asked, got.err)
		}
		n.handOver()
	}
}

func TestAnExecutorThatIsUpgradedAtAnyTimeAgreesWithAReplay(t *testing.T) {
	const slots = 8
	flood := junk(80, freshKeys)
	for upgrade := range slots - 1 {
		random := rand.New(rand.NewPCG(1, uint64(upgrade)))
		n, dir := &network{rationFrom: never}, t.TempDir()
		var live run
		var unchecked []uint64
		var since uint64
		for slot := range slots {
			if slot%3 == 1 { // amid the slot's junk
				n.seams = append(n.seams, n.size()+1+random.Uint64N(40))
				n.rationFrom = n.seams[0]
			}
			// The first carrier of each slot pays for the next slot's first junk.
			n.slot(carried(byte(slot+1), uint64(slot), 1), junk(7, func(int) protocol.PublicKey { return protocol.PublicKey{byte(slot)} }), flood)
			if slot == upgrade {
				n.executeAsReleased(t, dir)
				since = n.size()
			} else if slot > upgrade && slot%2 == 1 {
				live = n.execute(t, dir)
				unchecked = append(unchecked, must(live, live.err).unchecked...)
			}
		}
		replayed := n.execute(t, t.TempDir())
		want := slices.DeleteFunc(replayed.unchecked, func(position uint64) bool { return position < since })
		if live.head != replayed.head || len(want) == 0 || !slices.Equal(unchecked, want) {
			t.Errorf("upgraded after slot %d, it left %v unchecked, and a replay %v", upgrade, unchecked, want)
		}
	}
}

func TestALateUpgradeChangesNoBlockAndLosesNoCredit(t *testing.T) {
	for _, flooded := range []int{0, 300} {
		n, dir := new(network), t.TempDir()
		n.slot(junk(flooded, freshKeys), carried('a', 0, 1))
		n.executeAsReleased(t, dir)
		before := n.execute(t, dir)
		n.slot(junk(1000, freshKeys), carried('a', 1, 1))
		got := n.execute(t, dir)
		if flooded == 0 {
			if got.err != nil || len(got.executed) != 1 {
				t.Errorf("a payer from before the upgrade was skipped: %v", got.err)
			}
			continue
		}
		if got.err == nil || !strings.Contains(got.err.Error(), "would change block 1") || got.head != before.head {
			t.Errorf("a chain that the ration would have changed goes on: %v", got.err)
		}
		_, advice, _ := strings.Cut(got.err.Error(), "here ")
		file := config
		must(0, json.Unmarshal([]byte("{"+advice+"}"), &file))
		n.slot(carried('a', 1, 1), carried('a', 2, 1))
		got, replayed := n.executeWith(t, dir, file), n.executeWith(t, t.TempDir(), file)
		if got.err != nil || len(got.executed) != 2 || len(got.unchecked) == 0 || got.head != replayed.head {
			t.Errorf("as its error advises, it executes %v of 2 and reaches %v, and a replay %v: %v", got.executed, got.head, replayed.head, got.err)
		}
		if _, err := Open(dir, config, protocol.Hash{}); err == nil || !strings.Contains(err.Error(), "rationOnlyFrom") {
			t.Errorf("a file that drops the advice gives %v", err)
		}
	}
}

func TestExecutorsAgreeWhileTheyAdoptRationFromInTurn(t *testing.T) {
	const slots, perSlot = 6, 102
	named, flood := config, junk(perSlot-2, freshKeys)
	named.RationFrom = new(uint64(4*perSlot + perSlot/2))
	for _, seam := range []int{0, 2, 5} { // the slot in which the network's edition begins to ration
		n, early, late := &network{rationFrom: uint64(seam * perSlot)}, t.TempDir(), t.TempDir()
		var live run
		for slot := range slots {
			if slot == seam && slot > 0 {
				n.handOver()
			}
			if slot == 0 {
				n.slot(carried('a', 0, 2), flood)
				n.executeAsReleased(t, early)
				n.executeAsReleased(t, late)
				continue
			}
			n.slot(flood, carried('a', uint64(slot), 1), carried(byte(slot), uint64(slot), 1))
			file := config
			if slot > 3 {
				file = named
			}
			var other run
			live, other = n.executeWith(t, early, named), n.executeWith(t, late, file)
			if live.err != nil || other.err != nil || live.head != other.head || !slices.Equal(live.unchecked, other.unchecked) {
				t.Fatalf("with a seam at %d, slot %d leaves %d and %d unchecked: %v, %v", seam, slot, len(live.unchecked), len(other.unchecked), live.err, other.err)
			}
			if rationed := slot >= min(seam, 4); rationed != (len(live.unchecked) > 0) {
				t.Errorf("with a seam at %d, slot %d leaves %d unchecked", seam, slot, len(live.unchecked))
			}
		}
		if replayed := n.executeWith(t, t.TempDir(), named); replayed.head != live.head {
			t.Errorf("with a seam at %d, a replay differs: %v", seam, replayed.err)
		}
		// A replay that cannot learn the editions needs only the value that the others log.
		chain := must(Open(early, named, protocol.Hash{}))
		logged := named
		logged.RationOnlyFrom, logged.RationOnlyCheck = new(chain.rationing.From), chain.rationCheck(chain.rationing.From)
		must(0, chain.Close())
		if replayed := n.executeWith(t, t.TempDir(), logged); replayed.head != live.head || replayed.asked > 0 {
			t.Errorf("with a seam at %d, a replay from the logged position differs, or asks %d times: %v", seam, replayed.asked, replayed.err)
		}
	}
}

func TestAWrongRationOnlyFromIsRefused(t *testing.T) {
	n, dir, other := new(network), t.TempDir(), config
	n.slot(junk(1000, freshKeys), carried('a', 0, 1))
	right := n.execute(t, dir)
	other.ChainID++
	chain, otherChain := must(Open(dir, config, protocol.Hash{})), must(Open(t.TempDir(), other, protocol.Hash{}))
	check, foreign := chain.rationCheck(chain.rationing.From), otherChain.rationCheck(2000)
	must(0, errors.Join(chain.Close(), otherChain.Close()))

	file := config
	for _, file.RationOnlyCheck = range []string{"", check, foreign} {
		file.RationOnlyFrom = new(uint64(2000))
		if _, err := Open(t.TempDir(), file, protocol.Hash{}); err == nil || !strings.Contains(err.Error(), "rationOnlyCheck") {
			t.Errorf("with a check of %q, a made-up position gives %v", file.RationOnlyCheck, err)
		}
	}
	file.RationOnlyFrom, file.RationOnlyCheck = new(uint64), check
	if got := n.executeWith(t, t.TempDir(), file); got.err != nil || got.head != right.head {
		t.Errorf("the logged pair gives another chain: %v", got.err)
	}
}

func TestAFolderThatHasItsRationOnlyFromNeedsNoCheck(t *testing.T) {
	for _, from := range []uint64{0, 2000} {
		n, dir, file := new(network), t.TempDir(), config
		chain := must(Open(dir, config, protocol.Hash{}))
		file.RationOnlyFrom, file.RationOnlyCheck = &from, chain.rationCheck(from)
		must(0, chain.Close())
		for nonce := range uint64(2) {
			n.slot(carried('a', nonce, 1))
			if got := n.executeWith(t, dir, file); got.err != nil || len(got.executed) != 1 {
				t.Errorf("with a ration from %d and a check of %q, it executes %v: %v", from, file.RationOnlyCheck, got.executed, got.err)
			}
			file.RationOnlyCheck = ""
		}
	}
}
