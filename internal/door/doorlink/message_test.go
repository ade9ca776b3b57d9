package doorlink

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func keyOf(number int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(number), 1}) }

// genesisOf makes a network whose operator i has keyOf(i).
func genesisOf(t testing.TB, name string) *protocol.Genesis {
	t.Helper()
	draft := protocol.Genesis{Name: name}
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: keyOf(i).Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 11+i)})
	}
	genesis, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	return genesis
}

// batchOf has one event of each kind, and then frames of three transactions of the usual size.
func batchOf(t testing.TB, genesis *protocol.Genesis, frames int) *deskapi.Batch {
	t.Helper()
	b := &deskapi.Batch{Sent: time.Hour, Pending: 7, IDs: []protocol.ID{{1}, {2}}, Events: []deskapi.Event{
		{Stream: 1, Kind: deskapi.Watch, Count: 1, Address: 9}, {Stream: 2, Kind: deskapi.Follow, From: 1 << 40, Strand: protocol.Strand{Index: 3, Of: 32}}, {Stream: 3, Kind: deskapi.Drained}, {Stream: 4, Kind: deskapi.Closed},
	}}
	for i := range 3 * frames {
		if i%3 == 0 {
			b.Events = append(b.Events, deskapi.Event{Stream: deskapi.Stream(i), Age: time.Duration(i), Count: 3, Kind: deskapi.Submit, Flags: deskapi.Receipts | deskapi.Confirm})
		}
		tx, err := protocol.SignTx(genesis.Network(), keyOf(9), uint64(i), protocol.Second, make([]byte, 87))
		if err != nil {
			t.Fatal(err)
		}
		id, ref := tx.Names(genesis.Network())
		b.Items = append(b.Items, deskapi.Item{Body: protocol.Unit(tx), ID: id, Ref: ref})
	}
	b.Events = append(b.Events, deskapi.Event{Stream: 5, Kind: deskapi.Decline, Count: 1, Flags: deskapi.Receipts})
	return b
}

// bundled adds a frame with a bundle of two accounts to b.
func bundled(t testing.TB, genesis *protocol.Genesis, b *deskapi.Batch) *deskapi.Batch {
	t.Helper()
	bundle, err := protocol.SignBundle(genesis.Network(), protocol.Second, protocol.ID{}, []protocol.UnsignedCall{{Key: keyOf(8)}, {Key: keyOf(9), Payload: []byte{1}}})
	if err != nil {
		t.Fatal(err)
	}
	id := bundle.Header().ID()
	b.Events = append(b.Events, deskapi.Event{Stream: 6, Kind: deskapi.Submit, Count: 1})
	b.Items = append(b.Items, deskapi.Item{Body: protocol.Unit(bundle), ID: id, Ref: protocol.Ref(id)})
	return b
}

func deliveryOf(sizes ...int) *deskapi.Delivery {
	d := &deskapi.Delivery{Undecided: 7, Credit: deskapi.Credit{Items: 5, Bytes: 1 << 50}, State: &deskapi.State{
		Head: protocol.Head{Height: 1, Size: 2, Time: 3, Clock: 4, Ready: true}, Advice: 1.5, Moved: 6, NeedlessUntil: 5, PeersAdmit: true, Unheard: 7, Doors: []string{"https://a", "https://b"}, Beat: true,
		Waiting: []deskapi.Stream{8, 9}, Granting: true, Grants: []deskapi.Grant{{Stream: 8, Rate: 100, Limit: protocol.CodeOverPass}},
		Issuers: &protocol.Issuers{Free: protocol.LeastFree, List: []protocol.Issuer{{Key: protocol.PublicKey{1}, Total: protocol.LeastFree, URL: "u"}}},
	}, Sends: []deskapi.Send{{Stream: 7, Frame: deskapi.NoFrame, Certificate: deskapi.NoFrame, Close: true}}}
	for i, size := range sizes {
		frame := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(frame)
		d.Frames, d.Sends = append(d.Frames, frame), append(d.Sends, deskapi.Send{Stream: deskapi.Stream(i), Frame: int32(i), Wasted: uint32(i), Mark: i == 1})
	}
	return d
}

func encodeDelivery(d *deskapi.Delivery) []byte {
	b, follow := appendDelivery(nil, nil, d, new(pages))
	return append(b, slices.Concat(follow...)...)
}

// decodeOne returns the first message in b, and its encoding.
func decodeOne(genesis *protocol.Genesis, b []byte) (any, []byte, error) {
	d := decoder{input: bytes.NewReader(b), genesis: genesis}
	k, err := d.next(kindHello, kindTimes, kindBatch, kindDelivery)
	switch {
	case err != nil:
		return nil, nil, err
	case k == kindHello:
		h, err := d.readHello()
		return h, h.encode(), err
	case k == kindTimes:
		t, err := d.readTimes()
		return t, t.append(nil), err
	case k == kindBatch:
		batch, err := d.readBatch()
		if err != nil {
			return nil, nil, err
		}
		return batch, appendBatch(nil, batch), nil
	}
	delivery, err := d.readDelivery()
	if err != nil {
		return nil, nil, err
	}
	return delivery, encodeDelivery(delivery), nil
}

func TestEveryValueArrivesAsItLeft(t *testing.T) {
	genesis := genesisOf(t, "test")
	h, ts, batch, delivery := hello{"https://door", true}, times{1, 2, 3, 4, deskapi.Lease{Heard: 5, Passed: 6}}, bundled(t, genesis, batchOf(t, genesis, 2)), deliveryOf(1, 100)
	batch.Lapsed, batch.Full = true, true
	batch.Passes = slices.Repeat([]protocol.Pass{{Quota: protocol.LeastFree, Expiry: 5}}, 500) // more than one message holds
	for _, c := range []struct {
		value   any
		encoded []byte
	}{{h, h.encode()}, {ts, ts.append(nil)}, {batch, appendBatch(nil, batch)}, {delivery, encodeDelivery(delivery)}} {
		if got, _, err := decodeOne(genesis, c.encoded); err != nil || !reflect.DeepEqual(got, c.value) {
			t.Errorf("%+v arrived as %+v (%v)", c.value, got, err)
		}
		for size := range len(c.encoded) {
			if _, _, err := decodeOne(genesis, c.encoded[:size]); err == nil {
				t.Errorf("the first %d bytes of a %T were taken for all of it", size, c.value)
			}
		}
	}
}

func TestWhatBreaksTheDesksRulesIsRefused(t *testing.T) {
	genesis := genesisOf(t, "test")
	batch := func(spoil func(*deskapi.Batch)) []byte {
		b := bundled(t, genesis, batchOf(t, genesis, 1))
		spoil(b)
		return appendBatch(nil, b)
	}
	delivery := func(spoil func(*deskapi.Delivery)) []byte {
		d := deliveryOf(1)
		spoil(d)
		return encodeDelivery(d)
	}
	for cause, encoded := range map[string][]byte{
		"do not add up":  batch(func(b *deskapi.Batch) { b.Events[4].Count++ }),
		"to its lists":   batch(func(b *deskapi.Batch) { b.IDs = b.IDs[:1] }),
		"no event has":   batch(func(b *deskapi.Batch) { b.Events[0].Kind = 0 }),
		"out of range":   batch(func(b *deskapi.Batch) { b.Events[4].Age = -1 }),
		"shorter than":   batch(func(b *deskapi.Batch) { b.Items[2].Body, b.Items[3].Body = b.Items[2].Body[:130], nil }),
		"more bodies":    batch(func(b *deskapi.Batch) { b.Items[2].Body = slices.Repeat(b.Items[2].Body, 2) }),
		"shares its":     batch(func(b *deskapi.Batch) { b.Items[2], b.Items[3] = b.Items[3], b.Items[2] }),
		"accounts of":    batch(func(b *deskapi.Batch) { b.Items[3].Body[protocol.BundleHeaderSize+2*len(protocol.PublicKey{})] = 1 }),
		"header says":    batch(func(b *deskapi.Batch) { b.Items[3].Body = b.Items[3].Body[:100] }),
		"network":        appendBatch(nil, batchOf(t, genesisOf(t, "other"), 1)),
		"limit is 8192":  batch(func(b *deskapi.Batch) { b.Events = make([]deskapi.Event, deskapi.MaxEvents+1) }),
		"names no frame": delivery(func(d *deskapi.Delivery) { d.Sends[0].Certificate = 1 }),
		"the limit is":   delivery(func(d *deskapi.Delivery) { d.Frames = append(d.Frames, make([]byte, deskapi.MaxFrameBytes)) }),
		"has 4294967295": {byte(kindBatch), 255, 255, 255, 255},
		"out of place":   {9, 0, 0, 0, 0},
	} {
		if _, _, err := decodeOne(genesis, encoded); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	genesis := genesisOf(f, "test")
	for _, seed := range [][]byte{hello{"https://door", true}.encode(), times{1, 2, 3, 4, deskapi.Lease{Heard: 5, Passed: 6}}.append(nil),
		appendBatch(nil, bundled(f, genesis, batchOf(f, genesis, 1))), encodeDelivery(deliveryOf(1, 20))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		value, encoded, err := decodeOne(genesis, b)
		if err == nil && !bytes.HasPrefix(b, encoded) {
			t.Errorf("%x was read as %+v", b, value)
		}
		batch, _ := value.(*deskapi.Batch)
		for i := 0; batch != nil && i < len(batch.Items); i++ {
			if bundle := batch.Items[i].Body.Bundle(); bundle != nil {
				counts := make([]uint16, bundle.Header().AccountCount())
				if bundle.CountCalls(counts); slices.Contains(counts, 0) {
					t.Errorf("an account of %x has no call", bundle)
				}
			}
		}
	})
}

func TestALongerRouteIsNoticed(t *testing.T) {
	trips := newLeastTrip()
	for _, step := range []struct{ now, trip, least time.Duration }{
		{0, 5, 5}, {1, 3, 3}, {2, 9, 3}, {delayWindow, 8, 3}, {2 * delayWindow, 9, 8}, {2*delayWindow + 1, -4, 0},
	} {
		if least := trips.add(step.now, step.trip); least != step.least {
			t.Errorf("after %+v the least is %v", step, least)
		}
	}
}

func TestAStopwatchThatStoodStillIsToldFromALinkThatWasHeldUp(t *testing.T) {
	const ahead = time.Hour
	var leads leastLead
	for i, c := range []struct {
		now, lead, trip time.Duration
		frozen          bool
	}{
		{now: 10 * ms, lead: ahead + ms, trip: 2 * ms},
		{now: 900 * ms, lead: ahead + 800*ms, trip: 801 * ms}, // held up
		{now: time.Hour, lead: ahead + time.Second, trip: ms}, // drifted
		{now: time.Hour + time.Second, lead: ahead + 1200*ms, trip: ms, frozen: true},
	} {
		if leads.frozen(c.now, c.lead, c.trip) != c.frozen {
			t.Errorf("reading %d is misjudged", i)
		}
	}
}

func TestGrantsOfAnyCountCrossInMessagesThatAnEarlierDoorSkips(t *testing.T) {
	for _, count := range []int{0, maxOptional / grantSize, deskapi.MaxGrants, deskapi.MaxGrants + 1} {
		sent := deliveryOf()
		sent.State.Grants = nil
		for i := range count {
			sent.State.Grants = append(sent.State.Grants, deskapi.Grant{Stream: deskapi.Stream(i), Rate: float32(1 + i)})
		}
		got, _, err := decodeOne(nil, encodeDelivery(sent))
		if (err != nil) != (count > deskapi.MaxGrants) || err == nil && !reflect.DeepEqual(got.(*deskapi.Delivery).State, sent.State) {
			t.Errorf("%d grants did not arrive as they should: %v", count, err)
		}
	}
}
