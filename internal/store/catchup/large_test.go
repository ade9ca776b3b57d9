package catchup

import (
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestACheckpointLargerThanARecordIsFetchedOnceAnHonestPeerOffersIt(t *testing.T) {
	feed := feedtest.New(5, 1)
	g := feed.Genesis
	data := make([]byte, wal.MaxRecordBytes+1) // the excess passes for pending references
	copy(data, ledger.GenesisCheckpoint(g).Bytes())
	certificate := feed.Certify(protocol.Result{Height: 1, Checkpoint: ledger.HashCheckpoint(data)})
	var queue []delivery
	var services []*Service
	for i := range g.N() {
		services = append(services, New(Config{Genesis: g, Self: i, Archive: newStore(t, g, archive.Options{}).archive,
			Send: func(to int, data []byte) { queue = append(queue, delivery{0, i, to, data}) }}))
	}
	var now time.Duration
	run := func(span time.Duration) (joined *Joined) {
		for end := now + span; now < end && joined == nil; now += 10 * time.Millisecond {
			for services[0].Tick(now); len(queue) > 0; queue = queue[1:] {
				check(t, services[queue[0].to].Handle(now, queue[0].from, queue[0].data))
				queue[0] = delivery{}
			}
			joined = services[0].Joined()
		}
		return joined
	}
	services[0].Join(0, 1)
	services[1].Offer(now, certificate, data)
	if run(2 * time.Second); services[0].Status().FetchedBytes > chunkBytes {
		t.Error("it fetches on one peer's word, which could fill its memory")
	}
	services[2].Offer(now, certificate, data)
	if joined := run(time.Minute); joined == nil || joined.Checkpoint.Hash() != certificate.Result.Checkpoint {
		t.Error("it did not join")
	}
}
