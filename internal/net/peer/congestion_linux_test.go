package peer

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCongestionControllerIsSetAtBothEnds(t *testing.T) {
	n := newNetwork(t)
	// Reno is the one controller that every kernel has and lets anyone choose.
	reno := func(c *Config) { c.Congestion = "reno" }
	a, b := n.start(0, reno), n.start(1, reno)
	joined(t, a, b)
	for _, l := range []*link{a.links[1][Lane], b.links[0][Lane]} {
		raw, err := l.session.Load().wire.Conn.(syscall.Conn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		_ = raw.Control(func(fd uintptr) {
			if name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "reno" {
				t.Errorf("controller %q, error %v", name, err)
			}
		})
	}
}

func TestUnknownCongestionControllerOnlyWarns(t *testing.T) {
	n := newNetwork(t)
	a := n.start(0, func(c *Config) { c.Congestion = "no-such-thing" })
	joined(t, a, n.start(1))
	eventually(t, "the refusal is logged", a.logged("congestion controller refused"))
}
