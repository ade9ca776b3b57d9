package traffic

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/workload"
)

// picker draws an index by weight. It holds the running sums.
type picker []float64

func newPicker(weights []float64) picker {
	sums, sum := make(picker, len(weights)), 0.0
	for i, weight := range weights {
		sum += weight
		sums[i] = sum
	}
	return sums
}

func (p picker) total() float64 { return p[len(p)-1] }

// pick maps a number in [0, 1) to an index.
func (p picker) pick(u float64) int {
	target := u * p.total()
	return sort.Search(len(p)-1, func(i int) bool { return p[i] > target })
}

func zipfWeights(count int, s float64) []float64 {
	weights := make([]float64, count)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -s)
	}
	return weights
}

// zipf draws ranks from 0 for any exponent; the standard library's needs one above 1. The head comes from a table,
// and the tail from the integral, which by then differs from the sum by less than a millionth.
type zipf struct {
	head  picker
	count int
	s     float64
	tail  float64
}

const zipfHead = 4096

func newZipf(count int, s float64) zipf {
	z := zipf{head: newPicker(zipfWeights(min(count, zipfHead), s)), count: count, s: s}
	if count > zipfHead {
		z.tail = z.integral(float64(count)+0.5) - z.integral(zipfHead+0.5)
	}
	return z
}

func (z *zipf) integral(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Pow(x, 1-z.s) / (1 - z.s)
}

func (z *zipf) pick(u float64) int {
	mass := u * (z.head.total() + z.tail)
	if mass < z.head.total() || z.tail == 0 {
		return z.head.pick(mass / z.head.total())
	}
	area := z.integral(zipfHead+0.5) + mass - z.head.total()
	x := math.Exp(area)
	if z.s != 1 {
		x = math.Pow(area*(1-z.s), 1/(1-z.s))
	}
	return min(max(int(x-0.5), zipfHead), z.count-1)
}

// LogUniform draws from a range so that each doubling is as likely as any other. A range from 0 is drawn evenly.
func LogUniform[T ~float64](r workload.Range[T], random *rand.Rand) T {
	u := random.Float64()
	if r[0] <= 0 {
		return r[1] * T(u)
	}
	return r[0] * T(math.Pow(float64(r[1]/r[0]), u))
}

func uniform[T ~float64](r workload.Range[T], random *rand.Rand) T {
	return r[0] + (r[1]-r[0])*T(random.Float64())
}

// intensity gives the rate a second at some time, and a later time up to which it stays the same.
type intensity func(at time.Duration) (rate float64, until time.Duration)

// arrivals returns a function that draws successive times. Each gap is a number of expected events:
// exponential gaps make a Poisson process, and gaps of 1 an even one.
func arrivals(rateAt intensity, gap func() float64) func() time.Duration {
	var at, until time.Duration
	var rate float64
	return func() time.Duration {
		for left := gap(); at != record.Never; at = until {
			if at >= until {
				rate, until = rateAt(at)
			}
			room := rate * (until - at).Seconds()
			if left < room {
				at += time.Duration(math.Ceil(left / rate * float64(time.Second)))
				break
			}
			left -= room
		}
		return at
	}
}

func evenly() float64 { return 1 }

func during(period workload.Period, rate float64) intensity {
	return func(at time.Duration) (float64, time.Duration) {
		switch {
		case at < period.Start():
			return 0, period.Start()
		case at < period.End():
			return rate, period.End()
		}
		return 0, record.Never
	}
}

func byPhase(w *workload.Workload, rate func(phase int) float64) intensity {
	return func(at time.Duration) (float64, time.Duration) {
		if at >= w.Duration() {
			return 0, record.Never
		}
		phase := w.PhaseAt(at)
		return rate(phase), w.PhaseStart(phase + 1)
	}
}

// pulsed moves a share of a flow into the start of each period, leaving the mean as it is.
func pulsed(pulses workload.Pulses, mean intensity) intensity {
	period, width := pulses.Period.Duration(), pulses.Width.Duration()
	if pulses.Share == 0 || width == 0 {
		return mean
	}
	return func(at time.Duration) (float64, time.Duration) {
		rate, until := mean(at)
		if rate == 0 {
			return 0, until
		}
		begun := at.Truncate(period)
		if at < begun+width {
			return rate * (1 - pulses.Share + pulses.Share*float64(period)/float64(width)), min(until, begun+width)
		}
		return rate * (1 - pulses.Share), min(until, begun+period)
	}
}
