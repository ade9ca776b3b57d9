package order_test

import (
	"fmt"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// The worked example of docs/concepts.md. Lane 4 lies so that B has the lowest median stamp, and A still goes first.
func Example() {
	const ms order.Stamp = 10_000
	type report struct {
		tx byte
		at order.Stamp
	}
	lanes := [][]report{
		{{'A', 10}, {'B', 15}, {'C', 50}},
		{{'A', 20}, {'B', 25}, {'C', 55}},
		{{'C', 30}, {'A', 60}, {'B', 65}},
		{{'C', 35}, {'A', 70}, {'B', 75}},
		{{'B', 1}, {'C', 40}, {'A', 99}},
	}
	o := order.New(order.Params{Lanes: 5, Hold: 200 * ms, Deadline: 300 * ms})
	slots := map[byte]order.Slot{}
	for _, tx := range []byte("ABC") {
		slots[tx] = o.Add(protocol.Ref{tx})
	}
	for _, cut := range []order.Stamp{50, 100} {
		for lane := range lanes {
			for len(lanes[lane]) > 0 && lanes[lane][0].at <= cut {
				o.Report(lane, slots[lanes[lane][0].tx], lanes[lane][0].at*ms)
				lanes[lane] = lanes[lane][1:]
			}
		}
		fmt.Printf("block up to %d ms:\n", cut)
		for _, out := range o.Advance([]order.Stamp{cut * ms, cut * ms, cut * ms, cut * ms, cut * ms}, nil) {
			fmt.Printf("%c, closes its batch: %v\n", o.Ref(out.Slot)[0], out.Closes)
		}
	}
	// Output:
	// block up to 50 ms:
	// block up to 100 ms:
	// A, closes its batch: true
	// B, closes its batch: true
	// C, closes its batch: true
}
