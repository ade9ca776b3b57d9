package test

import (
	"fmt"
	"net"
	"testing"

	"tidewater/internal/localnet"
)

func TestOperatorsAndFollowersReportTheirEpoch(t *testing.T) {
	n := startNetworkOf(t, 5)
	port, err := localnet.FreePorts(1)
	must(t, err)
	admin := fmt.Sprint("127.0.0.1:", port)
	follower := startBackground(t, n.dir, binary, "follow", "--listen", "127.0.0.1:0", "--admin-listen", admin)
	eventually(t, "the follower listens", func() bool {
		conn, err := net.Dial("tcp", admin)
		return err == nil && conn.Close() == nil
	})
	awaitEpoch := func(epoch float64) {
		eventually(t, fmt.Sprint("both report epoch ", epoch), func() bool {
			return scrape(t, admin)["tidewater_epoch"].Metric[0].Gauge.GetValue() == epoch &&
				n.scrape(t, 0)["tidewater_epoch"].Metric[0].Gauge.GetValue() == epoch
		})
	}
	awaitEpoch(0)
	n.ceremony(t).enact()
	awaitEpoch(1)
	follower.interrupt(t)
}
