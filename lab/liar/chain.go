package liar

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/lab/agenda"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// padding is how many broadcasts go with each link. With fewer, operators notice a connection whose transactions
// their peers lack, and push its bodies, which makes relays three times as fast.
const padding = 8

// plantChains sends the best chain for the victims at a site, over and over. A chain starts before its victim is
// known, so it serves whichever race falls between its two ends.
func (l *Liar) plantChains(ctx context.Context, fault workload.Fault, site int) error {
	every := time.Duration(float64(time.Second) / fault.ChainsPerS)
	links, _ := newChainSearch(l.w, fault.Operators, site).best(every)
	c, err := l.connect(ctx, fault.Start())
	if c == nil {
		return err
	}
	defer c.Close()
	// A link's legs are the operators to send it to, by how long after the victim's own sending.
	legs, ahead := make([]map[time.Duration][]int, len(links)), time.Duration(0)
	for k, link := range links {
		legs[k] = map[time.Duration][]int{}
		for operator, arrival := range link {
			if !slices.Contains(fault.Operators, operator) {
				after := (arrival - l.span([]int{l.Self}, []int{operator})/2).Round(time.Millisecond)
				legs[k][after], ahead = append(legs[k][after], operator), max(ahead, -after)
			}
		}
	}
	var sends agenda.Agenda[client.Batch]
	for at, next := fault.Start(), fault.Start(); at < fault.End() && l.Scene.Clock.SleepUntil(ctx, at); at += time.Millisecond {
		if at >= next {
			next += every
			start := protocol.StampOf(l.Scene.Clock.Wall(at + ahead))
			for k := range links {
				// The liars list the links in order, after the thief and before the victim. That supports each edge, and opposes each short cut.
				listed := start + tooLate*3/4*protocol.Stamp(k+1)/protocol.Stamp(len(links))
				tx := []protocol.Tx{l.take(chainer, l.nonce.Add(1), start+protocol.SpanOf(lifetime), binary.BigEndian.AppendUint64(nil, uint64(listed))...).Body.Tx()}
				sends.Add(at+ahead/2, client.Batch{Txs: tx, To: fault.Operators})
				for after, operators := range legs[k] {
					sends.Add(at+ahead+after, client.Batch{Txs: tx, To: operators})
				}
			}
			sends.Add(at, l.fillers(padding*len(links)))
		}
		for batch, due := sends.Take(at); due; batch, due = sends.Take(at) {
			if err := c.Send(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// linkStamp reads from a link the stamp that the liars are to give it.
func linkStamp(link protocol.Tx) protocol.Stamp {
	return protocol.Stamp(binary.BigEndian.Uint64(link.Payload()[1:]))
}
