package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Site is a place on the map and how many operators stand there. A site with none holds only clients.
type Site struct {
	Name      string
	Operators int
}

// Sites keeps the order of the file, because that order numbers both the sites and the operators.
type Sites []Site

// UnmarshalJSON reads an object from names to counts.
func (s *Sites) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return errors.New("sites must be an object from names to numbers of operators")
	}
	*s = nil
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return fmt.Errorf("sites: %w", err)
		}
		site := Site{Name: fmt.Sprint(token)}
		if err := decoder.Decode(&site.Operators); err != nil {
			return fmt.Errorf("sites.%s: %w", site.Name, err)
		}
		if s.Index(site.Name) >= 0 {
			return fmt.Errorf("sites lists %s twice", site.Name)
		}
		*s = append(*s, site)
	}
	return nil
}

// MarshalJSON writes the object in order.
func (s Sites) MarshalJSON() ([]byte, error) {
	out := []byte{'{'}
	for i, site := range s {
		name, err := json.Marshal(site.Name)
		if err != nil {
			return nil, err
		}
		if i > 0 {
			out = append(out, ',')
		}
		out = fmt.Appendf(out, "%s:%d", name, site.Operators)
	}
	return append(out, '}'), nil
}

// Index is the number of the named site, or -1.
func (s Sites) Index(name string) int {
	return slices.IndexFunc(s, func(site Site) bool { return site.Name == name })
}

// Names lists the sites' names in order.
func (s Sites) Names() []string {
	names := make([]string, len(s))
	for i, site := range s {
		names[i] = site.Name
	}
	return names
}

// Weights turns weights by name into weights by site number.
func (s Sites) Weights(byName map[string]float64) []float64 {
	weights := make([]float64, len(s))
	for i, site := range s {
		weights[i] = byName[site.Name]
	}
	return weights
}

// SiteOf is the number of the site where an operator stands.
func (w *Workload) SiteOf(operator int) int {
	for i, site := range w.Sites {
		if operator < site.Operators {
			return i
		}
		operator -= site.Operators
	}
	panic("workload: no such operator")
}

// HasClients tells whether any well-behaved client may sit at a site.
func (w *Workload) HasClients(site int) bool {
	name := w.Sites[site].Name
	return w.ClientSites[name] > 0 || w.Makers.Count > 0 && w.Makers.Sites[name] > 0 ||
		slices.Contains(w.Probes.FirstSites, name) || slices.Contains(w.Probes.SecondSites, name)
}

// SiteShare is the part of the calls that come from a site, given the makers' share of all.
func (w *Workload) SiteShare(site int, makers float64) float64 {
	name := w.Sites[site].Name
	return makers*w.Makers.Sites[name] + (1-makers)*w.ClientSites[name]
}

// RoundTrip is the map's round trip between two sites, without jitter or events.
func (w *Workload) RoundTrip(a, b int) time.Duration {
	rtt, _ := w.roundTrip(a, b)
	return rtt.Duration()
}

func (w *Workload) roundTrip(a, b int) (Millis, bool) {
	if rtt, ok := w.RTT[w.Sites[a].Name+"-"+w.Sites[b].Name]; ok {
		return rtt, true
	}
	rtt, ok := w.RTT[w.Sites[b].Name+"-"+w.Sites[a].Name]
	return rtt, ok
}

// Nearest lists all operators by their round trip from a site, nearest first.
func (w *Workload) Nearest(site int) []int {
	return w.operatorsBy(func(operator int) time.Duration { return w.RoundTrip(site, w.SiteOf(operator)) })
}

// Central lists all operators by how soon, on this map, a block that they lead is final: the best leader first.
// That is not the order of mean round trips, because quorums ignore the farthest operators.
func (w *Workload) Central() []int {
	costs := make([]time.Duration, len(w.Sites))
	for leader, site := range w.Sites {
		if site.Operators > 0 {
			costs[leader] = w.finality(leader)
		}
	}
	return w.operatorsBy(func(operator int) time.Duration { return costs[w.SiteOf(operator)] })
}

// Succession lists all operators in the order in which they lead.
func (w *Workload) Succession() []int {
	operators := w.Central()
	if w.Leader != nil {
		operators = slices.Insert(slices.DeleteFunc(operators, func(operator int) bool { return operator == *w.Leader }), 0, *w.Leader)
	}
	if !w.LiarsLead {
		return operators
	}
	honest := func(operator int) bool {
		return !slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Lying() && f.Hits(operator) })
	}
	liars := slices.DeleteFunc(slices.Clone(operators), honest)
	return append(liars, slices.DeleteFunc(operators, func(operator int) bool { return !honest(operator) })...)
}

// finality sums, over the operators, the time from the reports to a block's commit votes: n-f reports reach the
// leader's site, its block goes out, and two rounds of votes follow.
func (w *Workload) finality(leader int) (sum time.Duration) {
	// hears is when a site has heard from count operators, who each send at their site's time.
	hears := func(site, count int, sent []time.Duration) time.Duration {
		var arrivals []time.Duration
		for from, other := range w.Sites {
			arrivals = append(arrivals, slices.Repeat([]time.Duration{sent[from] + w.RoundTrip(from, site)/2}, other.Operators)...)
		}
		slices.Sort(arrivals)
		return arrivals[count-1]
	}
	sent := make([]time.Duration, len(w.Sites))
	proposed := hears(leader, w.Operators-w.F(), sent)
	for site := range sent {
		sent[site] = proposed + w.RoundTrip(leader, site)/2
	}
	for range 2 {
		heard := make([]time.Duration, len(sent))
		for site := range heard {
			heard[site] = max(hears(site, 2*w.Operators/3+1, sent), sent[site])
		}
		sent = heard
	}
	for i, site := range w.Sites {
		sum += sent[i] * time.Duration(site.Operators)
	}
	return sum
}

func (w *Workload) operatorsBy(cost func(operator int) time.Duration) []int {
	operators, costs := make([]int, w.Operators), make([]time.Duration, w.Operators)
	for i := range operators {
		operators[i], costs[i] = i, cost(i)
	}
	slices.SortStableFunc(operators, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	return operators
}
