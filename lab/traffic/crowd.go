package traffic

import (
	"iter"

	"tidewater/lab/scene"
)

// Member is a well-behaved client of a crowd. The retail clients are numbered first, then the makers, and then a
// relay for each site.
type Member struct {
	Number, Site int
	// Share is about how much of the calls it sends.
	Share float64
}

// crowd says which client sends for which account. Without a crowd it is nil, and its methods change nothing.
type crowd struct {
	sites  []uint8 // by retail client
	makers []sender
	// firstRelay is the number of the relay at site 0.
	firstRelay int
	// bySite lists the retail clients that have a warm account.
	bySite [][]int
}

func (p *Plan) seatCrowd() {
	if p.w.Crowd == nil {
		return
	}
	retail, warm := p.w.Crowd.RetailClients, p.warmAccounts()
	c := &crowd{sites: make([]uint8, retail), firstRelay: retail + p.w.Makers.Count, bySite: make([][]int, len(p.w.Sites))}
	for client := range c.sites {
		// Evenly, so that the busiest accounts do not fall at one site by chance.
		site := p.sites.pick(Lot(uint64(client)))
		if c.sites[client] = uint8(site); client < warm {
			c.bySite[site] = append(c.bySite[site], client)
		}
	}
	p.crowd = c
}

// Lot spreads consecutive numbers evenly over [0, 1), by the golden ratio.
func Lot(number uint64) float64 { return float64((number+1)*0x9e3779b97f4a7c15>>11) / (1 << 53) }

func (c *crowd) seatMakers(makers []sender) {
	for maker := range makers {
		makers[maker].member = len(c.sites) + maker
	}
	c.makers = makers
}

func (c *crowd) relay(site int) int { return c.firstRelay + site }

// seat moves a sender to the retail client to which its account keeps.
func (c *crowd) seat(account scene.Account, from sender) sender {
	if c != nil {
		from.member = int(account) % len(c.sites)
		from.site, from.lot = int(c.sites[from.member]), from.member
	}
	return from
}

// near finds an account whose client is at the sender's site, and if possible is not the one to avoid. At a site with
// no retail client the account stays, and uses the relay's connections.
func (c *crowd) near(from sender, account scene.Account, avoid int) (sender, scene.Account) {
	if c == nil {
		return from, account
	}
	clients := c.bySite[from.site]
	if len(clients) == 0 {
		from.member = c.relay(from.site)
		return from, account
	}
	client := clients[from.lot%len(clients)]
	if client == avoid {
		client = clients[(from.lot+1)%len(clients)]
	}
	return c.seat(scene.Account(client), from), scene.Account(client)
}

// Members yields this part's clients of the crowd, the busy kinds first. Every part that holds a site has a relay there, if one is needed.
func (p *Plan) Members() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		c, part := p.crowd, p.options.Part
		weights := zipfWeights(p.w.Makers.Count, p.w.Makers.ZipfS)
		all := newPicker(weights)
		for _, maker := range c.makers {
			share := p.w.Makers.Share * weights[maker.maker] / all.total()
			if part.Owns(maker.site, maker.lot) && !yield(Member{maker.member, maker.site, share}) {
				return
			}
		}
		for site := range p.w.Sites {
			needed := p.w.Submit.OneGateway > 0 || len(c.bySite[site]) == 0 && p.w.Probes.PairsPerS > 0
			share := p.w.Submit.OneGateway * p.w.SiteShare(site, p.w.Makers.Share) / float64(part.Count)
			if needed && part.Holds(site) && p.w.HasClients(site) && !yield(Member{c.relay(site), site, share}) {
				return
			}
		}
		for client, site := range c.sites {
			if part.Owns(int(site), client) && !yield(Member{client, int(site), (1 - p.w.Makers.Share) / float64(len(c.sites))}) {
				return
			}
		}
	}
}
