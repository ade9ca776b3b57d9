package socket

import "testing"

func TestPausedStreamsCannotFillTheKernel(t *testing.T) {
	f := serve(t, kind{}, Config{MaxUnreadTotal: 16 << 10})
	hoarder, hoarding := f.raw(1)
	modest, waiting := f.raw(2)
	hoarding.Pause()
	waiting.Pause()
	must(hoarder.Write(message(string(make([]byte, 32<<10)))))
	eventually(t, "the hoarder's stream ends", hoarding.ended.Load)
	waiting.Resume()
	checkEcho(t, modest)
}
