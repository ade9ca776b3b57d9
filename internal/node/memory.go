package node

import (
	"cmp"
	runtimemetrics "runtime/metrics"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// How a node's memory is shared out. The door and the desk take their parts themselves,
// and about half is left for the collector to work in.

func (c Config) memory() int { return int(cmp.Or(c.Memory, 4<<30)) }

// recentBytes is how much of the feed is served from memory: with 4 GiB, two seconds
// of a burst. The bodies are in the log's part.
func (c Config) recentBytes() int { return min(c.memory()/32, 256<<20) }

// logBytes is how much of the newest log is read from memory: with 4 GiB, nearly three seconds of a burst.
func (c Config) logBytes() int { return min(c.memory()/16, 512<<20) }

// lingerBytes bounds what is kept only in case a peer lists it.
func (c Config) lingerBytes() int { return c.memory() / 8 }

// units is about the most that the pool holds: what may linger, at a usual size. Finding them takes a fiftieth of the memory.
func (c Config) units() int { return min(c.lingerBytes()/512, 1<<22) }

// heldBytes bounds the bundles that wait for their predecessors.
func (c Config) heldBytes() int { return c.memory() / 16 }

// unsyncedBytes bounds what waits for the disk. As much again is kept of the bodies in it.
func (c Config) unsyncedBytes() int { return min(c.memory()/16, wal.MaxBacklogBytes/2) }

// retainTxs is how many usual transactions, with their records and every lane's entries, fill an eighth of the memory.
func (c Config) retainTxs() int { return c.memory() / 8 / 512 }

// unprovenCalls is how many sealed calls, each an entry and two hashes, fill a quarter of the memory.
func (c Config) unprovenCalls() int { return c.memory() / 4 / (protocol.EntrySize + 64) }

// namesBytes bounds each of the ledger's two tables of unexpired names: with 4 GiB, 29 seconds of a burst. A join copies both.
func (c Config) namesBytes() int { return c.memory() / 16 }

// bytesPerSecond bounds admission, given the live heap. A body stays in memory for two or
// three seconds, so a twelfth of the memory a second fills a quarter. What else a transaction
// takes is hard to predict, so the rate also falls as the heap passes a half, to nothing at two thirds.
func (c Config) bytesPerSecond(live int) int {
	memory := c.memory() - min(c.memory()/4, 64<<20) // less the program, and buffers that do not shrink with it
	return max(min(memory/12, (memory/3*2-live)/2), 1)
}

// liveHeap is what the last collection found alive. Near the limit they come often.
func liveHeap() int {
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
