package admit

import (
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

var kHidden, kHear, kFall, kTol, kGrace, kAim = advice.K("HIDDEN", 2), advice.K("HEAR", 300), advice.K("FALL", 200), advice.K("TOL", 0), advice.K("GRACE", 0.8), advice.K("AIM", 0.93)

type demand struct {
	offer
	unheeded    time.Duration
	most        float64
	sent, shown [2]float64
}

func (d *demand) add(o offer, agreed protocol.Cutback, refusing bool, elapsed time.Duration) {
	for i, part := range [2]float32{agreed.Usual, agreed.Rest} {
		followOver(&d.sent[i], float64(part), elapsed, time.Duration(kHear*1e6))
		follow(&d.shown[i], d.sent[i], elapsed)
	}
	if d.most = max(d.most, o.all); agreed.Rest == 0 {
		d.most = o.all
	}
	usual, rest := o.usual/(1-d.shown[0]), (o.all-o.reserved-o.usual)/(1-d.shown[1])
	usual = min(usual, kHidden*d.most)
	latest := offer{all: min(o.reserved+usual+rest, kHidden*d.most), reserved: o.reserved, usual: usual}
	if latest.all > d.all {
		d.offer = latest
	} else if !refusing {
		var step float64
		followOver(&step, 1, elapsed, time.Duration(kFall*1e6))
		d.offer = d.plus(d.offer, -step).plus(latest, step)
	}
}

func (d *demand) cutback(aim float64) protocol.Cutback {
	var l Level
	l.Usual, l.Rest = d.share(aim)
	return protocol.Cutback{Usual: min(1-l.chance(0, 1), 0.98), Rest: min(1-l.Rest, 0.98)}
}

func (d *demand) heeded(excess, chained float64, elapsed time.Duration) bool {
	d.unheeded = min(max(d.unheeded+time.Duration((excess-1)*float64(elapsed)), 0), time.Second)
	return chained > 0.5 && d.unheeded.Seconds() < kGrace
}
