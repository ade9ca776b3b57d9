package catchup

// subtract returns sorted, disjoint spans less one more span. It does not
// change its argument.
func subtract(spans []span, cut span) []span {
	if cut.From >= cut.To {
		return spans
	}
	rest := make([]span, 0, len(spans)+1)
	for _, s := range spans {
		if s.From < cut.From {
			rest = append(rest, span{From: s.From, To: min(s.To, cut.From)})
		}
		if s.To > cut.To {
			rest = append(rest, span{From: max(s.From, cut.To), To: s.To})
		}
	}
	return rest
}

func count(spans []span) (total uint64) {
	for _, s := range spans {
		total += s.To - s.From
	}
	return total
}
