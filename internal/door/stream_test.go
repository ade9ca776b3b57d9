package door_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestReceiptsShareOneProofAndCertificate(t *testing.T) {
	network := doortest.Start(t, nil)
	trader, other := connect(t, network), connect(t, network)
	trader.send(&protocol.Follow{})
	txs := signMany(network, 0, 300, 40)
	for frame := range slices.Chunk(txs, 50) {
		trader.submit(frame[:20]...)
		trader.settle()
		other.send(&protocol.Submit{Txs: frame[20:]})
		other.settle()
	}
	network.Seal()
	for receipts, positions := 0, 0; receipts == 0 || positions == 0; {
		switch frame := expect[protocol.Frame](trader).(type) {
		case *protocol.Receipts:
			if receipts = len(frame.Entries); receipts != 120 {
				t.Fatalf("%d receipts in the frame, want all 120", receipts)
			}
		case *protocol.Page:
			positions = len(frame.Entries)
		}
	}
	if trader.certificates != 1 {
		t.Errorf("the certificate came %d times", trader.certificates)
	}
	other.settle() // it asked for no receipts, so nothing comes first
}

func TestBadInputGetsItsOwnCodeAndDisturbsNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	s := connect(t, network)
	bad := badInputs(network)
	for i, input := range bad {
		s.submit(input.tx, network.Sign(uint64(100+i), network.Genesis.Params.MaxPayload))
		s.expectRefusal(input.tx, input.code)
	}
	whole := (&protocol.Submit{Txs: []protocol.Tx{network.Sign(1, 8)}}).AppendFrame(nil)
	for _, frame := range [][]byte{{}, {200}, whole[:len(whole)-1], append(slices.Clone(whole), 0), {1, 0x80, 0, 0, 0, 0}} {
		s.write(frame)
		s.expectError(protocol.CodeMalformed)
	}
	s.write([]byte{1, 0, 255, 255, 255, 255})
	s.expectError(protocol.CodeTooLarge)
	if err := s.socket.Write(t.Context(), websocket.MessageText, whole); err != nil {
		t.Fatal(err)
	}
	s.expectError(protocol.CodeMalformed)

	network.Seal()
	if got := len(expect[*protocol.Receipts](s).Entries); got != len(bad) || network.Archive.Size() != uint64(got) {
		t.Fatalf("%d receipts and %d positions, want %d", got, network.Archive.Size(), len(bad))
	}
	s.write(make([]byte, protocol.MaxClientFrame+1))
	s.expectError(protocol.CodeTooLarge)
	s.expectClosed()
}

func TestTheDoorDropsAForger(t *testing.T) {
	network := doortest.Start(t, nil)
	forger, owner := connect(t, network), connect(t, network)
	genuine := network.Sign(1, 8)
	forger.submit(network.Sign(2, 8), flipped(genuine, -10))
	forger.expectRefusal(genuine, protocol.CodeBadSignature)
	forger.expectError(protocol.CodeBadSignature)
	forger.expectClosed()

	owner.submit(genuine)
	owner.settle()
	network.Seal()
	owner.expectReceipt(genuine, 1)
}

func TestAForgerWhoPassedTheDoorIsStillCaught(t *testing.T) {
	network := doortest.Start(t, nil)
	s := connect(t, network)
	s.submit(signMany(network, 0, 100, 8)...)
	s.settle()
	s.submit(slices.Repeat([]protocol.Tx{flipped(network.Sign(1000, 8), -10)}, 100)...)
	expect[*protocol.Refusals](s)
	s.expectError(protocol.CodeBadSignature)
	if got := len(network.Pending()); got != 100 {
		t.Fatalf("%d were admitted, want only the good 100", got)
	}
}

func TestField10LateDuplicateGetsItsReceipt(t *testing.T) {
	network := doortest.Start(t, nil)
	txs := signMany(network, 0, 3, 8)
	network.Seal(txs...)
	s := connect(t, network)
	for _, age := range []protocol.Stamp{0, 22 * protocol.Second, 3600 * protocol.Second} {
		network.SetState(desk.State{Clock: age})
		network.Seal()
		s.submit(txs[1])
		s.expectReceipt(txs[1], 1)
		s = connect(t, network)
		s.send(&protocol.Watch{IDs: []protocol.ID{network.ID(txs[2])}})
		s.expectReceipt(txs[2], 2)
		if len(network.Pending()) > 0 {
			t.Fatal("a repeat reached the node")
		}
	}
}

func TestWatchesEndWithAReceiptOrExpiry(t *testing.T) {
	network := doortest.Start(t, nil)
	ordered, never := network.Sign(1, 8), network.Sign(2, 8)
	sessions := []*session{connect(t, network), connect(t, network), connect(t, network)}
	for _, s := range sessions {
		s.send(&protocol.Watch{IDs: []protocol.ID{network.ID(ordered), network.ID(never), network.ID(ordered)}})
		s.settle()
	}
	network.Seal(ordered)
	for _, s := range sessions {
		s.expectReceipt(ordered, 0)
	}
	network.SetState(desk.State{Clock: 40 * protocol.Second})
	network.Seal()
	for _, s := range sessions {
		s.expectRefusal(never, protocol.CodeExpired)
	}
}

func TestNoReceiptSlipsBetweenAWatchAndAPage(t *testing.T) {
	network := doortest.Start(t, nil)
	s := connect(t, network)
	for i, tx := range signMany(network, 0, 500, 8) {
		s.send(&protocol.Watch{IDs: []protocol.ID{network.ID(tx)}})
		network.Seal(tx)
		for expect[*protocol.Receipts](s).Start() != uint64(i) { //nolint:revive // A receipt may come twice.
		}
	}
}

func TestARefusedTransactionStillGetsItsReceipt(t *testing.T) {
	network := doortest.Start(t, nil)
	s := connect(t, network)
	for i, refusal := range []struct {
		state desk.State
		code  protocol.Code
	}{{desk.State{Behind: "catching up"}, protocol.CodeBehind}, {desk.State{Lag: admit.MaxLag + time.Second}, protocol.CodeBusy}} {
		network.SetState(refusal.state)
		doortest.Eventually(t, "the node reacts", func() bool {
			var status desk.Status
			get(t, network.URL()+"/v1/status", &status)
			return !status.Ready && (refusal.code == protocol.CodeBehind || status.AccountAllowance == 0)
		})
		tx := network.Sign(uint64(i), 8)
		s.submit(tx)
		s.expectRefusal(tx, refusal.code)
		if len(network.Pending()) > 0 {
			t.Fatal("a refused transaction was admitted")
		}
		network.Seal(tx) // as if other operators had admitted it
		s.expectReceipt(tx, uint64(i))
	}
}

func TestWatchesAreLimited(t *testing.T) {
	network := doortest.Start(t, nil)
	s := connect(t, network)
	id, ids := network.ID(network.Sign(1, 8)), make([]protocol.ID, protocol.MaxFrameItems)
	for frame := range (1<<18)/len(ids) + 1 {
		for i := range ids {
			ids[i] = id
			copy(ids[i][8:], []byte{byte(frame), byte(i >> 8), byte(i)})
		}
		s.send(&protocol.Watch{IDs: ids})
	}
	if got := expect[*protocol.Refusals](s).Items; len(got) != len(ids) || got[0] != (protocol.Refusal{ID: ids[0], Code: protocol.CodeLimit}) {
		t.Fatalf("got %d refusals, the first %v", len(got), got[0])
	}
}

// readFeed reads until the feed has reached end, and fails at a gap or a repeat.
func (s *session) readFeed(from, end uint64) uint64 {
	s.Helper()
	for from < end {
		page := expect[*protocol.Page](s)
		if page.Start() != from {
			s.Fatalf("a page starts at %d, want %d", page.Start(), from)
		}
		from = page.End()
	}
	return from
}

func TestField11StuckReaderHoldsNobodyUp(t *testing.T) {
	network := doortest.Start(t, nil)
	stuck, healthy := connect(t, network), connect(t, network)
	stuck.send(&protocol.Follow{})
	healthy.send(&protocol.Follow{})
	const blocks, each = 20, 400 // 32 MB, which no socket buffers
	for block := range blocks {
		network.Seal(signMany(network, block*each, each, 4000)...)
		healthy.readFeed(uint64(block*each), uint64(block*each+each))
	}
	stuck.readFeed(0, blocks*each)
}

func TestField12LargeBatchResumesAnywhere(t *testing.T) {
	network := doortest.Start(t, nil)
	const size = 6000
	network.Seal(signMany(network, 0, size, 200)...)
	for from := uint64(0); from < size; from -= 7 {
		s := connect(t, network)
		s.send(&protocol.Follow{From: from})
		if from = s.readFeed(from, from+1); from == size {
			break
		}
	}
}

func TestField13CrowdIsLimitedAndAllAreServed(t *testing.T) {
	const limit = 200
	network := doortest.Start(t, func(c *door.Config, _ *desk.Config) { c.MaxStreams = limit })
	var crowd []*session
	for range limit {
		s := connect(t, network)
		s.send(&protocol.Follow{})
		crowd = append(crowd, s)
	}
	expectFailure(t, http.MethodGet, network.URL()+protocol.StreamPath, "", protocol.CodeLimit)
	network.Seal(signMany(network, 0, 100, 8)...)
	for _, s := range crowd {
		s.readFeed(0, 100)
	}
}

func TestAHoleIsReportedAndPassed(t *testing.T) {
	source := doortest.Start(t, nil)
	network := doortest.Start(t, nil) // the same network, with an empty archive
	txs := signMany(source, 0, 3, 8)
	s := connect(t, network)
	s.send(&protocol.Watch{IDs: []protocol.ID{source.ID(txs[2])}})
	s.settle()
	source.Seal(txs...)
	page, err := source.Archive.At(2)
	if err != nil || network.Archive.Import(page) != nil {
		t.Fatal("cannot copy the page", err)
	}
	s.expectReceipt(txs[2], 2)
	s.send(&protocol.Follow{})
	s.expectError(protocol.CodeNotHeld)
}

// Nothing would look again once the hole is filled, so its client must ask elsewhere.
func TestAWatchOfAPositionThatIsYetToBeFetchedIsRefused(t *testing.T) {
	source, network := doortest.Start(t, nil), doortest.Start(t, nil)
	txs := signMany(source, 0, 3, 8)
	source.Seal(txs...)
	page, err := source.Archive.At(2)
	if err != nil || network.Archive.Import(page) != nil {
		t.Fatal("cannot copy the page", err)
	}
	for _, back := range network.Desks {
		back.Match()
	}
	network.Join(source.ID(txs[0]), 0)
	s := connect(t, network)
	s.send(&protocol.Watch{IDs: []protocol.ID{source.ID(txs[0])}})
	s.expectRefusal(txs[0], protocol.CodeNotHeld)
}

func TestARefusalForExpiryDoesNotWaitBehindLookups(t *testing.T) {
	network := doortest.Start(t, nil)
	old := signMany(network, 0, 1000, 8)
	network.Seal(old...)
	late := network.SignUntil(1000, 8, network.State().Clock+protocol.Second)
	network.SetState(desk.State{Clock: 2 * protocol.Second})
	s := connect(t, network)
	s.submit(append(old, late)...)
	for receipts := 0; ; {
		frame, err := s.read(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		switch frame := frame.(type) {
		case *protocol.Receipts:
			receipts++
		case *protocol.Refusals:
			if want := (protocol.Refusal{ID: network.ID(late), Code: protocol.CodeExpired}); frame.Items[0] != want || receipts >= len(old)/2 {
				t.Fatalf("got %v after %d receipts", frame.Items, receipts)
			}
			return
		}
	}
}

func TestAJustExpiredRepeatGetsItsReceipt(t *testing.T) {
	network := doortest.Start(t, nil)
	tx := network.SignUntil(1, 8, network.State().Clock+protocol.Second)
	network.Seal(tx)
	network.SetState(desk.State{Clock: 2 * protocol.Second})
	s := connect(t, network)
	s.submit(tx)
	s.expectReceipt(tx, 0)
}
