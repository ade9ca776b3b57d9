# Full size, after the fixes to joins, cancels and forwarded calls

**The question:** do these fixes cost the burst anything beside 0.7.0, when all are healthy, when five die in it, and when half of it is retail? One machine cannot answer that, since 21 operators need 168 cores.
