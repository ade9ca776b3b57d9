//! The crate against real operators. `$TIDEWATER` names the program. Calls live long, so that no pause of the machine fails a test.

use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;
use std::process::{self, Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use tidewater::{Call, Client, ErrorKind, Key, Receipt, Result, Stream};

const HANG: Duration = Duration::from_secs(120);

fn tidewater() -> Command {
    Command::new(env::var("TIDEWATER").expect("TIDEWATER must name the program; sdk/c/check sets it"))
}

/// A process that is interrupted when it is dropped.
struct Daemon(Child);

impl Daemon {
    fn start(command: &mut Command) -> Daemon {
        Daemon(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        Command::new("kill").args(["-INT", &self.0.id().to_string()]).status().unwrap();
        self.0.wait().unwrap();
    }
}

struct Folder(PathBuf);

impl Drop for Folder {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.0).ok(); // it is missing after a failed start
    }
}

struct Localnet {
    _operators: Daemon,
    folder: Folder,
    genesis: String,
}

impl Localnet {
    fn start() -> Localnet {
        let folder = Folder(env::temp_dir().join(format!("tidewater-rust-{}", process::id())));
        let mut operators = Daemon::start(tidewater().args(["localnet", "-n", "5", "--port", "0", "--dir"]).arg(&folder.0));
        let ready = BufReader::new(operators.0.stdout.as_mut().unwrap()).lines().any(|line| line.unwrap().contains("Ready:"));
        assert!(ready, "localnet ended: {}", io::read_to_string(operators.0.stderr.take().unwrap()).unwrap());
        Localnet { _operators: operators, genesis: fs::read_to_string(folder.0.join("genesis.json")).unwrap(), folder }
    }

    fn run(&self, words: &[&str]) -> String {
        let output = tidewater().args(words).current_dir(&self.folder.0).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn follower(&self) -> (Daemon, String) {
        let mut follower = Daemon::start(tidewater().args(["follow", "--listen", "127.0.0.1:0"]).current_dir(&self.folder.0));
        let line = BufReader::new(follower.0.stderr.as_mut().unwrap()).lines().map(|it| it.unwrap()).find(|it| it.contains("\"following\"")).unwrap();
        let address = line.split('"').skip_while(|word| *word != "listen").nth(2).unwrap();
        (follower, format!("http://{address}"))
    }

    fn connect(&self) -> (Client, Stream) {
        let client = Client::connect(&self.genesis, HANG).unwrap();
        let stream = client.stream_with_lifetime(Duration::from_secs(25)).unwrap();
        (client, stream)
    }
}

fn kind<T: std::fmt::Debug>(result: Result<T>) -> ErrorKind {
    result.unwrap_err().kind
}

fn calls_keep_their_order_from_many_threads_and_the_feed_has_them(network: &Localnet) {
    let (client, _) = network.connect();
    let trade = || {
        let (key, stream) = (Key::generate().unwrap(), client.stream_with_lifetime(Duration::from_secs(25)).unwrap());
        let payloads: Vec<Vec<u8>> = (0..100).map(|size| vec![size; size.into()]).collect();
        let tickets: Vec<_> =
            payloads.chunks(4).map(|four| stream.send(&four.iter().map(|it| Call::new(&key, it)).collect::<Vec<_>>()).unwrap()).collect();
        let entries: Vec<_> = tickets.iter().flat_map(|ticket| ticket.wait_timeout(HANG).unwrap()).collect();
        assert!(entries.is_sorted_by_key(|entry| entry.position));
        assert!(entries.iter().map(|entry| entry.id).eq(tickets.iter().flat_map(|ticket| ticket.ids())));
        let nonces = tickets.iter().flat_map(|ticket| ticket.nonces());
        entries.iter().zip(nonces).zip(payloads).map(|((e, nonce), payload)| (e.position, e.id, key.account(), nonce, payload)).collect::<Vec<_>>()
    };
    let mut sent: Vec<_> = thread::scope(|scope| [(); 4].map(|()| scope.spawn(trade)).into_iter().flat_map(|it| it.join().unwrap()).collect());
    sent.sort();

    let (feed, mut read) = (client.follow(sent[0].0).unwrap(), vec![]);
    while read.len() < sent.len() {
        let page = feed.page_timeout(HANG).unwrap();
        read.extend(page.items().map(|item| (item.entry.position, item.entry.id, item.account, item.nonce, item.payload.to_vec())));
        assert_eq!(page.next(), sent[0].0 + read.len() as u64);
    }
    assert_eq!(read, sent);
    assert_eq!(kind(feed.page_timeout(Duration::from_millis(10))), ErrorKind::Timeout);
    client.close();
    assert_eq!(kind(feed.page()), ErrorKind::Failed);
}

fn a_cancel_follows_its_order_and_receipts_verify_offline(network: &Localnet) {
    network.run(&["keygen", "trader.key"]);
    let file = network.folder.0.join("trader.key");
    let (key, (client, stream)) = (Key::from_pem(&fs::read_to_string(file).unwrap()).unwrap(), network.connect());
    let order = stream.send(&[Call { nonce: u64::MAX, ..Call::new(&key, "buy") }]).unwrap();
    let cancel = stream.send_after(&order, &[Call::new(&key, "cancel"), Call::new(&key, "buy again")]).unwrap();
    let receipts = cancel.receipts().unwrap();
    assert!(order.wait().unwrap()[0].position < receipts[0].entry.position);
    assert_eq!(order.nonces(), [u64::MAX]);
    assert_eq!(Receipt::verify(&network.genesis, &receipts[1].json).unwrap().entry.id, cancel.ids()[1]);
    let position = format!("\"position\":{}", receipts[1].entry.position);
    let moved = receipts[1].json.replacen(&position, &format!("\"position\":{}", receipts[0].entry.position), 1);
    assert_eq!(kind(Receipt::verify(&network.genesis, &moved)), ErrorKind::Invalid);

    let urgent = stream.send_urgent(&[Call::new(&key, "cancel")]).unwrap();
    assert_eq!(client.outcome(&urgent.ids()[0], HANG).unwrap().entry.position, urgent.wait().unwrap()[0].position);
    assert_eq!(client.allowance(), None);
}

fn each_error_has_its_kind(network: &Localnet) {
    let (key, (client, stream)) = (Key::from_seed(&[7; 32]).unwrap(), network.connect());
    assert_eq!(kind(stream.send(&[])), ErrorKind::Invalid);
    assert_eq!(kind(stream.send(&[Call::new(&key, ""); 1025])), ErrorKind::Invalid);
    assert_eq!(stream.send(&[Call::new(&key, &vec![0; 1 << 20])]).unwrap_err().code, "too_large");
    assert_eq!(kind(client.stream_with_lifetime(Duration::MAX)), ErrorKind::Invalid);
    assert_eq!(kind(Client::connect("genesis.json", HANG)), ErrorKind::Invalid);
    assert_eq!(kind(Client::connect_via(&network.genesis, &["no URL"], HANG)), ErrorKind::Invalid);
    assert_eq!(kind(Key::from_pem("a\0b")), ErrorKind::Invalid);

    // Nobody sent this ID, which expires as soon as the call that it was made from.
    let short = client.stream_with_lifetime(Duration::from_millis(500)).unwrap();
    let mut id = short.send(&[Call::new(&key, "soon")]).unwrap().ids()[0];
    id[31] ^= 1;
    assert_eq!(kind(client.outcome(&id, Duration::ZERO)), ErrorKind::Unknown);
    assert_eq!(kind(client.outcome(&id, HANG)), ErrorKind::Never);
    client.close();
    assert_eq!(kind(stream.send(&[Call::new(&key, "late")])), ErrorKind::NotSent);
}

fn a_ticket_keeps_its_client_open(network: &Localnet) {
    let ticket = network.connect().1.send(&[Call::new(&Key::generate().unwrap(), "alone")]).unwrap();
    assert_eq!(ticket.wait_timeout(HANG).unwrap().len(), 1);
}

fn a_follower_gives_one_account_or_topic(network: &Localnet) {
    let ((_follower, url), keys) = (network.follower(), [(); 2].map(|()| Key::generate().unwrap()));
    let calls = [Call::new(&keys[0], "AB one"), Call::new(&keys[1], "AB two"), Call::new(&keys[0], "BA three")];
    let first = network.connect().1.send(&calls).unwrap().wait_timeout(HANG).unwrap()[0].position;
    let reader = Client::connect_via(&network.genesis, &[&url], HANG).unwrap();
    let (account, topic) = (reader.select_account(&keys[0].account(), 0), reader.select_topic(u16::from_be_bytes(*b"AB"), 0));
    for (feed, want) in [(account.unwrap(), [b"AB one".as_slice(), b"BA three"]), (topic.unwrap(), [b"AB one", b"AB two"])] {
        let (mut read, mut next) = (vec![], 0);
        while next < first + 3 {
            let page = feed.page_timeout(HANG).unwrap();
            read.extend(page.items().map(|item| item.payload.to_vec()));
            next = page.next();
        }
        assert_eq!(read, want);
    }
}

/// The free part is too small for this send.
fn a_pass_is_shown(network: &Localnet) {
    let hex = |key: &Key| key.account().map(|byte| format!("{byte:02x}")).concat();
    network.run(&["keygen", "issuer.key"]);
    let issuer = Key::from_pem(&fs::read_to_string(network.folder.0.join("issuer.key")).unwrap()).unwrap();
    for operator in 0..5 {
        let file = network.folder.0.join(format!("operator-0{operator}/issuers.toml"));
        fs::write(file, format!("free_calls = 500\n[[issuer]]\nkey = '{}'\ncalls = 100000\n", hex(&issuer))).unwrap();
    }
    let (key, client) = (Key::generate().unwrap(), network.connect().0);
    let calls = [Call::new(&key, "quote"); 1000];
    let send = || client.stream().unwrap().send(&calls).and_then(|ticket| ticket.wait_timeout(HANG));
    let began = Instant::now();
    while !send().is_err_and(|error| error.code == "no_pass") {
        assert!(began.elapsed() < HANG);
        thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(kind(client.carry("no pass")), ErrorKind::Invalid);
    let (client, stream) = network.connect();
    client.carry(&network.run(&["pass", "issue", "--calls", "10000", "--for", "1h", &hex(&key)])).unwrap();
    assert_eq!(stream.send(&calls).unwrap().wait_timeout(HANG).unwrap().len(), calls.len());
}

/// The cases share one network, in turn.
#[test]
fn on_a_real_network() {
    let network = Localnet::start();
    calls_keep_their_order_from_many_threads_and_the_feed_has_them(&network);
    a_cancel_follows_its_order_and_receipts_verify_offline(&network);
    each_error_has_its_kind(&network);
    a_ticket_keeps_its_client_open(&network);
    a_follower_gives_one_account_or_topic(&network);
    a_pass_is_shown(&network);
}
