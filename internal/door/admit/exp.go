package admit

import (
	"math"
	"os"
	"strconv"
	"time"
)

// These are candidates for a bound on the backlog, each off unless its variable is set. journal/a-bound-through-stalls.md compares them.
var (
	xAge   = knob("XAGE")   // past this age, admit only xK times what becomes final
	xK     = knob("XK")     //
	xRoom  = knob("XROOM")  // keep the backlog within so many seconds of the best final rate
	xAlone = knob("XALONE") // and do without the governor
	xQ     = knob("XQ")     // keep the queue, once it is xS old, within so many seconds of the best proved rate
	xS     = knob("XS")     //
)

func knob(name string) float64 { v, _ := strconv.ParseFloat(os.Getenv(name), 64); return v }

type bound struct {
	best, final, last, proved float64
}

func (b *bound) budget(dt float64, load Load, g *governor) float64 {
	w, budget := load.Window, unlimited
	follow(&b.final, (w.Final-b.last)/dt, dt, 0.7)
	b.last, b.best = w.Final, max(b.best*math.Exp(-dt/15), b.final, minRate)
	then := g.ago(time.Second)
	b.proved = max(b.proved*math.Exp(-dt/15), (w.Final-then.Final)/max(g.now-then.at+max(then.Wait-w.Wait, 0).Seconds(), 1), minRate)
	if xAge > 0 && (w.Wait-load.Excused).Seconds() > xAge {
		return max(minRate, xK*b.final)
	}
	if queue := w.Wait.Seconds() - g.usual; xQ > 0 && g.loaded && queue > xS && queue*came(w) > xQ*b.proved {
		return max(minRate, xK*b.final)
	}
	if room := xRoom * b.best; xRoom > 0 && w.Waiting > room/2 {
		budget = max(b.final+(room-w.Waiting)/0.5, minRate)
	}
	return budget
}
