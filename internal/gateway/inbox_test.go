package gateway

import "testing"

func TestAClientThatNeverReadsIsCutOffAtTheLimit(t *testing.T) {
	box := newInbox()
	for range 2 * maxInboxBytes / 8000 {
		box.post(mail{positions: make([]uint64, 1000)})
		if box.mail.bytes() > maxInboxBytes {
			t.Fatalf("the inbox holds %d bytes", box.mail.bytes())
		}
	}
	if m := box.take(); m.farewell != errSlowClient || m.bytes() > 0 { //nolint:errorlint // It must be that very value.
		t.Fatalf("farewell %v with %d bytes", m.farewell, m.bytes())
	}
}

func TestTheSweepFreesTheWatchesOfClosedClients(t *testing.T) {
	table, gone, staying := newWatchTable(0), newInbox(), newInbox()
	wants := make([]want, 3*lockedSteps)
	for i := range wants {
		wants[i].id[30], wants[i].id[31], wants[i].until = byte(i>>8), byte(i), forever
	}
	table.add(gone, wants)
	table.add(staying, wants[:10])
	gone.close()
	table.sweep(0, 0)
	if table.size() != 10 || len(table.byID) != 10 || gone.watches != 0 || staying.watches != 10 {
		t.Fatalf("%d watches on %d IDs remain", table.size(), len(table.byID))
	}
}
