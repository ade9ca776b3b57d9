package follower

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestNoSenderTakesAllOfTheWayUpstream(t *testing.T) {
	network, o := doortest.Start(t, nil), new(outbound)
	long, short := numbered(t, network, 0, protocol.MaxBundleCalls), numbered(t, network, 0, 4)
	var ends []func()
	send := func(source *desk.Source, body protocol.Unit) bool {
		item := deskapi.Item{Body: body}
		binary.BigEndian.PutUint64(item.Ref[:], uint64(len(ends)))
		end, taken := o.take(0, source, []deskapi.Item{item})
		if taken {
			ends = append(ends, end)
		}
		return taken
	}
	hog := &desk.Source{Address: 1}
	for _, flooder := range []func() *desk.Source{func() *desk.Source { return hog }, func() *desk.Source { return new(*hog) }} {
		for range 1000 {
			send(flooder(), long)
		}
		if send(flooder(), long) || !send(&desk.Source{Address: 1}, short) || !send(&desk.Source{Address: 2}, long) {
			t.Fatalf("with %d bytes on their way, the flood goes on or a bystander is refused", o.bytes)
		}
	}
	for _, end := range ends {
		end()
	}
	if o.bytes != 0 || len(o.bySource)+len(o.byAddress) > 0 {
		t.Errorf("%d bytes of %d sources are left", o.bytes, len(o.bySource))
	}
}

func TestTheWayUpstreamFitsASmallMemory(t *testing.T) {
	o, source := &outbound{memory: 256 << 20}, new(desk.Source)
	if !o.hasRoom(source, 2*protocol.MaxClientFrame) || o.hasRoom(source, int(o.memory/16)) {
		t.Error("it has no room for the largest frame, or gives one sender a sixteenth of the memory")
	}
}

func TestRepeatsGoUpstreamOnlyAtTheirRate(t *testing.T) {
	o, passed := new(outbound), 0
	body := numbered(t, doortest.Start(t, nil), 0, protocol.MaxBundleCalls)
	send := func(now time.Duration, ref byte) bool {
		end, taken := o.take(now, new(desk.Source), []deskapi.Item{{Body: body, Ref: protocol.Ref{ref}}})
		if taken {
			end()
		}
		return taken
	}
	for passed < 1000 && send(0, 1) {
		passed++
	}
	if passed < 2 || passed > repeatRate.Burst/protocol.MaxBundleCalls || !send(0, 2) || !send(time.Second, 1) {
		t.Errorf("%d repeats passed at once, or a new bundle or a later repeat did not", passed)
	}
}

func TestRepeatsOfLargePayloadsAreChargedForTheirBytes(t *testing.T) {
	o, bytes := new(outbound), 0
	items := []deskapi.Item{{Body: protocol.Unit(doortest.Start(t, nil).Sign(1, 4000))}}
	for end, taken := o.take(0, new(desk.Source), items); taken; end, taken = o.take(0, new(desk.Source), items) {
		end()
		bytes += len(items[0].Body)
	}
	if bytes == 0 || bytes > 8<<20 { // half of what puts a connection in debt
		t.Errorf("%d bytes of repeats passed at once", bytes)
	}
}
