package liar

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"tidewater/client"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// shadow is the thief's machine beside one operator, honest or not. When a
// victim's transaction arrives there, the shadow sends the thief's to that
// operator after a fixed delay. So the victim has the same small lead at every
// operator.
//
// Shadows do not talk. Whether to race, the lead and the thief's bytes all follow from the victim's reference.
type shadow struct {
	*Liar
	fault   workload.Fault
	victims map[protocol.PublicKey]int
	chance  float64
	sighted chan record.Race
}

func newShadow(l *Liar, fault workload.Fault) *shadow {
	return &shadow{
		Liar: l, fault: fault, victims: l.Scene.MakerKeys(fault.VictimMakers), sighted: make(chan record.Race, 1024),
		chance: fault.RacesPerS / traffic.MakerRate(l.w, l.w.PhaseAt(fault.Start()+time.Millisecond), fault.VictimMakers),
	}
}

// tap shows the shadows what an operator receives, and changes nothing.
type tap struct {
	replica.Author
	shadows []*shadow
}

func (t tap) List(w *lane.Writer, run *pool.Run, stamp protocol.Stamp) {
	for _, s := range t.shadows {
		s.see(run, stamp)
	}
	t.Author.List(w, run, stamp)
}

func (s *shadow) see(run *pool.Run, stamp protocol.Stamp) {
	now := s.Scene.Clock.Now()
	if !s.fault.Covers(now) {
		return
	}
	for _, tx := range run.Txs {
		if _, victim := s.victims[accountOf(tx)]; victim && float64(binary.BigEndian.Uint32(tx.Ref[8:])) < s.chance*float64(tx.Calls())*(1<<32) {
			select {
			case s.sighted <- record.Race{Victim: tx.ID, VictimRef: tx.Ref, Seen: now - max(time.Since(stamp.Time()), 0)}:
			default:
			}
		}
	}
}

func (s *shadow) answer(race record.Race) move {
	victim := protocol.ID(race.VictimRef)
	lot := binary.BigEndian.Uint64(victim[16:])
	return move{
		due:      race.Seen + traffic.LogUniform(s.fault.React, rand.New(rand.NewPCG(lot, 0))).Duration(),
		sign:     func() pool.Item { return s.take(thief, lot, victim.UnitExpiry()-protocol.Second) },
		recorded: s.Self == s.fault.Operators[0],
	}
}

var errOutOfReach = errors.New("a shadow reaches only the operator beside it")

func (s *shadow) run(ctx context.Context) error {
	if !s.Scene.Clock.SleepUntil(ctx, s.fault.Start()-leadIn) {
		return nil
	}
	c, err := client.New(client.Config{Genesis: s.g, TLS: scene.ClientTLS(s.w), Dial: func(ctx context.Context, operator int, _ string) (net.Conn, error) {
		if operator != s.Self {
			return nil, errOutOfReach
		}
		return new(net.Dialer).DialContext(ctx, "tcp", s.Scene.Doors[s.Self][0])
	}})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, stop := context.WithDeadline(ctx, s.Scene.Clock.Wall(s.fault.End()+lifetime))
	defer stop()
	return s.race(ctx, c, []int{s.Self}, s.sighted, s.answer)
}
