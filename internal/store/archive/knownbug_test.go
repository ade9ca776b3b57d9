package archive

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/disk"
)

func TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade(t *testing.T) {
	var seen error
	if r := upgradeWithoutTheStart(t); len(r.LeftOut()) == 0 {
		seen = fmt.Errorf("it lacks %v, and says that it left out nothing", r.Missing())
	}
	knownbug.Always(t, seen)
}

// The source gives a block under the certificate of the empty block after it.
func TestASourceCannotMakeAReceiptNameALaterBlock(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	own, later := r.next(3), r.next(0)
	page := own.Proven()
	page.Certificate = later.Certificate
	if r.Import(page) != nil {
		check(t, r.Import(own.Proven()))
	}
	receipt, err := r.Receipt(own.Entries[0].ID)
	check(t, err)
	var seen error
	if named, height := receipt.Certificate.Result.Height, own.Certificate.Result.Height; named != height {
		seen = fmt.Errorf("the receipt of a transaction in block %d names block %d", height, named)
	}
	knownbug.Always(t, seen)
}
