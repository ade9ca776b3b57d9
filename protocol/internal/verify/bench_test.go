package verify

import (
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"
	"time"
)

var traffic = sync.OnceValue(func() []signed { return crowd(1 << 15) })

// measure reports the median, and the first decile for a machine that is shared.
func measure(b *testing.B, batch *Batch, all []signed, size int) {
	var times []float64
	for next := 0; b.Loop(); next = (next + size) % len(all) {
		began := time.Now()
		expect(b, batch, all[next:][:size])
		times = append(times, time.Since(began).Seconds()*1e6/float64(size))
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2], "us/sig")
	b.ReportMetric(times[len(times)/10], "p10-us/sig")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkCrowd(b *testing.B) {
	for _, name := range []string{"lanes", "library"} {
		for _, size := range []int{1, 8, 16, 32, 64, 256, 512, 1024, 2048} {
			if e := engines()[name]; e != nil {
				b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) { measure(b, newBatch(e), traffic(), size) })
			}
		}
	}
}

// Run it with -benchtime 480x, which is one pass. On a second, every key would be known.
func BenchmarkRetail(b *testing.B) {
	const size = 1 << 10
	measure(b, NewBatch(), retail(480*size), size)
}

func BenchmarkBadSignatures(b *testing.B) {
	for _, oneIn := range []int{256, 1} {
		all := slices.Clone(traffic()[:1<<13])
		for i := 0; i < len(all); i += oneIn {
			all[i] = all[i].shifted(big.NewInt(1))
		}
		for name, e := range engines() {
			for _, size := range []int{256, 2048} {
				b.Run(fmt.Sprintf("%s/oneIn%d/%d", name, oneIn, size), func(b *testing.B) { measure(b, newBatch(e), all, size) })
			}
		}
	}
}
