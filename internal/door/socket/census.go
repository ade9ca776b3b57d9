package socket

import (
	"container/heap"
	"container/list"
	"net/netip"

	"tidewater/internal/net/budget"
)

// census keeps members in a list for each source, and knows the longest list.
type census[T any] struct {
	size     int
	bySource map[netip.Addr]*source
	ranking  ranking
}

type source struct {
	list.List
	rank int
}

func (c *census[T]) at(address netip.Addr) *source { return c.bySource[budget.Source(address)] }

func (c *census[T]) heaviest() *source { return c.ranking[0] }

func (c *census[T]) most() int {
	if c.size == 0 {
		return 0
	}
	return c.heaviest().Len()
}

func (c *census[T]) count(address netip.Addr) int {
	if s := c.at(address); s != nil {
		return s.Len()
	}
	return 0
}

func (c *census[T]) add(address netip.Addr, member T) *list.Element {
	s := c.at(address)
	if s == nil {
		if c.bySource == nil {
			c.bySource = map[netip.Addr]*source{}
		}
		s = new(source)
		c.bySource[budget.Source(address)] = s
		heap.Push(&c.ranking, s)
	}
	c.size++
	place := s.PushBack(member)
	heap.Fix(&c.ranking, s.rank)
	return place
}

func (c *census[T]) remove(address netip.Addr, place *list.Element) {
	s := c.at(address)
	c.size--
	if s.Remove(place); s.Len() > 0 {
		heap.Fix(&c.ranking, s.rank)
		return
	}
	heap.Remove(&c.ranking, s.rank)
	delete(c.bySource, budget.Source(address))
}

func (c *census[T]) appendAll(all []T) []T {
	for _, s := range c.ranking {
		for place := s.Front(); place != nil; place = place.Next() {
			all = append(all, place.Value.(T))
		}
	}
	return all
}

// ranking is a heap with the longest list first.
type ranking []*source

func (r ranking) Len() int           { return len(r) }
func (r ranking) Less(i, j int) bool { return r[i].Len() > r[j].Len() }

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].rank, r[j].rank = i, j
}

func (r *ranking) Push(s any) {
	s.(*source).rank = len(*r)
	*r = append(*r, s.(*source))
}

func (r *ranking) Pop() any {
	last := len(*r) - 1
	s := (*r)[last]
	(*r)[last], *r = nil, (*r)[:last]
	return s
}
