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

## Touching only what the heap will reach

**That rule failed on real machines.** An operator there used under 60% of its cores even in the burst, so it counted as calm, and went on to take four times its live heap. In [the run before the speed work](where-the-time-goes.md) one grew to 7 GiB, with a fifth of its processor time in `populate` during the step, in order to make three collections in all. And nothing was touched ahead until 200 MiB were alive, so a new network's first second paid for each page on its hot goroutines. All of them allocate from the same new page, so all wait for it.

| Option | Verdict |
|---|---|
| Take a GiB at every start | Not built, for the reason above: idle operators would hold it. |
| Touch memory at the start and give it back, so that only the host keeps it | Not built. It rests on the kernel's handing the same pages out again, and on the host's not taking them. |
| **Touch what the heap will reach before its next collection, at once** | Chosen, for any heap, on a quarter of the cores. Those pages would be paid for within seconds anyway. |
| **Beyond that, up to twice what is alive, or 2.5 GiB, with idle cores only** | Chosen. It replaces the credit that collections earned. With much `memory` it is up to three eighths of that. |

Each process also fills only two thirds to all of its spare room, by a draw at its start, so that operators drift apart and do not collect together. That was not measured. With f dead it may not help, since every operator's collection is then in the way.

In [`solo` at 400,000](direct-writes.md#result) with 8 GiB, the core's resident memory fell from 6,940 to 6,998 MiB to 4,989 to 5,131. **The collector paid for it,** with 0.30 to 0.32 cores against 0.09 to 0.18, while a unit still allocated 5.7 kB. With the flat pool and 4 GiB for core and door together, one run on a busy machine ordered all 400,000 in 3,210 MiB, and the collector took 0.08 cores.

On 21 machines with 8 GiB, an operator now had 2.7 GiB at the step and 3.7 at its end, and touching took 4% of its processor time in the step. The new network held back no call in its first seconds, though admission had changed too. The room ahead was then at most four times what is alive, which fell short of the step, so it is now six.

A flooded core with a `memory` of 256 MiB then reached 278 to 300. I blamed the touching, whose margin came to 248 MiB that the runtime's limit does not count, and bounded it at 160 MiB under three quarters of `memory`. That was needed, and cured nothing. A profile showed 23 MiB in which admission read a whole block's bodies, and 13 MiB of the log's spare chunks. Bodies now come 256 KiB at a time, and the ring counts what is unsynced. It still reached 267 to 299, since the new admission let in twice as much and bodies alone took 137 MiB. Its bound by memory now leaves out 64 MiB that does not shrink with the setting, and six runs reached 222 to 230.

## Room for the retail burst

The room was sized for the makers' burst, at 3.4 GiB of 8. With half of the calls from retail, 2.1 to 2.8 GB are alive, so the heap grew by 1 to 2 GB in the step. Touching that took 6 to 8% of an operator's processor time in the step's first seconds, and 14% in a run with five dead. That is half a core, just when slow machines have none.

The room for a burst is now 5 GiB of heap, within three quarters of `memory`. **It costs** resident memory: an idle operator with 8 GiB holds 5.7 GiB, and held 3.4. One with the default of 4 GiB is unchanged. Three tests that pinned the old size now pin the new one.
