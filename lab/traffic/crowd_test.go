package traffic

import (
	"testing"
	"time"

	"tidewater/lab/workload"
)

func TestEveryAccountOfACrowdKeepsToOneClientInOnePart(t *testing.T) {
	s := example(t, "crowd", 0.2, 0.02)
	s.Workload.Submit = workload.Submit{All: 0.9, OneGateway: 0.1}
	gather, relays := s.Workload.Crowd.MakerGather.Duration(), s.Workload.Crowd.RetailClients+s.Workload.Makers.Count
	_, whole := schedule(s, workload.Whole, time.Second)
	owners, clients, total, shared := map[int]int{}, map[uint64]int{}, 0, 0
	for index := range 3 {
		p, txs := schedule(s, workload.Part{Index: index, Count: 3}, 3*time.Millisecond)
		sites, last := map[int]int{}, map[int]*Tx{}
		for member := range p.Members() {
			if _, taken := owners[member.Number]; taken && member.Number < relays {
				t.Fatalf("client %d is in two parts", member.Number)
			}
			owners[member.Number], sites[member.Number] = index, member.Site
		}
		total += len(txs)
		for i, tx := range txs {
			if site, here := sites[tx.Client]; !here || site != tx.Site || i > 0 && tx.Due < txs[i-1].Due || tx.Relayed != (tx.Client >= relays) {
				t.Fatalf("part %d has %+v", index, tx)
			}
			if tx.Relayed {
				continue
			}
			if client, seen := clients[tx.Account]; seen && client != tx.Client {
				t.Fatalf("account %d uses clients %d and %d", tx.Account, client, tx.Client)
			}
			if held := tx.Due - tx.Scheduled; held < 0 || held > gather || tx.Maker < 0 && held > 0 {
				t.Fatalf("%+v is held for %v", tx, held)
			}
			if before := last[tx.Client]; before != nil && tx.Maker >= 0 {
				if before.Scheduled > tx.Scheduled || before.Due != tx.Due && tx.Due-before.Due < gather {
					t.Fatalf("%+v follows %+v", tx, before)
				}
				if before.Scheduled != tx.Scheduled && before.Due == tx.Due {
					shared++
				}
			}
			clients[tx.Account], last[tx.Client] = tx.Client, tx
		}
	}
	if total != len(whole) || len(owners) != relays+len(s.Workload.Sites) || shared == 0 {
		t.Errorf("%d of %d transactions, %d clients, %d gathered", total, len(whole), len(owners), shared)
	}
}

func TestAProbeLeavesFromItsSiteEvenIfNoRetailClientIsThere(t *testing.T) {
	s := example(t, "crowd", 0.1, 0.02)
	s.Workload.Crowd.RetailClients = 1
	p, txs := schedule(s, workload.Whole, time.Second)
	sites, probes := map[int]int{}, map[int]int{}
	for member := range p.Members() {
		sites[member.Number] = member.Site
	}
	for _, tx := range txs {
		if site, here := sites[tx.Client]; !here || site != tx.Site {
			t.Fatalf("%+v has no client at its site", tx)
		}
		if tx.Pair != 0 {
			probes[tx.Site]++
		}
	}
	if len(probes) != 4 {
		t.Errorf("probes by site: %v", probes)
	}
}
