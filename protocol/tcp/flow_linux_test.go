package tcp

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAFlowChangesControllerOnlyWhenLossBindsIt(t *testing.T) {
	const recovery = 3
	var f Flow
	began, renewal := time.Now(), []string{"reno", "bbr"}
	for _, step := range []struct {
		what string
		at   time.Duration
		info unix.TCPInfo
		want []string
	}{
		{"a burst with no loss", 0, unix.TCPInfo{Notsent_bytes: 1}, nil},
		{"a loss with room to spare", 20, unix.TCPInfo{Total_retrans: 1}, nil},
		{"a loss and a wait", 21, unix.TCPInfo{Total_retrans: 1, Notsent_bytes: 1}, []string{"bbr"}},
		{"soon after", 22, unix.TCPInfo{Total_retrans: 2}, nil},
		{"later, during a repair", 26, unix.TCPInfo{Ca_state: recovery}, nil},
		{"later, between repairs", 27, unix.TCPInfo{}, renewal},
		{"repairs without end", 36, unix.TCPInfo{Ca_state: recovery}, renewal},
		{"a sender that fills the path", 60, unix.TCPInfo{Total_retrans: 9, Notsent_bytes: 1}, nil},
	} {
		if got := f.choose(&step.info, began.Add(step.at*time.Second)); !slices.Equal(got, step.want) {
			t.Errorf("%s: asked for %v, want %v", step.what, got, step.want)
		}
	}
}

func TestASteeredConnectionCarriesALongWriteWhole(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	sent := make([]byte, 1<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer near.Close()
		_, _ = Steered(near).Write(sent)
	}()
	if got, err := io.ReadAll(far); !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d came, or others, with error %v", len(got), len(sent), err)
	}
}
