//! Does what trader.c does.

use std::{env, path::Path, thread, time::Duration};

use tidewater::{Call, Client, ErrorKind, Feed, Key, Result};

const WINDOW: u64 = 32;

fn read_pages(feed: &Feed, timeout: Duration) -> Result<()> {
    for _ in 0..500 {
        let page = match feed.page_timeout(timeout) {
            Err(error) if error.kind == ErrorKind::Timeout => break,
            page => page?,
        };
        page.items().for_each(|item| println!("item {} {}", item.nonce, item.entry.position));
        println!("next 0 {}", page.next());
    }
    Ok(())
}

fn main() -> Result<()> {
    let args: Vec<_> = env::args().collect();
    let (client, key) = (Client::connect(&args[1], Duration::from_secs(10))?, Key::from_pem(&args[2])?);
    let reader = Client::connect_via(&args[1], &[&args[4]], Duration::from_secs(10))?;
    client.carry(&args[3])?;
    let (stream, feed) = (client.stream()?, reader.select_account(&key.account(), 0)?);
    for first in (1..).step_by(WINDOW as usize).take_while(|_| !Path::new("stop").exists()) {
        let send = |nonce| {
            thread::sleep(Duration::from_millis(20));
            (nonce, stream.send(&[Call { key: &key, payload: b"FX buy 1 at 100", nonce }]))
        };
        for (nonce, ticket) in (first..first + WINDOW).map(send).collect::<Vec<_>>() {
            match ticket.and_then(|ticket| ticket.wait()).map_err(|error| error.kind) {
                Ok(entries) => println!("ordered {nonce} {}", entries[0].position),
                Err(ErrorKind::NotSent) => println!("not_sent {nonce} 0"),
                Err(ErrorKind::Never) => println!("never {nonce} 0"),
                Err(_) => println!("unknown {nonce} 0"),
            }
        }
        read_pages(&feed, Duration::from_millis(10))?;
    }
    read_pages(&feed, Duration::from_secs(1))
}
