"""Offers single calls at a steady rate to a running network, and prints their waits and this process's processor time.

python bench.py GENESIS [CALLS_A_SECOND] [SECONDS] [ACCOUNTS]
"""

import asyncio
import sys
from collections import Counter
from contextlib import aclosing
from pathlib import Path
from time import monotonic, process_time

from tidewater import Call, Client, Genesis, Key, Ticket, TidewaterError


async def main(genesis: Genesis, rate: int = 10_000, seconds: int = 10, accounts: int = 1) -> None:
    keys, total = [Key.generate() for _ in range(accounts)], rate * seconds
    tickets: asyncio.Queue[tuple[float, Ticket]] = asyncio.Queue()
    waits: list[float] = []
    positions: list[int] = []
    errors: Counter[str] = Counter()

    async def collect() -> None:
        while True:
            due, ticket = await tickets.get()
            try:
                positions.append((await ticket)[0].entry.position)
                waits.append(monotonic() - due)
            except TidewaterError as error:
                errors[error.code] += 1
            tickets.task_done()

    async with Client.connect(genesis) as client:
        stream, collector, began, used = client.stream(), asyncio.create_task(collect()), monotonic(), process_time()
        for index in range(total):
            due = began + index / rate
            if due > monotonic() or index % 256 == 0:
                await asyncio.sleep(due - monotonic())
            try:
                tickets.put_nowait((due, stream.send(Call(keys[index % accounts], bytes(76)))))
            except TidewaterError as error:
                errors[error.code] += 1
        await tickets.join()
        collector.cancel()
        took, used = monotonic() - began, process_time() - used
        waits.sort()
        assert positions == sorted(positions)
        print(f"{len(waits)} of {total} ordered in {took:.1f} s, on {used / took:.0%} of a core; errors {dict(errors)}")
        print(f"wait: median {1000 * waits[len(waits) // 2]:.0f} ms, p99 {1000 * waits[len(waits) * 99 // 100]:.0f} ms")
        used = process_time()
        async with aclosing(client.follow(positions[0])) as pages:
            async for page in pages:
                if page.next > positions[-1]:
                    break
        print(f"feed: {(page.next - positions[0]) / (process_time() - used):.0f} positions in a second of processor time")


if __name__ == "__main__":
    asyncio.run(main(Genesis(Path(sys.argv[1]).read_bytes()), *map(int, sys.argv[2:])))
