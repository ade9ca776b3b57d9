//! Times sending and reading: `cargo run --release --example speed GENESIS CALLS_A_SECOND CALLS_A_SEND PAYLOAD_BYTES`

use std::time::{Duration, Instant};
use std::{env, fs, sync::mpsc, thread};

use tidewater::{Call, Client, ErrorKind, Key, Ticket};

const LENGTH: Duration = Duration::from_secs(5);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, genesis, rate, group, size] = env::args().collect::<Vec<_>>().try_into().map_err(|_| "give the four arguments of its first line")?;
    let (rate, group, payload): (f64, usize, _) = (rate.parse()?, group.parse()?, vec![b'x'; size.parse()?]);
    let client = Client::connect(&fs::read_to_string(genesis)?, Duration::from_secs(10))?;
    let (stream, keys) = (client.stream()?, (0..16).map(|_| Key::generate()).collect::<Result<Vec<_>, _>>()?);
    let first = stream.send(&[Call::new(&keys[0], "first")])?.wait()?[0].position + 1;

    let (sent, tickets) = mpsc::channel::<(Instant, Ticket)>();
    let waiter = thread::spawn(move || tickets.iter().filter_map(|(due, ticket)| ticket.wait().ok().map(|_| due.elapsed())).collect::<Vec<_>>());
    let (sends, began, mut sending) = ((rate * LENGTH.as_secs_f64()) as u32 / group as u32, Instant::now(), Duration::ZERO);
    for n in 0..sends {
        let due = began + LENGTH * n / sends;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let at = Instant::now();
        match stream.send(&vec![Call::new(&keys[n as usize % keys.len()], &payload); group]) {
            Err(error) if error.kind == ErrorKind::NotSent => {}
            ticket => sent.send((due, ticket?))?,
        }
        sending += at.elapsed();
    }
    drop(sent);
    let mut waits = waiter.join().map_err(|_| "the waiter failed")?;
    waits.sort();
    let at = |share: usize| waits.get(waits.len() * share / 100).copied().unwrap_or_default();
    println!("{} of {sends} sends ordered; {:?} a send; waits of {:?} at p50 and {:?} at p99", waits.len(), sending / sends, at(50), at(99));

    let (feed, began, calls) = (client.follow(first)?, Instant::now(), waits.len() * group);
    while feed.page()?.next() < first + calls as u64 {}
    println!("read {:.0} calls a second", calls as f64 / began.elapsed().as_secs_f64());
    Ok(())
}
