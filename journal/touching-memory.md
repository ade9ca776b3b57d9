# Touching memory in the time that trading leaves

An operator took its burst's memory as soon as its heap was busy, with up to a whole core, and let the heap grow into it meanwhile. On hosts that back a page only when it is first touched,
that took 24 to 32 s, and halved what an operator of one core carried.

| Option | Verdict |
|---|---|
| Take it all before becoming ready | By reasoning, every restart on such a host would wait half a minute, and an idle operator would hold 3.4 GiB. |
| Take 400 MiB at every start | Written, and dropped unmeasured: networks of several operators on a small machine would pay it at each restart. |
| A thread of idle priority | Not built. Starved inside the runtime or the kernel, it would hold their locks. |
| Only yield to other work | [Tried before](late-doors.md). The same faults then fell inside the overload. |
| **Yield, and let garbage have only what has been touched** | Chosen. Touching gets what leaves a quarter of the cores idle, or a twentieth of them. Until it is done the collector runs more often. |

The gain is **not measured**, since our machine touches a GiB in 0.14 s. Where touching is slow, a burst from a cold start still pays for its live heap. Only a smaller heap cures that.

Taking memory at full speed broke something. A flood of Watch frames makes 230 to 290 MiB alive for a moment, which looked busy, and the operator then took 2.1 to 2.5 GiB where it had taken under 0.8.
We guessed that unfinished messages were the cause, and counting them cured one run of three. A heap is now busy only while its node also holds transactions, and the peak is under 1 GiB.
