package doorlink

import (
	"bytes"
	"testing"

	"tidewater/internal/door/deskapi"
)

func TestAPagesRoomIsUsedAgainOnlyOnceTheDoorAndTheSlotsHaveLetGo(t *testing.T) {
	var input bytes.Buffer
	var sent pages
	spent, last := false, map[*byte]int{}
	d := decoder{input: &input, buffers: buffers{spent: func() bool { return spent }}}
	const keptUntil, count = 3 * pageSlots, 8 * pageSlots
	for i := range count {
		page := bytes.Repeat([]byte{byte(i)}, leastReused+i)
		head, follow := appendDelivery(nil, nil, &deskapi.Delivery{Frames: [][]byte{page}}, &sent)
		input.Write(append(head, follow[0]...))
		spent = i >= keptUntil
		if _, err := d.next(kindDelivery); err != nil {
			t.Fatal(err)
		}
		delivery, err := d.readDelivery()
		if err != nil || !bytes.Equal(delivery.Frames[0], page) {
			t.Fatalf("page %d is changed: %v", i, err)
		}
		room := &delivery.Frames[0][0]
		if before, used := last[room]; used && (!spent || i-before <= pageSlots) {
			t.Fatalf("page %d has overwritten page %d", i, before)
		}
		last[room] = i
	}
	if len(last) > keptUntil {
		t.Errorf("%d pages took %d buffers", count, len(last))
	}
}
