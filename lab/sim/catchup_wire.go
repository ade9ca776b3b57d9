package sim

import (
	"math"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// Catch-up's messages are read here from their bytes, so that the judge shares no code with their sender.
const (
	tagCatchup = 10

	kindAsk, kindOffers, kindGetChunk, kindGetEntries = 1, 2, 3, 5
	kindRefusal                                       = 7
	offeredChunkBytes                                 = 256 << 10
)

func isCatchup(message []byte, kind byte) bool {
	return message[0] == tagCatchup && len(message) > 2 && message[2] == kind
}

func asksForEntries(message []byte) bool { return isCatchup(message, kindGetEntries) }

func asksForBodies(message []byte) bool {
	return asksForEntries(message) && message[len(message)-1] == 1
}

// offersIn returns the results of the checkpoints that a message offers.
func offersIn(message []byte) (offered []protocol.Result) {
	if !isCatchup(message, kindOffers) {
		return nil
	}
	in := protocol.NewReader(message[3:])
	for range in.Uint32() {
		offered = append(offered, in.Certificate().Result)
		in.Bytes(int((in.Uint64()-1)/offeredChunkBytes+1) * len(protocol.Hash{}))
	}
	if err := in.Finish(); err != nil {
		panic(err)
	}
	return offered
}

// deniedIn returns the positions that a message says its sender has gone past, and does not hold.
func deniedIn(message []byte) (hole archive.Range, denies bool) {
	if !isCatchup(message, kindRefusal) {
		return hole, false
	}
	in := protocol.NewReader(message[3:])
	_, hole = in.Uint64(), archive.Range{From: in.Uint64(), To: in.Uint64()}
	return hole, protocol.Code(in.Uint8()) == protocol.CodeNotHeld && hole.To < math.MaxUint64
}
